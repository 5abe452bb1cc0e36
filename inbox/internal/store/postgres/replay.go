package postgres

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// askReplay returns a standby's history and a replay. Its timeline is that of its last restart point, or a later one.
	askReplay = `select system_identifier, upper(lpad(to_hex(greatest(timeline_id, min_recovery_end_timeline)), 8, '0')),
			(greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0')::bigint, (pg_last_wal_replay_lsn() - '0/0')::bigint,
			pg_snapshot_xmax(pg_current_snapshot())::text::bigint, exists (select from pg_stat_wal_receiver),
			pg_is_wal_replay_paused() or current_setting('recovery_min_apply_delay') <> '0'
		from pg_control_system(), pg_control_checkpoint(), pg_control_recovery()`

	// A standby is watched for replayLooks pauses, until it is seen to replay.
	replayLooks, replayPause = 20, 25 * time.Millisecond
)

// replay is what a standby says of itself.
type replay struct {
	address        string
	held, replayed int64 // places in the log
	next           int64 // no transaction with this ID or a later one has ended
	receives       bool
	restrained     bool // by its operator
	replays        bool // it has caught up with the primary, or moved on
}

// stuck tells whether the standby takes a log that it does not replay, as it does with that of another history.
func (r replay) stuck() bool {
	return !r.replays && !r.restrained && (r.receives || r.held > r.replayed)
}

// askStandbys returns the answers of the primary's standbys among the other hosts. Once one replays, the others have rivalWait.
func askStandbys(ctx context.Context, config *pgx.ConnConfig, skip *pgconn.FallbackConfig, primary progress) []replay {
	ctx, cancel := context.WithTimeout(ctx, config.ConnectTimeout)
	defer cancel()
	hosts := hostsOf(&config.Config)
	answers := make([]replay, len(hosts))
	var tries sync.WaitGroup
	for i, h := range hosts {
		if h[0].Host != skip.Host || h[0].Port != skip.Port {
			tries.Go(func() {
				if answers[i] = h.watchReplay(ctx, config.Copy(), primary); answers[i].replays {
					time.AfterFunc(rivalWait, cancel)
				}
			})
		}
	}
	tries.Wait()
	return slices.DeleteFunc(answers, func(r replay) bool { return r == replay{} })
}

// watchReplay returns nothing for a host that is down, or no standby, or of another cluster, or left behind by a promotion.
func (h host) watchReplay(ctx context.Context, config *pgx.ConnConfig, primary progress) (last replay) {
	config.Host, config.Port, config.TLSConfig, config.Fallbacks = h[0].Host, h[0].Port, h[0].TLSConfig, h[1:]
	config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsStandby
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return last
	}
	defer conn.Close(ctx)
	for look := range replayLooks {
		var its history
		now := replay{address: fmt.Sprintf("%s:%d", config.Host, config.Port)}
		err := conn.QueryRow(ctx, askReplay).Scan(&its.cluster, &its.timeline, &now.held, &now.replayed, &now.next, &now.receives, &now.restrained)
		if err != nil || its.cluster != primary.cluster || its.timeline < primary.timeline {
			break
		}
		now.replays = now.replayed >= primary.flushed || look > 0 && now.replayed > last.replayed
		if last = now; !now.stuck() {
			break
		}
		time.Sleep(replayPause)
	}
	return last
}
