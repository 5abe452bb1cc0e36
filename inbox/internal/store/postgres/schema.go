package postgres

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
)

// createTable makes the one table. Free space in each page lets most updates stay there, and leave the
// index alone. Sealed values do not compress.
//
// The row with the key 0 is this package's own, and empty: see beginTurn.
const createTable = `
create table lanternpost_data (key bytea primary key, value bytea not null) with (fillfactor = 70);
alter table lanternpost_data alter column value set storage external`

// prepareTable creates the table if it is missing, and seals it if it is from before there were seals.
func prepareTable(ctx context.Context, conn *pgx.Conn, seals sealer) error {
	return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "set local lock_timeout = 0; select pg_advisory_xact_lock(hashtext('lanternpost'))"); err != nil {
			return err
		}
		var exists bool
		if err := tx.QueryRow(ctx, "select to_regclass('lanternpost_data') is not null").Scan(&exists); err != nil {
			return err
		} else if !exists {
			_, err := tx.Exec(ctx, createTable)
			return err
		}
		var version int // the store's header starts with it
		err := tx.QueryRow(ctx, "select get_byte(value, 0) from lanternpost_data where key = 'A'").Scan(&version)
		if errors.Is(err, pgx.ErrNoRows) || err == nil && version >= sealVersion {
			return nil
		} else if err != nil {
			return err
		}
		return sealTable(ctx, tx, seals)
	})
}

// sealTable copies the rows to a new table, so that the files which held them in the clear are deleted.
func sealTable(ctx context.Context, tx pgx.Tx, seals sealer) error {
	if _, err := tx.Exec(ctx, `
		drop table if exists lanternpost_turn;
		alter table lanternpost_data rename to lanternpost_clear;
		alter index if exists lanternpost_data_pkey rename to lanternpost_clear_pkey;`+createTable); err != nil {
		return err
	}
	for from := []byte{1}; ; {
		var keys, values [][]byte
		var key, value []byte
		rows, _ := tx.Query(ctx, scanOf("lanternpost_clear"), from, []byte{255}, 4096) // its error comes with the rows
		if _, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error {
			keys, values = append(keys, key), append(values, seals.seal(key, value))
			return nil
		}); err != nil {
			return err
		}
		if len(keys) == 0 {
			_, err := tx.Exec(ctx, "drop table lanternpost_clear")
			return err
		}
		if _, err := tx.Exec(ctx, writeRows, keys, values, nil); err != nil {
			return err
		}
		from = append(key, 0)
	}
}
