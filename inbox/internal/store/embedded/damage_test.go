package embedded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
)

func flushNow(db kv.DB) error {
	return db.(*database).use(func(db *pebble.DB) error { return db.Flush() })
}

// withDamagedNewTable returns a disk on which the table of blobs is damaged, and still in level 0.
func withDamagedNewTable(t *testing.T) *smallDisk {
	disk := newDisk(t, 1<<30)
	db := testkit.Must(disk.open())
	testkit.Must(0, errors.Join(change(t, db, 0, true), put(t, db, "Iz", []byte{1}), flushNow(db), db.Close()))
	files := folderOf(disk)
	for name, content := range files {
		if isTable(name) && len(content) > len(blobContent) {
			files[name] = flipped(content, 1000)
		}
	}
	return files.disk(t)
}

func wantErasedDespiteDamage(t *testing.T, disk *smallDisk, db kv.DB) {
	t.Helper()
	secret := testkit.Random(40)
	testkit.Must(0, errors.Join(put(t, db, "Iz", []byte{2}), put(t, db, "m", secret), flushNow(db), put(t, db, "m", nil)))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := db.Reclaim(ctx); !errors.Is(err, kv.ErrDamaged) {
		t.Errorf("reclaiming gave %v", err)
	}
	testkit.Must(0, db.Close())
	for name, content := range folderOf(disk) {
		if bytes.Contains(content, secret) {
			t.Errorf("a deleted row of another table is still in %s", name)
		}
	}
}

func TestADamagedNewTableStopsNoErasing(t *testing.T) {
	disk := withDamagedNewTable(t)
	wantErasedDespiteDamage(t, disk, testkit.Must(disk.open()))
}

func TestADamagedNewTableHoldsNoCommit(t *testing.T) {
	disk := withDamagedNewTable(t)
	db := testkit.Must(disk.open())
	for round := range maxSublevels + 4 {
		testkit.Must(0, errors.Join(put(t, db, "Iz", fmt.Append(nil, round)), flushNow(db)))
	}
	testkit.Must(0, db.Close())
	wantErasedDespiteDamage(t, disk, testkit.Must(disk.open()))
}
