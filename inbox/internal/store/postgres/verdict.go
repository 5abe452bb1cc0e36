package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// verdict says that a run has been compared with every standby. It is kept in the database, where all processes find it.
// An old disk holds an earlier run's, and a standby that has just been promoted holds its former primary's.
type verdict struct {
	Run     run
	Primary string   // its host
	Gone    []string // the hosts that were excused, and have not been seen to share its history since
}

// record is the one row of lanternpost_run.
type record struct {
	Verdict  verdict
	Accepted int64 // see knowledge
}

func readRecord(ctx context.Context, conn *pgx.Conn) (r record, _ error) {
	var exists bool
	if err := conn.QueryRow(ctx, "select to_regclass('lanternpost_run') is not null").Scan(&exists); err != nil || !exists {
		return r, err
	}
	err := conn.QueryRow(ctx, "select coalesce((select record from lanternpost_run limit 1), '{}')").Scan(&r)
	return r, err
}

// write does not wait for the disks. A start voids a verdict anyway, and a commit that counts carries it along.
func (r record) write(ctx context.Context, conn *pgx.Conn) error {
	return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, `select pg_advisory_xact_lock(hashtext('lanternpost run'));
			create table if not exists lanternpost_run (record jsonb not null)`); err != nil {
			return err
		}
		former, err := readRecord(ctx, conn)
		if err != nil {
			return err
		}
		r.Accepted = max(r.Accepted, former.Accepted)
		_, err = tx.Exec(ctx, "with former as (delete from lanternpost_run) insert into lanternpost_run values ($1)", r)
		return err
	})
}
