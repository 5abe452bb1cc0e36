package embedded

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func openIn(dir string) (*Unsynced, error) {
	return OpenUnsynced(roomyDisk{vfs.Default}, dir, MaxMemory, slog.New(slog.DiscardHandler))
}

// withATable returns a database whose one table has yet to be read.
func withATable(t *testing.T) (_ *Unsynced, table string) {
	dir := t.TempDir()
	db := testkit.Must(openIn(dir))
	for i := range byte(100) {
		testkit.Must(0, db.Apply([]kv.Pair{{Key: []byte{'m', i}, Value: testkit.Random(1000)}}))
	}
	testkit.Must(0, errors.Join(db.Sync(), flushNow(db.db)))
	return db, testkit.Must(filepath.Glob(filepath.Join(dir, "*.sst")))[0]
}

func TestATableThatLosesItsEndWhileOpenIsDamaged(t *testing.T) {
	db, table := withATable(t)
	defer db.Close()
	testkit.Must(db.Get(t.Context(), []byte{'m', 0}))
	testkit.Must(0, os.Truncate(table, 50_000))
	_, got := db.Get(t.Context(), []byte{'m', 99})
	_, scanned := db.Scan(t.Context(), []byte("m"), []byte("n"), 100)
	if !errors.Is(got, kv.ErrDamaged) || !errors.Is(scanned, kv.ErrDamaged) {
		t.Errorf("a read gave %v, and a scan %v", got, scanned)
	}
}

func TestWhatPebbleRefusesToOpenIsDamaged(t *testing.T) {
	for name, damage := range map[string]func(table string) error{
		"a short table":   func(table string) error { return os.Truncate(table, 50_000) },
		"a missing table": os.Remove,
		"a missing marker": func(table string) error {
			return os.Remove(testkit.Must(filepath.Glob(filepath.Join(filepath.Dir(table), "marker.format-version.*")))[0])
		},
	} {
		db, table := withATable(t)
		testkit.Must(0, errors.Join(db.Close(), damage(table)))
		if _, err := openIn(filepath.Dir(table)); !errors.Is(err, ErrIncomplete) {
			t.Errorf("%s gave %v", name, err)
		}
	}
	if denied := (&fs.PathError{Op: "open", Err: fs.ErrPermission}); errors.Is(refusedByPebble("", denied), ErrIncomplete) {
		t.Error("a file that may not be opened is called damaged")
	}
}

func TestPiecesThatAreWrittenAgainNeedNoRoomForBoth(t *testing.T) {
	const count = 3 * maxEndedBytes / kv.PieceBytes
	db, piece := testkit.Must(openIn(t.TempDir())), testkit.Random(kv.PieceBytes)
	defer db.Close()
	db.mostHeld = 0 // as on a disk that is short of room
	for i := range 2 * count {
		testkit.Must(0, db.Apply([]kv.Pair{{Key: keyOfPiece(i % count), Value: piece}}))
	}
	if size := testkit.Must(os.Stat(db.db.disk.pieces.path)).Size(); size > (count+1)*kv.PieceBytes+maxEndedBytes {
		t.Errorf("%d pieces take the room of %d", count, size/kv.PieceBytes)
	}
}
