package postgres

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/base/kv"
)

const (
	// One process at a time renews the key. If it hangs, it loses its session and with it the lock.
	lockRenewal = "select pg_try_advisory_lock(hashtext('lanternpost keys')), set_config('idle_session_timeout', '10min', false)"
	// renewalDue also takes a key from the future for old, since a clock that was ahead made it.
	renewalDue = "select count(*) > 1, bool_or(made not between now() - $1::interval and now()) from lanternpost_keys"
	// The table of keys has a comment from when a key is deleted until it has left the file.
	markErasing = "comment on table lanternpost_keys is 'an old key is being erased'"
	askErasing  = "select obj_description('lanternpost_keys'::regclass, 'pg_class') is not null"
	// askErased follows a rewrite of the table, which counts the deleted rows that it had to keep.
	askErased = "select reltuples = (select count(*) from lanternpost_keys) from pg_class where oid = 'lanternpost_keys'::regclass"

	// surveyRows returns each row's key, the start of its value, and its size.
	surveyRows = `select key, substring(value for $2::int), length(value) from lanternpost_data where key > $1 and key < '\xff' order by key limit $3`
	surveyPage = 1024
	// resealRows passes over a row that has changed since it was read, or is changing, so it waits for no commit.
	resealRows = `update lanternpost_data old set value = fresh.value from (
			select key, asked.value from unnest($1::bytea[], $2::bytea[], $3::bytea[]) asked (key, header, value)
			join lanternpost_data held using (key) where substring(held.value for length(header)) = header
			for update of held skip locked
		) fresh where old.key = fresh.key`
	// resealPart is the part of its time that a renewal spends at work.
	resealPart = 20
)

// RenewKey replaces the rows' key if it is older than age. It seals every row anew, and then erases
// the old key, and with it all that the server still has of deleted rows. It goes on where an
// interrupted call has stopped, and does nothing while another process is at it.
func (d *DB) RenewKey(ctx context.Context, age time.Duration) error {
	return d.asRenewer(ctx, func(conn *pgx.Conn) error {
		if err := d.replaceKey(ctx, conn, age); err != nil {
			return err
		}
		return inTime(ctx, func(ctx context.Context) error { return eraseDeletedKeys(ctx, conn) })
	})
}

// asRenewer does some work and erases old statistics, unless another process is at either. It leaves to a later call what a backup is in the way of.
func (d *DB) asRenewer(ctx context.Context, work func(*pgx.Conn) error) error {
	conn, _, err := d.connectWriter(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var locked bool
	if err := inTime(ctx, func(ctx context.Context) error { return conn.QueryRow(ctx, lockRenewal).Scan(&locked, nil) }); err != nil || !locked {
		return err
	} else if err := work(conn); err != nil {
		return err
	} else if err := inTime(ctx, func(ctx context.Context) error { return eraseStatistics(ctx, conn) }); !hasCode(err, lockTimeout) {
		return err
	}
	return nil
}

func inTime(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return step(ctx)
}

// replaceKey leaves one key, which is younger than age.
func (d *DB) replaceKey(ctx context.Context, conn *pgx.Conn, age time.Duration) error {
	var begun, old bool
	var table tableState
	if err := inTime(ctx, func(ctx context.Context) error {
		if err := conn.QueryRow(ctx, renewalDue, age).Scan(&begun, &old); err != nil {
			return err
		}
		var batch pgx.Batch
		if old && !begun {
			// With every lane's turn, no transaction is left that could write under the old key.
			batch.Queue(takeAll)
			d.keys.queueNewKey(&batch)
		}
		batch.Queue(beginTurn).QueryRow(table.scan)
		return conn.SendBatch(ctx, &batch).Close()
	}); err != nil || !begun && !old {
		return err
	}
	lost := map[string]bool{}
	for from := []byte{0, 255}; from != nil; { // past the stamps
		began := time.Now()
		if err := inTime(ctx, func(ctx context.Context) (err error) {
			from, err = d.reseal(ctx, conn, table.key, from, lost)
			return err
		}); err != nil {
			return err
		}
		if !pause.For(ctx, (resealPart-1)*time.Since(began)) {
			return ctx.Err()
		}
	}
	return inTime(ctx, func(ctx context.Context) error { return deleteOldKeys(ctx, conn, table) })
}

// reseal works on the first rows after one. It returns the key up to which all have the new seal or are lost, or nil at the end.
func (d *DB) reseal(ctx context.Context, conn *pgx.Conn, id keyID, after []byte, lost map[string]bool) (done []byte, _ error) {
	var stale, headers [][]byte
	var key, header []byte
	var size, total int
	rows, _ := conn.Query(ctx, surveyRows, after, sealHeader, surveyPage) // its error comes with the rows
	if _, err := pgx.ForEachRow(rows, []any{&key, &header, &size}, func() error {
		if idAt(header, 1) != id && !lost[string(key)] && total < kv.ScanBytes {
			stale, headers, total = append(stale, key), append(headers, header), total+size
		} else if len(stale) == 0 {
			after = key
		}
		return nil
	}); err != nil || key == nil {
		return nil, err
	} else if len(stale) == 0 {
		return after, nil
	}
	fresh, err := d.keys.find(ctx, conn, id)
	if err != nil {
		return nil, err
	}
	lostBefore := len(lost)
	values, err := d.soundValues(ctx, conn, stale, lost)
	if err != nil || len(lost) > lostBefore {
		return after, err
	}
	for i, value := range values {
		values[i] = fresh.seal(stale[i], value)
	}
	_, err = conn.Exec(ctx, resealRows, stale, headers, values)
	return after, err
}

// deleteOldKeys leaves them to a backup that has begun, as truncating the table would not.
func deleteOldKeys(ctx context.Context, conn *pgx.Conn, resealed tableState) error {
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		var table tableState
		if _, err := tx.Exec(ctx, "lock table lanternpost_keys in exclusive mode"); err != nil {
			return err
		} else if err := table.scan(tx.QueryRow(ctx, beginTurn)); err != nil {
			return err
		} else if table.instance != resealed.instance || table.key != resealed.key {
			return errors.New("the database has been restored meanwhile")
		}
		var batch pgx.Batch
		batch.Queue("delete from lanternpost_keys where id <> $1", table.key[:])
		batch.Queue(markErasing)
		return tx.SendBatch(ctx, &batch).Close()
	})
}

// eraseDeletedKeys may have to be called again.
func eraseDeletedKeys(ctx context.Context, conn *pgx.Conn) error {
	var erasing bool
	if err := conn.QueryRow(ctx, askErasing).Scan(&erasing); err != nil || !erasing {
		return err
	} else if erased, err := rewriteKeys(ctx, conn); err != nil || !erased {
		return err
	}
	_, err := conn.Exec(ctx, "comment on table lanternpost_keys is null")
	return err
}

// rewriteKeys writes the table of keys anew, since a deleted row would stay in its file. The server keeps
// such a row for any transaction that began before, and erased says that it has kept none.
func rewriteKeys(ctx context.Context, conn *pgx.Conn) (erased bool, _ error) {
	if _, err := conn.Exec(ctx, "vacuum full lanternpost_keys"); hasCode(err, lockTimeout) {
		return false, nil // a backup is running
	} else if err != nil {
		return false, err
	}
	err := conn.QueryRow(ctx, askErased).Scan(&erased)
	return erased, err
}
