package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// createTable makes the table of all rows. Free space in each page lets most updates stay there, and
// leave the index alone. Sealed values do not compress.
//
// The rows whose keys start with 0 or 255 are this package's own: see beginTurn and writeStamp.
const createTable = `
create table lanternpost_data (key bytea primary key, value bytea not null) with (fillfactor = ` + fillFactor + `);
alter table lanternpost_data alter column value set storage external`

const (
	fillFactor = "70"
	createKeys = "create table if not exists lanternpost_keys (id bytea not null, sealed bytea not null, made timestamptz not null)"
	markTable  = `insert into lanternpost_data values ('\x00', '') on conflict (key) do nothing`
	// askFormat returns the version with which the store's header starts and the ID of the rows' key, if there are such.
	askFormat = `select (select get_byte(value, 0) from lanternpost_data where key = 'A'), (select value from lanternpost_data where key = '\xff')`
	askTable  = "select to_regclass('lanternpost_data') is not null"
)

// ErrUnsealed refuses a store from before there were seals, since nothing in it says whose it is.
var ErrUnsealed = errors.New("the database holds the store of an earlier release, which is not sealed yet: " +
	"check the URL, and run `lanternpost inbox seal` in the folder of the inbox that it belongs to")

// ErrEmptied is what the refusal of GuardEmptiness wraps.
var ErrEmptied = errors.New("it is empty, though the inbox has used this database")

// Contents is what a database holds.
type Contents int

// The kinds of Contents.
const (
	Nothing  Contents = iota
	Unsealed          // an earlier release's store, which Seal seals under whatever key it has
	Sealed            // a store, perhaps still empty, that this key opens
)

// Inspect changes nothing. It fails if the database is sealed under another key.
func (d *DB) Inspect(ctx context.Context) (contents Contents, _ error) {
	err := d.onNewWriter(ctx, func(conn *pgx.Conn) error {
		return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(tx pgx.Tx) error {
			var exists bool
			if err := tx.QueryRow(ctx, askTable).Scan(&exists); err != nil || !exists {
				return err
			}
			var version *int
			var key []byte
			if err := tx.QueryRow(ctx, askFormat).Scan(&version, &key); err != nil || key == nil {
				if version != nil && *version < sealVersion {
					contents = Unsealed
				}
				return err
			}
			contents = Sealed
			_, err := d.keys.find(ctx, tx, idAt(key, 0))
			return err
		})
	})
	return contents, err
}

// GuardEmptiness has refusal asked each time that a new store would be begun in the database. Call it before Prepare.
func (d *DB) GuardEmptiness(refusal func() error) { d.refuseEmpty = refusal }

// Prepare creates the table if need be.
func (d *DB) Prepare(ctx context.Context) error {
	return d.onNewWriter(ctx, func(conn *pgx.Conn) error { return d.prepareTable(ctx, conn, false) })
}

// Seal is Prepare, but also seals all that an earlier release has stored, in one transaction that may take long.
func (d *DB) Seal(ctx context.Context) error {
	return d.onNewWriter(ctx, func(conn *pgx.Conn) error { return d.prepareTable(ctx, conn, true) })
}

// onNewWriter does a step of opening, for as long as the server stays the primary.
func (d *DB) onNewWriter(ctx context.Context, step func(*pgx.Conn) error) error {
	conn, _, err := d.connectWriter(ctx)
	if err == nil {
		defer conn.Close(ctx)
		defer d.finder.watch(ctx)()
		err = step(conn)
	}
	if errors.Is(err, ErrEmptied) {
		return err
	} else if err != nil {
		return fmt.Errorf("opening the PostgreSQL store: %w", unavailable(err))
	}
	return nil
}

// prepareTable creates whatever is missing. It seals a table that is from before there were seals, or else refuses it.
func (d *DB) prepareTable(ctx context.Context, conn *pgx.Conn, maySeal bool) error {
	return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "set local lock_timeout = 0; select pg_advisory_xact_lock(hashtext('lanternpost'));"+createKeys); err != nil {
			return err
		}
		var exists bool
		if err := tx.QueryRow(ctx, askTable).Scan(&exists); err != nil {
			return err
		} else if !exists {
			if _, err := tx.Exec(ctx, createTable+";"+stopSampling); err != nil {
				return err
			}
		}
		var version *int
		var key []byte
		if err := tx.QueryRow(ctx, askFormat).Scan(&version, &key); err != nil {
			return err
		}
		if key == nil && version == nil && d.refuseEmpty != nil {
			if err := d.refuseEmpty(); err != nil {
				d.lineage.report(err)
				return err
			}
		}
		var batch pgx.Batch
		batch.Queue(markTable)
		if key == nil {
			if seals := d.keys.queueNewKey(&batch); version != nil && *version < sealVersion {
				if !maySeal {
					return ErrUnsealed
				}
				if err := sealTable(ctx, tx, seals); err != nil {
					return err
				}
			}
		}
		return tx.SendBatch(ctx, &batch).Close()
	})
}

// sealTable copies the rows to a new table, so that the files which held them in the clear are deleted.
// It packs them tightly, since the store's upgrade moves them all again.
func sealTable(ctx context.Context, tx pgx.Tx, seals sealer) error {
	if _, err := tx.Exec(ctx, `
		drop table if exists lanternpost_turn;
		alter table lanternpost_data rename to lanternpost_clear;
		alter index if exists lanternpost_data_pkey rename to lanternpost_clear_pkey;`+createTable+`;
		alter table lanternpost_data set (fillfactor = 100)`); err != nil {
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
			_, err := tx.Exec(ctx, doubtSamples+"; drop table lanternpost_clear; alter table lanternpost_data set (fillfactor = "+fillFactor+")")
			return err
		}
		if _, err := tx.Exec(ctx, writeRows, keys, values, nil); err != nil {
			return err
		}
		from = append(key, 0)
	}
}
