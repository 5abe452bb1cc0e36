//go:build knownbugs && unix

package postgres

import (
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

func TestKnownBugDamageKeepsTheOldKey(t *testing.T) {
	db, entry := open(t, pgtest.Start(t)), []byte{kv.LogTable, 1}
	write(t, db, kv.Pair{Key: entry, Value: []byte("minutes")})
	testkit.Must(db.pool.Exec(t.Context(), "update lanternpost_data set value = value || 'x' where key = $1", entry))
	if err := db.RenewKey(t.Context(), 0); err != nil {
		t.Errorf("the key was not replaced: %v", err)
	}
}
