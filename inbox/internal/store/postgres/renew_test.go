//go:build unix

package postgres

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

func open(t *testing.T, server *pgtest.Server) *DB {
	db := testkit.Must(Open(t.Context(), pgtest.URL("postgres", server)+"&standby=none", [32]byte{1}))
	t.Cleanup(func() { db.Close() })
	return db
}

func write(t *testing.T, db *DB, writes ...kv.Pair) {
	testkit.Must(0, db.Update(t.Context(), kv.Turn{}, nil, func(kv.Tx) (kv.Changes, error) { return kv.Changes{Writes: writes}, nil }))
}

func row(number, version int) kv.Pair {
	return kv.Pair{Key: fmt.Append(nil, "r", number), Value: fmt.Append(nil, "version ", version)}
}

func TestNoFileKeepsTheKeyOfWhatWasDeleted(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	server.SQL("alter system set wal_keep_size = 0")
	server.SQL("alter system set wal_recycle = off")
	server.SQL("select pg_reload_conf()")
	db := open(t, server)
	write(t, db, row(1, 0), row(2, 0))
	var oldKey, deleted []byte
	testkit.Must(0, db.pool.QueryRow(t.Context(), "select sealed, value from lanternpost_keys, lanternpost_data where key = 'r1'").Scan(&oldKey, &deleted))
	write(t, db, kv.Pair{Key: row(1, 0).Key})
	filesAfterRenewal := func(age time.Duration) []string {
		testkit.Must(0, db.RenewKey(t.Context(), age))
		for range 2 {
			server.SQL("select pg_switch_wal(); checkpoint")
		}
		return server.FilesWith("", oldKey)
	}
	if len(filesAfterRenewal(time.Hour)) == 0 {
		t.Fatal("a young key was erased")
	}
	if files := filesAfterRenewal(0); len(files) > 0 {
		t.Errorf("the old key is in %v", files)
	}
	later := open(t, server)
	if values := testkit.Must(later.Get(t.Context(), row(2, 0).Key)); !bytes.Equal(values[0], row(2, 0).Value) {
		t.Errorf("a row that was kept is now %q", values[0])
	}
	if (reader{later.keys, later.pool}).open(t.Context(), []kv.Pair{{Key: row(1, 0).Key, Value: deleted}}) == nil {
		t.Error("the inbox's key still opens a deleted row")
	}
}

// Renewals are interrupted and repeated while another process changes and deletes rows.
func TestRenewingTheKeyChangesNoRow(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	renewer, writer := open(t, server), open(t, server)
	rows := []kv.Pair{{Key: []byte("empty"), Value: []byte{}}, {Key: []byte("large"), Value: make([]byte, 1<<20)}}
	const fixed, busy = 2, 50
	for number := range surveyPage + busy {
		rows = append(rows, row(number, 0))
	}
	write(t, writer, slices.Clone(rows)...)
	var keys [][]byte
	for _, pair := range rows {
		keys = append(keys, pair.Key)
	}
	wantRows := func(db *DB, count int) {
		for i, value := range testkit.Must(db.Get(t.Context(), keys[:count]...)) {
			if !bytes.Equal(value, rows[i].Value) || (value == nil) != (rows[i].Value == nil) {
				t.Errorf("row %s is %.20q, and should be %.20q", keys[i], value, rows[i].Value)
			}
		}
	}
	var writing sync.WaitGroup
	renewing, stop := context.WithCancel(t.Context())
	writing.Go(func() {
		for version := 1; renewing.Err() == nil && !t.Failed(); version++ {
			changed := row(version%busy, version)
			if version%7 == 0 {
				changed.Value = nil
			}
			wantRows(writer, fixed+busy)
			rows[fixed+version%busy] = changed
			write(t, writer, changed)
		}
	})
	brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_ = renewer.RenewKey(brief, 0)
	testkit.Eventually(t, "a renewal to end", func() bool {
		testkit.Must(0, renewer.RenewKey(t.Context(), 0))
		return server.SQL("select count(*) from lanternpost_keys") == "1"
	})
	stop()
	writing.Wait()
	wantRows(open(t, server), len(rows))
}
