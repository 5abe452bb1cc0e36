package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/singleflight"

	"lanternpost/internal/base/kv"
)

// PostgreSQL lets a standby connect to a primary that has come back on older files. The standby then reports
// its old place in the log, which ends every commit's wait, although it can replay nothing of the new history.
const (
	listClients = "array(select pid from pg_stat_get_wal_senders())"
	// clientAhead tells whether a client of the log has reported a place that the server has not reached.
	// Any role sees that of a client with a slot.
	clientAhead = `exists (select from (select restart_lsn from pg_get_replication_slots() where slot_type = 'physical'
		union all select flush_lsn from pg_stat_get_wal_senders()) clients (held) where held > pg_current_wal_insert_lsn())`

	// askProgress returns a progress. A transaction's age is counted from the next ID, and takes none.
	askProgress = `select run.*, (pg_current_wal_insert_lsn() - '0/0')::bigint, (pg_current_wal_flush_lsn() - '0/0')::bigint,
			ended::text::bigint + age(ended::xid), ` + listClients + `, ` + clientAhead + `
		from (` + askRun + `) run, pg_snapshot_xmax(pg_current_snapshot()) ended`

	// standbyPause is the time between two looks for a standby.
	standbyPause = 250 * time.Millisecond

	oldDiskAdvice = `keep the standbys running, and follow "A primary on an old disk" in docs/database.md`
)

var (
	errOldDisk   = fmt.Errorf("%w: the primary has come back on older files, and lacks what was acknowledged since", kv.ErrUnavailable)
	errNoReplay  = fmt.Errorf("%w: no standby replays the primary's log", kv.ErrUnavailable)
	errAheadOfIt = oldDisk("a standby reports a later place in the log")
)

func oldDisk(sign string) error { return fmt.Errorf("%w (%s): %s", errOldDisk, sign, oldDiskAdvice) }

// history is a cluster's timeline. Along one, places in the log and transaction IDs only grow.
type history struct {
	cluster  int64
	timeline string
}

// run is a primary from one start or promotion until it stops.
type run struct {
	history
	started int64
}

// progress is how far a primary is.
type progress struct {
	run
	written, flushed int64   // places in the log
	next             int64   // transaction ID
	clients          []int32 // of the log, by their sessions
	outrun           bool    // see clientAhead
}

func progressOf(ctx context.Context, conn *pgx.Conn) (p progress, _ error) {
	var started time.Time
	err := conn.QueryRow(ctx, askProgress).Scan(&started, &p.cluster, &p.timeline, &p.written, &p.flushed, &p.next, &p.clients, &p.outrun)
	p.started = started.UnixMicro()
	return p, err
}

// lineage keeps a process from a primary that is behind its own history. An idle primary's log grows by itself, and
// so hides that in time. Its transaction IDs hardly do, so nothing is written to a run until the standbys have been compared with it.
type lineage struct {
	finder      *finder
	comparisons singleflight.Group

	mu    sync.Mutex
	known knowledge
}

type knowledge struct {
	history history
	reached int64 // the next transaction ID in that history is at least this

	readable, writable run     // the last that was compared with the standbys, and the last that had clients then
	clients            []int32 // those
	refused            run
	refusal            error
}

// covers tells whether a run has been compared with the standbys since each of these clients connected.
func (k knowledge) covers(r run, clients []int32) bool {
	return r == k.writable && !slices.ContainsFunc(clients, func(client int32) bool { return !slices.Contains(k.clients, client) })
}

func (l *lineage) recall() knowledge {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.known
}

// confirm notes a commit that is about to be acknowledged, unless its run has been refused meanwhile.
func (l *lineage) confirm(r run, transaction int64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.known.refusal != nil && l.known.refused == r {
		return l.known.refusal
	} else if l.known.history != r.history {
		l.known.history, l.known.reached = r.history, 0
	}
	l.known.reached = max(l.known.reached, transaction+1)
	return nil
}

// refuse gives up a run for good, since the sign that it is behind may pass.
func (l *lineage) refuse(r run, refusal error) error {
	l.mu.Lock()
	l.known.refused, l.known.refusal = r, refusal
	l.mu.Unlock()
	l.finder.moved()
	return refusal
}

// admit returns the run to which a connection leads, if that may be used. It waits for standbys that are slow to replay,
// and for a writer also for the run's first standby.
func (l *lineage) admit(ctx context.Context, conn *pgx.Conn, writes bool) (run, error) {
	var stuck error
	for pause := time.Duration(0); ; pause = standbyPause {
		known := l.recall() // first, so that a healthy primary is past it
		now, err := progressOf(ctx, conn)
		switch {
		case err != nil:
			return run{}, errors.Join(stuck, err)
		case now.run == known.refused:
			return run{}, known.refusal
		case now.history == known.history && now.next < known.reached:
			return run{}, l.refuse(now.run, oldDisk("this process has had a later commit confirmed"))
		case now.outrun:
			return run{}, l.refuse(now.run, errAheadOfIt)
		case known.covers(now.run, now.clients) || now.run == known.readable && !writes:
			return now.run, nil
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
		select {
		case result := <-l.comparisons.DoChan("", func() (any, error) { return nil, l.compare() }):
			if stuck = result.Err; stuck != nil && !errors.Is(stuck, errNoReplay) {
				return run{}, result.Err
			}
		case <-ctx.Done():
			return run{}, errors.Join(stuck, fmt.Errorf("waiting for a standby to follow the primary: %w", context.Cause(ctx)))
		}
	}
}

// compare holds the present primary against the standbys among the URL's hosts. Like a search, it is apart from any caller's deadline.
func (l *lineage) compare() error {
	ctx, cancel := context.WithTimeout(l.finder.ctx, 4*l.finder.config.ConnectTimeout)
	defer cancel()
	conn, err := l.finder.connect(ctx, func(*pgx.ConnConfig) {})
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	before, err := progressOf(ctx, conn)
	if err != nil {
		return err
	}
	standbys := askStandbys(ctx, l.finder.config, l.finder.chosen.Load().way, before)
	after, err := progressOf(ctx, conn) // last, so that no healthy standby is past it
	if err != nil {
		return err
	}
	var stuck error
	replays := false
	for _, s := range standbys {
		if s.held > after.written || s.next > after.next {
			return l.refuse(after.run, oldDisk("the standby at "+s.address+" is further on"))
		} else if replays = replays || s.replays; s.stuck() {
			stuck = fmt.Errorf("%w, though the one at %s receives it: if that lasts, the primary may have come back on older files, so %s",
				errNoReplay, s.address, oldDiskAdvice)
		}
	}
	if stuck != nil && !replays {
		return stuck
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.known.readable = after.run; len(before.clients) > 0 {
		l.known.writable, l.known.clients = after.run, before.clients
	}
	return nil
}
