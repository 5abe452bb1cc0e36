package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	askServer = "select pg_postmaster_start_time(), system_identifier, pg_is_in_recovery() from pg_control_system()"
	// askReplay returns a replay. A standby's timeline is that of its last restart point, or a later one.
	askReplay = `select upper(lpad(to_hex(greatest(timeline_id, min_recovery_end_timeline)), 8, '0')),
			(greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0')::bigint, (pg_last_wal_replay_lsn() - '0/0')::bigint,
			pg_snapshot_xmax(pg_current_snapshot())::text::bigint, pg_last_wal_receive_lsn() is not null, exists (select from pg_stat_wal_receiver),
			pg_is_wal_replay_paused() or current_setting('recovery_min_apply_delay') <> '0', not current_setting('fsync')::bool
		from pg_control_checkpoint(), pg_control_recovery()`

	// A standby is watched for replayLooks pauses, until it is seen to replay.
	replayLooks, replayPause = 20, 25 * time.Millisecond
)

var (
	errStranger = errors.New("is of another cluster")
	errPrimary  = errors.New("runs as a primary")
	errSameRun  = errors.New("is the primary under another name")
)

// replay is what a standby says of itself.
type replay struct {
	timeline       string
	held, replayed int64 // places in the log
	next           int64 // no transaction with this ID or a later one has ended
	streams        bool  // it has read all of its own log, which it does first after a start
	receives       bool
	unsynced       bool // it runs with fsync off
	restrained     bool // by its operator
	replays        bool // it has caught up with the primary, or moved on, which it cannot in the log of another history
}

// agrees tells whether a standby that is not ahead of the primary shares its history, as far as it can show that.
func (r replay) agrees() bool { return r.replays || r.restrained && r.streams }

// stuck tells whether a standby that does not agree takes the log all the same.
func (r replay) stuck() bool { return r.receives || r.held > r.replayed }

// other is a host of the URL that is not the primary.
type other struct {
	name     string
	started  int64
	failure  error // why it has no replay
	informed bool  // it holds the verdict on this run, so it is of its history
	replay
}

// confirmsUnsynced tells whether the host may confirm a commit that a power cut would take from it.
func (o other) confirmsUnsynced() bool { return o.unsynced && o.receives }

// why says what keeps the host from being compared.
func (o other) why() string {
	if o.failure == nil {
		return o.name + " does not follow the primary"
	}
	return o.name + " " + strings.Join(strings.Fields(o.failure.Error()), " ")
}

func nameOf(way *pgconn.FallbackConfig) string {
	return net.JoinHostPort(way.Host, strconv.Itoa(int(way.Port)))
}

// askOthers asks all at once.
func askOthers(ctx context.Context, config *pgx.ConnConfig, patience time.Duration, skip []string, primary progress) []other {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	hosts := slices.DeleteFunc(hostsOf(&config.Config), func(h host) bool { return slices.Contains(skip, nameOf(h[0])) })
	others := make([]other, len(hosts))
	var tries sync.WaitGroup
	for i, h := range hosts {
		tries.Go(func() {
			o := &others[i]
			o.name = nameOf(h[0])
			o.failure = o.ask(ctx, h.alone(config), primary)
		})
	}
	tries.Wait()
	return slices.DeleteFunc(others, func(o other) bool { return errors.Is(o.failure, errSameRun) })
}

// alone returns a configuration that leads only to this host, be it a primary or not.
func (h host) alone(config *pgx.ConnConfig) *pgx.ConnConfig {
	config = config.Copy()
	keepWays(&config.Config, h...)
	config.ValidateConnect = nil
	return config
}

func (o *other) ask(ctx context.Context, config *pgx.ConnConfig, primary progress) error {
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return noAnswer(err)
	}
	defer conn.Close(ctx)
	var started time.Time
	var cluster int64
	var isStandby bool
	err = conn.QueryRow(ctx, askServer).Scan(&started, &cluster, &isStandby)
	switch o.started = started.UnixMicro(); {
	case err != nil:
		return noAnswer(err)
	case cluster != primary.Cluster:
		return errStranger
	case !isStandby && o.started == primary.Started:
		return errSameRun
	case !isStandby:
		return errPrimary
	}
	held, err := readRecord(ctx, conn)
	o.informed = err == nil && held.Verdict.Run == primary.run
	for look := range replayLooks {
		var now replay
		err := conn.QueryRow(ctx, askReplay).Scan(&now.timeline, &now.held, &now.replayed, &now.next, &now.streams, &now.receives, &now.restrained, &now.unsynced)
		if err != nil && look == 0 {
			return noAnswer(err)
		} else if err != nil {
			break
		}
		now.replays = now.streams && now.replayed >= primary.flushed || o.streams && now.replayed > o.replayed
		if o.replay = now; now.agrees() || !now.stuck() {
			break
		}
		time.Sleep(replayPause)
	}
	return nil
}

func noAnswer(err error) error {
	if refusal, answered := errors.AsType[*pgconn.PgError](err); answered {
		return fmt.Errorf("does not let the inbox in (%w)", refusal)
	} else if failure, failed := errors.AsType[*net.OpError](err); failed {
		err = failure.Err
	}
	return fmt.Errorf("does not answer (%w)", err)
}
