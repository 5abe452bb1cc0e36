//go:build unix

package postgres

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

var testPiece = []byte{kv.PieceTable, 1}

func keyCount(server *pgtest.Server) string {
	return server.SQL("select count(*) from lanternpost_keys")
}

func (p pair) awaitReplay(t *testing.T) {
	end := p.primary.SQL("select pg_current_wal_flush_lsn()")
	testkit.Eventually(t, "the standby to replay", func() bool { return p.standby.SQL("select pg_last_wal_replay_lsn() >= '"+end+"'") == "t" })
}

func TestAPieceThatEveryServerHasLostKeepsNoOldKey(t *testing.T) {
	p := pairOf(pgtest.Start(t))
	db := openURL(t, p.both)
	write(t, db, kv.Pair{Key: testPiece, Value: []byte("minutes")}, row(1, 0))
	p.primary.SQL("update lanternpost_data set value = value || 'x' where key = '\\x6c01'")
	p.awaitReplay(t)
	if err := db.RenewKey(t.Context(), 0); err != nil || keyCount(p.primary) != "1" {
		t.Errorf("the key was not replaced: %v", err)
	}
	if _, err := db.Get(t.Context(), testPiece); !errors.Is(err, kv.ErrDamaged) {
		t.Errorf("the piece gives %v", err)
	}
	testkit.Must(db.Get(t.Context(), row(1, 0).Key))
}

func TestARenewalMendsAPieceFromTheStandby(t *testing.T) {
	p := pairOf(pgtest.Start(t))
	db := openURL(t, p.both)
	content := testkit.Random(kv.PieceBytes) // in pages of its own, since a write to a damaged page sends all of it to the standby
	write(t, db, kv.Pair{Key: testPiece, Value: content})
	var sealed []byte
	testkit.Must(0, db.pool.QueryRow(t.Context(), "select value from lanternpost_data where key = $1", testPiece).Scan(&sealed))
	file := p.primary.SQL("select current_setting('data_directory') || '/' || pg_relation_filepath(reltoastrelid) from pg_class where relname = 'lanternpost_data'")
	p.awaitReplay(t)
	p.primary.SQL("checkpoint")
	p.primary.Stop()
	testkit.Must(0, testkit.Damage(file, sealed[len(sealed)/2:][:16]))
	p.primary.Resume()
	testkit.Eventually(t, "a renewal to erase the old key", func() bool {
		return db.RenewKey(t.Context(), 0) == nil && p.primary.SQL(fmt.Sprintf(`select count(*) from lanternpost_keys where id = '\x%x'`, idAt(sealed, 1))) == "0"
	})
	if values, err := db.Get(t.Context(), testPiece); err != nil || !bytes.Equal(values[0], content) {
		t.Errorf("the piece is not mended: %v", err)
	}
}
