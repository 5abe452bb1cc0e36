package postgres

import (
	"context"
	"encoding/binary"

	"github.com/jackc/pgx/v5"
)

// Any other history can reach a place in the log, or a transaction ID. So each write leaves a stamp, which nothing can
// advance once its run has ended: a row with the transaction's ID, under a key of a 0, the run's start and the session.
const (
	ofRun     = `key between $1 and $1::bytea || '\xff'::bytea`
	markOwner = `(select xmin::text::bigint from lanternpost_data where key = '\x00')` // see beginTurn

	writeStamp = `insert into lanternpost_data values ($1::bytea || int4send(pg_backend_pid()), xid8send(pg_current_xact_id()))
		on conflict (key) do update set value = excluded.value`
	// pruneStamps leaves each run its last.
	pruneStamps = `delete from lanternpost_data where key = any(array(select key from lanternpost_data stamp where key > '\x00' and key < '\x01' and
		exists (select from lanternpost_data where key between substr(stamp.key, 1, 9) and substr(stamp.key, 1, 9) || '\xff'::bytea and value > stamp.value)
		for update skip locked))`
	askStamp = `select value, ` + markOwner + ` from lanternpost_data where ` + ofRun + ` order by value desc limit 1`
	// askNote tells whether a stamp is there, or else the table has been loaded or made since, which is a restore on purpose.
	// A load can take its ID before the last commit, but no old disk has another table in the same run ($4).
	askNote = `select exists (select from lanternpost_data where ` + ofRun + ` and value >= int8send($2)) or
		$4 and ` + markOwner + ` is distinct from $3 or
		exists (select from lanternpost_data, pg_snapshot_xmax(pg_current_snapshot()) ended
			where key = '\x00' and age(xmin) >= 0 and ended::text::bigint + age(ended::xid) - age(xmin) > $2)`
)

// note names a commit by its stamp.
type note struct {
	Started     int64 // its run
	Table       int64 // see markOwner
	Transaction int64
}

func stampPrefix(started int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{0}, uint64(started))
}

// queueStamp ends a transaction's statements. Once they have run, last names the run's last write, which may be one that it has only read.
func (w *writer) queueStamp(batch *pgx.Batch, writes bool, last *note) {
	prefix := stampPrefix(w.run.Started)
	if writes {
		batch.Queue(writeStamp, prefix)
		if !w.stamped {
			batch.Queue(pruneStamps)
		}
		w.stamped = true
	}
	batch.Queue(askStamp, prefix).Query(func(rows pgx.Rows) error {
		var id []byte
		_, err := pgx.ForEachRow(rows, []any{&id, &last.Table}, func() error {
			last.Started, last.Transaction = w.run.Started, int64(binary.BigEndian.Uint64(id))
			return nil
		})
		return err
	})
}

// heldBy tells whether a primary's history includes the commit.
func (n note) heldBy(ctx context.Context, conn *pgx.Conn, primary run) (held bool, _ error) {
	if n == (note{}) {
		return true, nil
	}
	sameRun := n.Started == primary.Started
	err := conn.QueryRow(ctx, askNote, stampPrefix(n.Started), n.Transaction, n.Table, sameRun).Scan(&held)
	if hasCode(err, undefinedTable) {
		return sameRun, nil
	}
	return held, err
}
