package embedded

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lanternpost/inbox/internal/store/reread"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// refusingDisk is in memory, and fails the reads that refuses picks.
type refusingDisk struct {
	*vfs.MemFS
	refuses func(name string) bool
}

func (d refusingDisk) open() (kv.DB, error) {
	return Open(roomyDisk{errorfs.Wrap(d.MemFS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && d.refuses != nil && d.refuses(op.Path) {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))}, "", 10<<20, slog.New(slog.DiscardHandler))
}

func (d refusingDisk) holds(value []byte) bool {
	for _, name := range testkit.Must(FilesIn(d.MemFS, "")) {
		if bytes.Contains(testkit.Must(io.ReadAll(testkit.Must(d.Open(name)))), value[:64]) {
			return true
		}
	}
	return false
}

// withSeededPieces returns a disk on which all rows are in tables.
func withSeededPieces(t *testing.T) (disk refusingDisk, values [][]byte) {
	disk.MemFS = vfs.NewCrashableMem()
	db, random := testkit.Must(disk.open()), rand.NewChaCha8([32]byte{65})
	for number, size := range []int{kv.PieceBytes, 2000, kv.PieceBytes, 20_000} {
		values = append(values, make([]byte, size))
		testkit.Must(random.Read(values[number]))
		testkit.Must(0, put(t, db, string(keyOfPiece(number)), values[number]))
	}
	testkit.Must(0, errors.Join(db.Reclaim(t.Context()), db.Close()))
	return disk, values
}

// Each read of a store's life fails in turn: once, which no caller may notice, or until it is given up, which may decide nothing.
func TestARefusedReadAnywhereLosesAndKeepsNothing(t *testing.T) {
	start, values := withSeededPieces(t)
	for name, failures := range map[string]int64{"once": 1, "at every try": reread.Tries} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for first := int64(0); ; first++ {
				var reads atomic.Int64
				disk := refusingDisk{start.CrashClone(vfs.CrashCloneCfg{}), func(string) bool {
					past := reads.Add(1) - 1 - first
					return past >= 0 && past < failures
				}}
				succeeded := func(err error) bool {
					if err != nil && (failures == 1 || kv.IsLasting(err) || errors.Is(err, ErrIncomplete)) {
						t.Errorf("read %d: %v", first, err)
					}
					return err == nil
				}
				deleted := readAndDelete(t, disk, values, succeeded)
				disk.refuses = nil
				db := testkit.Must(disk.open())
				for number, value := range values {
					if got := testkit.Must(db.Get(t.Context(), keyOfPiece(number)))[0]; !deleted[number] && !bytes.Equal(got, value) {
						t.Errorf("read %d: piece %d is lost", first, number)
					}
				}
				testkit.Must(0, errors.Join(db.Reclaim(t.Context()), db.Close()))
				for number := range deleted {
					if deleted[number] && disk.holds(values[number]) {
						t.Errorf("read %d: deleted piece %d is still on the disk", first, number)
					}
				}
				if reads.Load() <= first {
					t.Logf("%d reads", first)
					return
				}
			}
		})
	}
}

func readAndDelete(t *testing.T, disk refusingDisk, values [][]byte, succeeded func(error) bool) map[int]bool {
	db, err := disk.open()
	if !succeeded(err) {
		return nil
	}
	deleted := map[int]bool{}
	for _, number := range []int{0, 1} { // before anything has cached their rows
		deleted[number] = succeeded(put(t, db, string(keyOfPiece(number)), nil))
	}
	if got, err := db.Get(t.Context(), keyOfPiece(2)); succeeded(err) && !bytes.Equal(got[0], values[2]) {
		t.Error("a piece is wrong")
	}
	_, err = db.Scan(t.Context(), []byte{kv.PieceTable}, []byte{kv.PieceTable + 1}, len(values))
	succeeded(err)
	erased := succeeded(db.Reclaim(t.Context()))
	succeeded(db.Close())
	for number := range deleted {
		if erased && deleted[number] && disk.holds(values[number]) {
			t.Errorf("reclaiming has succeeded, and left piece %d", number)
		}
	}
	return deleted
}

func TestAPieceDeletedDuringRefusalsIsErasedAfterThem(t *testing.T) {
	for _, restart := range []bool{false, true} {
		var refusing atomic.Bool
		disk, values := withSeededPieces(t)
		disk.refuses = func(name string) bool { return isTable(name) && refusing.Load() }
		db := testkit.Must(disk.open())
		testkit.Must(0, errors.Join(db.Reclaim(t.Context()), db.(*database).reopen())) // which empties the cache
		refusing.Store(true)
		if _, err := db.Get(t.Context(), keyOfPiece(3)); !errors.Is(err, kv.ErrReadFailed) {
			t.Errorf("a refused read gave %v", err)
		}
		deletePiece(t, db, 3)
		if refusing.Store(false); restart {
			testkit.Must(0, db.Close())
			db = testkit.Must(disk.open())
		}
		testkit.Must(0, db.Reclaim(t.Context()))
		wantPieces(t, db, append(values[:3:3], nil))
		if testkit.Must(0, db.Close()); disk.holds(values[3]) {
			t.Errorf("it stays, with restart = %v", restart)
		}
	}
}

func TestCompactionGoesOnOnceARefusedReadSucceeds(t *testing.T) {
	var refusing atomic.Bool
	db := testkit.Must(refusingDisk{vfs.NewMem(), func(name string) bool { return isTable(name) && refusing.Load() }}.open())
	defer db.Close()
	d := db.(*database)
	refusing.Store(true)
	for range 4 {
		testkit.Must(0, errors.Join(put(t, db, "m", []byte{1}), flushNow(db)))
	}
	testkit.Eventually(t, "a jam", d.jam.avoided.Load)
	refusing.Store(false)
	testkit.Eventually(t, "a compaction that nobody asked for", func() (done bool) {
		testkit.Must(0, d.use(func(db *pebble.DB) error { done = sublevels(db) <= 1; return nil }))
		return done
	})
}

// Pebble has its main lock while it reports a failure, so the pause must come with the next try.
func TestAFailedFlushPausesOutsidePebblesLock(t *testing.T) {
	var tries atomic.Int64
	paused := make(chan bool, 1)
	db := openTroubled(func(op, name string, _ int64) error {
		if op == "create" && isTable(name) && tries.Add(1) == 1 {
			return syscall.ENOSPC
		}
		return nil
	})
	defer db.Close()
	d := db.(*database)
	report := d.options.EventListener.BackgroundError
	d.options.EventListener.BackgroundError = func(err error) {
		report(err)
		paused <- !d.disk.failed.Load()
	}
	testkit.Must(0, errors.Join(d.reopen(), put(t, db, "m", []byte{1}), flushNow(db)))
	if <-paused || d.disk.failed.Load() {
		t.Error("the second try did not take the pause")
	}
}

func TestTheBallastHoldsSpaceWhereNoneCanBeAllocated(t *testing.T) {
	files := cannotAllocate{roomyDisk{vfs.NewMem()}}
	db := testkit.Must(Open(files, "", 10<<20, slog.New(slog.DiscardHandler)))
	defer db.Close()
	testkit.Must(0, put(t, db, "m", []byte{1}))
	var held int64
	for _, name := range testkit.Must(files.List("")) {
		if strings.HasPrefix(name, ballastPrefix) {
			held += testkit.Must(files.Stat(name)).Size()
		}
	}
	if held != ballastParts*ballastBytes {
		t.Errorf("it holds %d bytes", held)
	}
}

type cannotAllocate struct{ vfs.FS }

func (d cannotAllocate) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return unallocated{file}, err
}

type unallocated struct{ vfs.File }

func (unallocated) Preallocate(_, _ int64) error { return errors.ErrUnsupported }
