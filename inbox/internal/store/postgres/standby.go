package postgres

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

// watchForWait looks at a session a few thousand times, which takes some milliseconds.
const watchForWait = `select exists (select from generate_series(1, 2000) look,
	pg_stat_get_activity($1 + 0 * look) where wait_event = 'SyncRep')`

// A * in synchronous_standby_names lets any client of the log end a commit's wait, such as a backup or an
// archiver. askHolder then tells whether a standby has the commit too. A role with pg_read_all_stats sees which
// clients replay the log, and how far each is. For any other, a standby is one with the name walreceiver, its cluster's, or one as the
// manual gives. Its slot shows how far it is. One without a slot never counts, since another client may have ended the wait and left.
const (
	askHolder = `select case
			when bool_or(standby and held >= nullif(current_setting('` + awaited + `', true), '')::pg_lsn) then '` + heldByStandby + `'
			when bool_or(standby and held is not null) then '` + standbyBehind + `'
			else '' end
		from (` + listSenders + `) senders`
	listSenders = `select application_name, coalesce(flush_lsn, restart_lsn) as held, activity.datid is null and
			(replay_lsn is not null or application_name ~ '^db[0-9]+$' or
				application_name in ('walreceiver', nullif(current_setting('cluster_name'), ''))) is true as standby
		from pg_stat_get_wal_senders() sender cross join pg_stat_get_activity(sender.pid) activity
		left join pg_get_replication_slots() on active_pid = sender.pid`

	heldByStandby, standbyBehind = "held", "behind"

	slotPause = 2 * time.Millisecond
)

var (
	errNotWaiting = errors.New("no commit has yet been seen to wait for the synchronous standby")
	errAnyClient  = errors.New("no standby is known to have the commit, since the * in synchronous_standby_names " +
		"admits backups and archivers too: name the standbys there, or grant pg_read_all_stats to the inbox's role")
)

// awaitStandby returns once a standby is known to have the commit for which this session has just waited.
func (w *writer) awaitStandby(ctx context.Context, holder string) error {
	if w.alone {
		return nil
	}
	for pause := time.Duration(0); holder == standbyBehind; pause += slotPause {
		time.Sleep(pause) // a slot moves a moment after the wait has ended
		if err := w.conn.QueryRow(ctx, askHolder).Scan(&holder); err != nil {
			return fmt.Errorf("%w: %w", errAnyClient, err)
		}
	}
	if holder != heldByStandby {
		return errAnyClient
	}
	return nil
}

// seeWaiting returns once this session has been seen to wait for a standby.
//
// A session shows a new synchronous_standby_names at once, but no commit waits until the server's
// checkpointer has read it too, which can take as long as a checkpoint. Only a privileged role may
// ask how far a standby is, but any may watch its own sessions. So this one commits while another looks.
func (w *writer) seeWaiting(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer stop()
	var over atomic.Bool
	var failure error
	session := w.conn.PgConn().PID()
	watcher.Go(func() {
		defer over.Store(true)
		for seen := false; !seen && failure == nil; {
			failure = w.pool.QueryRow(ctx, watchForWait, session).Scan(&seen)
		}
	})
	for !over.Load() {
		var batch pgx.Batch
		queueWait(&batch)
		if err := w.conn.SendBatch(ctx, &batch).Close(); err != nil {
			return fmt.Errorf("%w: %w", errNotWaiting, err)
		}
	}
	if failure != nil {
		return fmt.Errorf("%w: %w", errNotWaiting, failure)
	}
	return nil
}

// queueWait adds a transaction that waits until all before it is on the disks.
func queueWait(batch *pgx.Batch) {
	batch.Queue(beginAfresh)
	batch.Queue(awaitDisks)
	batch.Queue("commit")
}
