package embedded

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// smallDisk is a folder that holds at most size bytes.
type smallDisk struct {
	vfs.FS
	t          *testing.T
	dir        string
	size, used atomic.Int64
	written    atomic.Int64
}

func newDisk(t *testing.T, size int64) *smallDisk {
	d := &smallDisk{FS: vfs.Default, t: t, dir: t.TempDir()}
	d.size.Store(size)
	return d
}

func (d *smallDisk) open() (kv.DB, error) {
	return Open(d, d.dir, MaxMemory, slog.New(slog.DiscardHandler))
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(0, d.size.Load()-d.used.Load()))}, nil
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return smallFile{file, d}, err
}

func (d *smallDisk) Remove(name string) error {
	if info, err := d.Stat(name); err == nil {
		d.used.Add(-info.Size())
	}
	return d.FS.Remove(name)
}

type smallFile struct {
	vfs.File
	disk *smallDisk
}

func (f smallFile) Write(p []byte) (int, error) {
	if f.disk.used.Add(int64(len(p))) > f.disk.size.Load() {
		f.disk.used.Add(-int64(len(p)))
		f.disk.t.Error("the store ran the disk out of space")
		return 0, syscall.ENOSPC
	}
	f.disk.written.Add(int64(len(p)))
	return f.File.Write(p)
}

func (smallFile) SyncData() error            { return nil }
func (smallFile) Sync() error                { return nil }
func (smallFile) SyncTo(int64) (bool, error) { return false, nil }

// A blob is 1 MiB under 16 keys. Blobs lie in no order, as streams' attachments do.
var blobContent = testkit.Random(64 << 10)

func blobKey(blob int, chunk byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{'I'}, uint32(blob)*2654435761), chunk)
}

// change puts or deletes a blob, along with keys at both ends of the database.
func change(t *testing.T, db kv.DB, blob int, keep bool) error {
	writes := []kv.Pair{{Key: []byte{'A'}, Value: []byte{}}, {Key: []byte{'Z'}, Value: []byte{}}}
	for chunk := range byte(16) {
		pair := kv.Pair{Key: blobKey(blob, chunk)}
		if keep {
			pair.Value = blobContent
		}
		writes = append(writes, pair)
	}
	return db.Update(t.Context(), func(kv.Tx) (kv.Changes, error) { return kv.Changes{Writes: writes}, nil })
}

// In virtual time the limits count the store's waits, and not how long this machine takes to write a gigabyte.
func TestAFullStoreGetsItsSpaceBack(t *testing.T) { synctest.Test(t, fillAndReclaim) }

func fillAndReclaim(t *testing.T) {
	disk := newDisk(t, 1000<<20)
	db := testkit.Must(disk.open())
	defer db.Close()
	blobs := 0
	testkit.Eventually(t, "the disk to take 630 MiB", func() bool { // less while compaction lags
		for ; testkit.Must(db.Free()) > 2<<20; blobs++ {
			testkit.Must(0, change(t, db, blobs, true))
		}
		testkit.Must(0, db.Reclaim(t.Context()))
		return blobs >= 630
	})

	before := disk.written.Load()
	testkit.Must(0, errors.Join(change(t, db, 0, false), db.Reclaim(t.Context())))
	if rewritten := disk.written.Load() - before; rewritten > 100<<20 {
		t.Errorf("deleting 1 MiB rewrote %d MiB", rewritten>>20)
	}

	for blob := range blobs / 3 {
		testkit.Must(0, change(t, db, blob, false))
	}
	testkit.Must(0, db.Reclaim(t.Context()))
	testkit.Eventually(t, "the space to come back", func() bool { return disk.used.Load()>>20 < int64(blobs-blobs/3+5) })
}

func TestADiskThatOthersFillRefusesAndRecovers(t *testing.T) {
	disk := newDisk(t, 1<<30)
	db := testkit.Must(disk.open())
	for blob := range 8 {
		testkit.Must(0, change(t, db, blob, true))
	}
	disk.size.Store(disk.used.Load() + 100<<10)
	if err := change(t, db, 8, true); !errors.Is(err, kv.ErrFull) {
		t.Errorf("a write gave %v", err)
	}
	if err := db.Reclaim(testkit.Context(t)); !errors.Is(err, kv.ErrFull) {
		t.Errorf("reclaiming gave %v", err)
	}
	if !bytes.Equal(testkit.Must(db.Get(t.Context(), blobKey(7, 0)))[0], blobContent) {
		t.Error("a full disk cannot be read")
	}
	testkit.Must(0, db.Close())
	if _, err := disk.open(); !errors.Is(err, kv.ErrFull) {
		t.Fatalf("opening gave %v", err)
	}

	disk.size.Store(1 << 30)
	db = testkit.Must(disk.open())
	defer db.Close()
	if !bytes.Equal(testkit.Must(db.Get(t.Context(), blobKey(7, 0)))[0], blobContent) || change(t, db, 8, true) != nil {
		t.Error("the store did not recover")
	}
}

func TestADamagedBlockCostsOnlyWhatItHolds(t *testing.T) {
	disk := newDisk(t, 1<<30)
	db := testkit.Must(disk.open())
	testkit.Must(0, errors.Join(change(t, db, 0, true), db.Reclaim(t.Context()), db.Close()))
	for _, path := range testkit.Must(filepath.Glob(filepath.Join(disk.dir, "*.sst"))) {
		if content := testkit.Must(os.ReadFile(path)); len(content) > len(blobContent) {
			content[1000]++
			testkit.Must(0, os.WriteFile(path, content, 0o600))
		}
	}
	var log bytes.Buffer
	db = testkit.Must(Open(disk, disk.dir, MaxMemory, slog.New(slog.NewTextHandler(&log, nil))))
	if _, err := db.Get(t.Context(), blobKey(0, 0)); err == nil {
		t.Error("the damage went unnoticed")
	}
	if !bytes.Equal(testkit.Must(db.Get(t.Context(), blobKey(0, 15)))[0], blobContent) || change(t, db, 1, true) != nil {
		t.Error("the rest is out of reach")
	}
	testkit.Must(0, db.Close())
	if !strings.Contains(log.String(), ".sst") {
		t.Errorf("the log does not name the file: %s", &log)
	}
}
