//go:build knownbugs

package embedded

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"

	"lanternpost/internal/testkit"
)

// The disk refuses a read, so the table cannot be copied.
func TestKnownBugDamageStopsDeleting(t *testing.T) {
	disk, secret := newDisk(t, 1<<30), testkit.Random(40)
	db := testkit.Must(disk.open())
	testkit.Must(0, errors.Join(change(t, db, 0, true), put(t, db, "Iz", secret), db.Reclaim(t.Context()), db.Close()))
	sector := badSector{smallDisk: disk, at: 1000}
	for name, content := range folderOf(disk) {
		if isTable(name) && len(content) > len(blobContent) {
			sector.name = name
		}
	}
	db = testkit.Must(Open(sector, disk.dir, MaxMemory, slog.New(slog.DiscardHandler)))
	testkit.Must(0, put(t, db, "Iz", nil))
	err := errors.Join(db.Reclaim(t.Context()), db.Close())
	for name, content := range folderOf(disk) {
		if bytes.Contains(content, secret) {
			t.Errorf("a deleted row from a whole block is still in %s: %v", name, err)
		}
	}
}
