//go:build knownbugs

package embedded

import (
	"bytes"
	"errors"
	"testing"

	"lanternpost/internal/testkit"
)

func TestKnownBugDamageStopsDeleting(t *testing.T) {
	disk, secret := newDisk(t, 1<<30), testkit.Random(40)
	db := testkit.Must(disk.open())
	testkit.Must(0, errors.Join(change(t, db, 0, true), put(t, db, "Iz", secret), db.Reclaim(t.Context()), db.Close()))
	files := folderOf(disk)
	for name, content := range files {
		if isTable(name) && len(content) > len(blobContent) {
			files[name] = flipped(content, 1000)
		}
	}
	disk = files.disk(t)
	db = testkit.Must(disk.open())
	testkit.Must(0, put(t, db, "Iz", nil))
	err := errors.Join(db.Reclaim(t.Context()), db.Close())
	for name, content := range folderOf(disk) {
		if bytes.Contains(content, secret) {
			t.Errorf("a deleted row from a whole block is still in %s: %v", name, err)
		}
	}
}
