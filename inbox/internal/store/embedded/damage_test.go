package embedded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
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
		if round == maxSublevels/2 { // real tables take far longer to fill than Pebble does to meet the damage
			<-db.(*database).jam.met().Done()
		}
		testkit.Must(0, errors.Join(put(t, db, "Iz", fmt.Append(nil, round)), flushNow(db)))
	}
	testkit.Must(0, db.Close())
	wantErasedDespiteDamage(t, disk, testkit.Must(disk.open()))
}

// badSector is a disk that cannot return one place of one file.
type badSector struct {
	*smallDisk
	name string
	at   int64
}

func (d badSector) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.smallDisk.Open(path, options...)
	if err == nil && d.PathBase(path) == d.name {
		file = fileWithBadSector{file, path, d.at}
	}
	return file, err
}

type fileWithBadSector struct {
	vfs.File
	path string
	at   int64
}

func (f fileWithBadSector) ReadAt(p []byte, from int64) (int, error) {
	if from <= f.at && f.at < from+int64(len(p)) {
		return 0, &fs.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
	}
	return f.File.ReadAt(p, from)
}

// Only the damaged table's own rows stay. The deletions lie on both sides of it, and in one commit.
func TestADamagedTableStopsNoErasingAroundIt(t *testing.T) {
	t.Run("a wrong bit", func(t *testing.T) { testErasingAroundDamage(t, false) })
	t.Run("a bad sector", func(t *testing.T) { testErasingAroundDamage(t, true) })
}

func testErasingAroundDamage(t *testing.T, unreadable bool) {
	t.Parallel()
	const rows, damagedRow = 400, 200 // which are several tables
	keyOf := func(row int) []byte { return fmt.Appendf(nil, "I%04d", row) }
	disk, values := newDisk(t, 1<<30), make([][]byte, rows)
	db := testkit.Must(disk.open())
	for row := range rows {
		values[row] = testkit.Random(64 << 10)
		testkit.Must(0, put(t, db, string(keyOf(row)), values[row]))
	}
	testkit.Must(0, errors.Join(db.Reclaim(t.Context()), db.Close()))
	files, sector := folderOf(disk), badSector{}
	for name, content := range files {
		if at := bytes.Index(content, values[damagedRow][1000:1040]); at >= 0 && unreadable {
			sector.name, sector.at = name, int64(at)
		} else if at >= 0 {
			files[name] = flipped(content, at)
		}
	}
	disk = files.disk(t)
	sector.smallDisk = disk
	for round := range 3 {
		db = testkit.Must(Open(sector, disk.dir, MaxMemory, slog.New(slog.DiscardHandler)))
		first, last, amid, newer := round, rows-1-round, append(keyOf(damagedRow), 'x'), testkit.Random(2000)
		testkit.Must(0, errors.Join(put(t, db, string(amid), newer), flushNow(db), db.Update(t.Context(), func(kv.Tx) (kv.Changes, error) {
			return kv.Changes{Writes: []kv.Pair{{Key: keyOf(first)}, {Key: amid}, {Key: keyOf(last)}}}, nil
		})))
		if err := db.Reclaim(t.Context()); !errors.Is(err, kv.ErrDamaged) {
			t.Errorf("reclaiming gave %v", err)
		}
		for row := first + 1; row < last; row++ {
			if got, err := db.Get(t.Context(), keyOf(row)); errors.Is(err, kv.ErrDamaged) != (row == damagedRow) || err == nil && !bytes.Equal(got[0], values[row]) {
				t.Fatalf("row %d has changed: %v", row, err)
			}
		}
		testkit.Must(0, db.Close())
		for name, content := range folderOf(disk) {
			for which, value := range map[string][]byte{"first": values[first], "last": values[last], "newer": newer} {
				if bytes.Contains(content, value[1000:1040]) {
					t.Errorf("in round %d, the %s row is still in %s", round, which, name)
				}
			}
		}
	}
}
