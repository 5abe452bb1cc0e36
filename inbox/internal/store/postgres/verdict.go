package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// verdict says that a run has been compared with every standby. It is kept in the database, where all processes find it.
// An old disk holds an earlier run's, and a standby that has just been promoted holds its former primary's.
type verdict struct {
	Run      run
	Primary  string   // its host
	Gone     []string // the hosts that were excused, and have not been seen to share its history since
	Unproven []string // those that could not show it, since their replay was paused or delayed
	Starts   []int64  // when those that share its history had started
	Unheard  []string // the processes that have yet to hold it against their folders, before any may use it
	Until    int64    // if not 0, the server's time in Unix seconds at which those are awaited no longer
}

// record is the one row of lanternpost_run.
type record struct {
	Verdict  verdict
	Accepted int64  // see knowledge
	Refused  int64  // the cluster, if a process has found this history to lack a commit
	Sign     string // why
}

// refuses tells whether the record holds a refusal that is in force. One that came with a dump may not be.
func (r record) refuses(known knowledge, primary run) bool {
	return r.Refused == primary.Cluster && r.Accepted >= known.Accepted
}

func readRecord(ctx context.Context, conn *pgx.Conn) (r record, _ error) {
	var exists bool
	if err := conn.QueryRow(ctx, "select to_regclass('lanternpost_run') is not null").Scan(&exists); err != nil || !exists {
		return r, err
	}
	err := conn.QueryRow(ctx, "select coalesce((select record from lanternpost_run limit 1), '{}')").Scan(&r)
	return r, err
}

const lockRecord = "select pg_advisory_xact_lock(hashtext('lanternpost run'))"

// changeRecord does not wait for the disks. A start voids a verdict anyway, and a commit that counts carries it along.
func changeRecord(ctx context.Context, conn *pgx.Conn, change func(*record)) error {
	return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, lockRecord+"; create table if not exists lanternpost_run (record jsonb not null)"); err != nil {
			return err
		}
		r, err := readRecord(ctx, conn)
		if err != nil {
			return err
		}
		change(&r)
		_, err = tx.Exec(ctx, "with former as (delete from lanternpost_run) insert into lanternpost_run values ($1)", r)
		return err
	})
}

// A session that serves holds a share of a lock, which nobody waits for, so that it can be found.
const (
	enlist      = "select pg_advisory_lock_shared(hashtext('lanternpost serves'), 0)"
	endEnlisted = `select pg_terminate_backend(pid) from pg_locks where locktype = 'advisory' and classid = hashtext('lanternpost serves')::oid
		and database = (select oid from pg_database where datname = current_database())`
)

// publishRefusal puts a folder's refusal in the database, and makes the processes that use it connect anew, and so find it.
func (r record) publishRefusal(ctx context.Context, conn *pgx.Conn, known knowledge, primary run) (err error) {
	if !r.refuses(known, primary) {
		err = changeRecord(ctx, conn, func(r *record) {
			if r.Accepted <= known.Accepted {
				r.Accepted, r.Refused, r.Sign = known.Accepted, primary.Cluster, known.Sign
			}
		})
	}
	if err == nil {
		_, err = conn.Exec(ctx, endEnlisted)
	}
	if err != nil {
		return fmt.Errorf("other processes may not know of the refusal, so stop them: %w", err)
	}
	return nil
}
