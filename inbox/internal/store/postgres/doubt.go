package postgres

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lanternpost/inbox/internal/pause"
)

// A standby of another history can end a commit's wait, and without a slot it can leave no trace. So while
// any host has yet to show that it shares the primary's history, each commit must be seen on one that has.

const (
	// countHolders returns the place for which the session last waited, how many standbys the primary shows to have it, and its clients.
	countHolders = `select (place - '0/0')::bigint, (select count(*) from (` + listSenders + `) senders where standby and held >= place),
		` + listClients + `
		from (select current_setting('` + awaited + `')::pg_lsn) last (place)`
	// The primary is asked primaryLooks times before the standbys themselves are, which costs a connection to each.
	primaryLooks = 5
)

// doubt is what a comparison has left open.
type doubt struct {
	hosts   []string // that may be of another history, or do not sync
	clients int      // how many of the standbys that were connected may be those
}

// unproven returns the hosts that count only because their replay is paused or delayed. Once a run has a verdict, no other becomes one.
func unproven(others []other, judged bool, earlier verdict) (hosts []string) {
	for _, o := range others {
		restrained := o.agrees() && (!judged || slices.Contains(earlier.Gone, o.name))
		if !o.replays && !o.informed && (restrained || judged && slices.Contains(earlier.Unproven, o.name)) {
			hosts = append(hosts, o.name)
		}
	}
	return hosts
}

func (v verdict) doubt(others []other, connected int) doubt {
	d := doubt{hosts: slices.Concat(v.Gone, v.Unproven)}
	for _, o := range others {
		if o.confirmsUnsynced() {
			d.hosts = append(d.hosts, o.name)
		}
		if o.receives && slices.Contains(d.hosts, o.name) {
			d.clients++
		} else if o.receives {
			connected--
		}
	}
	d.clients = max(d.clients, connected)
	return d
}

// awaitSoundStandby returns once the commit for which a session has just waited is on a standby that is not in doubt.
func (l *lineage) awaitSoundStandby(ctx context.Context, conn *pgx.Conn) error {
	primary, d := l.lastComparison()
	for look := 1; len(d.hosts) > 0; look++ {
		var place int64
		var holders int
		var clients []string
		if err := conn.QueryRow(ctx, countHolders).Scan(&place, &holders, &clients); err != nil || holders > d.clients && primary.hasAll(clients) {
			return err
		}
		rest := slotPause
		if look >= primaryLooks {
			others := askOthers(ctx, l.finder.config, rivalWait, append([]string{nameOf(l.finder.chosen.Load().way)}, d.hosts...), primary)
			if rest = replayPause; slices.ContainsFunc(others, func(o other) bool { return o.held >= place }) {
				return nil
			}
		}
		if look == primaryLooks+replayLooks || !pause.For(ctx, rest) {
			l.compareAgain() // one may have begun to replay
			return fmt.Errorf("%w: the commit may be only on %s, which has fsync off or has not been seen to replay the primary's log; start another standby, or mend that one",
				errAwaited, strings.Join(d.hosts, " or "))
		}
	}
	return nil
}
