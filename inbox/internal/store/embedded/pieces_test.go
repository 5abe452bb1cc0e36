package embedded

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded/slots"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func keyOfPiece(number int) []byte { return fmt.Appendf(nil, "%c%024d", kv.PieceTable, number) }

func putPieces(t *testing.T, db kv.DB, count int) (values [][]byte) {
	for number := range count {
		values = append(values, testkit.Random(kv.PieceBytes))
		testkit.Must(0, put(t, db, string(keyOfPiece(number)), values[number]))
	}
	return values
}

func deletePiece(t *testing.T, db kv.DB, number int) {
	testkit.Must(0, put(t, db, string(keyOfPiece(number)), nil))
}

// wantPieces takes nil for one that is absent.
func wantPieces(t *testing.T, db kv.DB, values [][]byte) {
	t.Helper()
	for number, value := range values {
		if got, err := db.Get(t.Context(), keyOfPiece(number)); err != nil || !bytes.Equal(got[0], value) {
			t.Fatalf("piece %d has changed: %v", number, err)
		}
	}
}

// piecesDisk hears of each write to the file of pieces.
type piecesDisk struct {
	*smallDisk
	hook func(bytes int) error
}

func (d piecesDisk) open() kv.DB {
	return testkit.Must(Open(d, d.dir, MaxMemory, slog.New(slog.DiscardHandler)))
}

func (d piecesDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.smallDisk.OpenReadWrite(path, category)
	if d.PathBase(path) == piecesName {
		file = hookedFile{file, d.hook}
	}
	return file, err
}

type hookedFile struct {
	vfs.File
	hook func(bytes int) error
}

func (f hookedFile) WriteAt(p []byte, at int64) (int, error) {
	if err := f.hook(len(p)); err != nil {
		n, _ := f.File.WriteAt(p[:len(p)/2], at)
		return n, err
	}
	return f.File.WriteAt(p, at)
}

func TestAPieceIsWrittenOnce(t *testing.T) {
	const count = 100
	disk := newDisk(t, 1<<30)
	db := piecesDisk{disk, func(bytes int) error { disk.written.Add(int64(bytes)); return nil }}.open()
	putPieces(t, db, count)
	testkit.Must(0, errors.Join(db.Reclaim(t.Context()), db.Close()))
	if written := disk.written.Load(); written > count*kv.PieceBytes*102/100 {
		t.Errorf("%d bytes were written for %d", written, count*kv.PieceBytes)
	}
}

func TestReadersGetWholePiecesWhileTheFileIsPacked(t *testing.T) {
	t.Parallel()
	const count, rounds = 8 * packStep, 4
	disk := newDisk(t, 1<<30)
	db := testkit.Must(disk.open())
	defer db.Close()
	values := putPieces(t, db, count)
	var deleting atomic.Int64
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for deleting.Load() < count {
				number := []int{min(int(deleting.Load()), count-1), rand.IntN(count)}[rand.IntN(2)]
				got, err := db.Get(t.Context(), keyOfPiece(number))
				if gone := got[0] == nil && number < int(deleting.Load()); err != nil || !gone && !bytes.Equal(got[0], values[number]) {
					t.Errorf("piece %d has changed: %v", number, err)
					return
				}
			}
		})
	}
	for round := range rounds {
		for range count / rounds {
			deletePiece(t, db, int(deleting.Add(1)-1))
			testkit.Must(0, put(t, db, string(keyOfPiece(count)), make([]byte, kv.PieceBytes)))
			deletePiece(t, db, count)
		}
		testkit.Must(0, db.Reclaim(t.Context()))
		if size, want := len(folderOf(disk)[piecesName]), (rounds-1-round)*count/rounds*kv.PieceBytes; size != want {
			t.Errorf("the file has %d bytes for %d of pieces", size, want)
		}
	}
	readers.Wait()
}

func TestADamagedPieceFailsAloneAndCanBeErased(t *testing.T) {
	disk := newDisk(t, 1<<30)
	db := testkit.Must(disk.open())
	values := putPieces(t, db, 4)
	testkit.Must(0, db.Close())
	f := folderOf(disk)
	var log bytes.Buffer
	disk = f.with(piecesName, flipped(f[piecesName], 2*kv.PieceBytes+9)).disk(t)
	db = testkit.Must(Open(disk, disk.dir, MaxMemory, slog.New(slog.NewTextHandler(&log, nil))))
	defer db.Close()
	_, err := db.Scan(t.Context(), keyOfPiece(0), keyOfPiece(9), 9)
	damage, ok := errors.AsType[*kv.DamageError](err)
	if !ok || len(damage.Before) != 2 || !strings.Contains(log.String(), piecesName) {
		t.Fatalf("a scan gave %v, and logged %q", err, &log)
	} else if rest := testkit.Must(db.Scan(t.Context(), testkit.Must(damage.Resume()), keyOfPiece(9), 9)); len(rest) != 1 {
		t.Errorf("%d pieces follow the damage", len(rest))
	}

	deletePiece(t, db, 0)
	deletePiece(t, db, 1)
	testkit.Must(0, db.Reclaim(t.Context()))
	if _, err := db.Get(t.Context(), keyOfPiece(2)); !errors.Is(err, kv.ErrDamaged) {
		t.Errorf("once it was moved, the piece gave %v", err)
	}
	deletePiece(t, db, 2)
	if testkit.Must(0, db.Reclaim(t.Context())); !bytes.Equal(folderOf(disk)[piecesName], values[3]) {
		t.Error("the file holds more than the last piece")
	}
}

func TestDamagedOwnersFreeNoSlot(t *testing.T) {
	disk := newDisk(t, 1<<30)
	db := testkit.Must(disk.open())
	values := putPieces(t, db, 4)
	testkit.Must(0, db.Reclaim(t.Context()))
	levels := testkit.Must(db.(*database).db.SSTables())
	tables := levels[len(levels)-1]
	testkit.Must(0, db.Close())
	f, owners := folderOf(disk), tables[0].FileNum.String()+".sst"
	db = testkit.Must(f.with(owners, flipped(f[owners], 9)).disk(t).open())
	defer db.Close()
	values = append(values, testkit.Random(kv.PieceBytes))
	testkit.Must(0, put(t, db, string(keyOfPiece(4)), values[4]))
	if err := db.Reclaim(t.Context()); !errors.Is(err, kv.ErrDamaged) {
		t.Errorf("reclaiming gave %v", err)
	}
	wantPieces(t, db, values)
}

// Lengthening it is the step of "A damaged store" in docs/database.md.
func TestAShortFileOfPiecesFailsOnlyWhatItHasLost(t *testing.T) {
	disk := newDisk(t, 1<<30)
	db := testkit.Must(disk.open())
	values := putPieces(t, db, 2)
	testkit.Must(0, db.Close())
	f := folderOf(disk)
	short := bytes.Clone(f[piecesName][:2*kv.PieceBytes-100])
	if _, err := f.with(piecesName, nil).disk(t).open(); err == nil || !strings.Contains(err.Error(), piecesName+" has only 0 of its 131072") {
		t.Fatalf("opening without the file gave %v", err)
	}
	replica := f.with(piecesName, short).disk(t)
	if _, err := OpenUnsynced(replica, replica.dir, MaxMemory, slog.New(slog.DiscardHandler)); !strings.Contains(fmt.Sprint(err), fmt.Sprintf("%s has only %d of its 131072", piecesName, len(short))) {
		t.Fatalf("opening a replica gave %v", err)
	}
	db = testkit.Must(f.with(piecesName, short).disk(t).open())
	defer db.Close()
	wantPieces(t, db, values[:1])
	if _, err := db.Get(t.Context(), keyOfPiece(1)); !errors.Is(err, kv.ErrDamaged) {
		t.Errorf("the last piece gave %v", err)
	}
}

func TestAnEarlierReleasesPiecesLieAmongTheNew(t *testing.T) {
	db := testkit.Must(newDisk(t, 1<<30).open())
	defer db.Close()
	values := make([][]byte, 4)
	for number := range values {
		values[number] = testkit.Random(kv.PieceBytes)
		testkit.Must(0, db.(*database).db.Set(keyOfPiece(number), values[number], pebble.Sync))
	}
	values[1], values[2] = testkit.Random(slots.Size+5), nil
	testkit.Must(0, errors.Join(put(t, db, string(keyOfPiece(1)), values[1]), put(t, db, string(keyOfPiece(2)), nil)))
	wantPieces(t, db, values)
	if pairs := testkit.Must(db.Scan(t.Context(), keyOfPiece(0), keyOfPiece(9), 9)); len(pairs) != 3 || !bytes.Equal(pairs[1].Value, values[1]) {
		t.Errorf("a scan found %d pieces", len(pairs))
	}
}

func TestAPieceThatMeetsAFullDiskIsRefusedAndErased(t *testing.T) {
	var full atomic.Bool
	disk := newDisk(t, 1<<30)
	db := piecesDisk{disk, func(int) error {
		if full.Load() {
			return syscall.ENOSPC
		}
		return nil
	}}.open()
	defer db.Close()
	values, refused := putPieces(t, db, 2), testkit.Random(kv.PieceBytes)
	full.Store(true)
	if err := put(t, db, string(keyOfPiece(1)), refused); !errors.Is(err, kv.ErrFull) {
		t.Errorf("the write gave %v", err)
	}
	full.Store(false)
	testkit.Must(0, db.Reclaim(t.Context()))
	if wantPieces(t, db, values); bytes.Contains(folderOf(disk)[piecesName], refused[:40]) {
		t.Error("part of the refused piece is still in the file")
	}
}

// A replica syncs its state, to cut its log, just as it begins to erase.
func TestASyncHidesNoDeletedPieceFromErasing(t *testing.T) {
	state := testkit.Must(OpenUnsynced(roomyDisk{vfs.NewMem()}, "", MaxMemory, slog.New(slog.DiscardHandler)))
	defer state.Close()
	for range 2000 {
		testkit.Must(0, state.write([]kv.Pair{{Key: keyOfPiece(0), Value: blobContent}, {Key: keyOfPiece(0)}}))
		var held slots.Slot
		var both sync.WaitGroup
		both.Go(func() { testkit.Must(0, state.db.erasePieces(t.Context())); held, _ = state.db.disk.pieces.Usage() })
		both.Go(func() { testkit.Must(0, state.Sync()) })
		both.Wait()
		left := make([]byte, slots.Size)
		if testkit.Must(0, state.db.disk.pieces.Read([]slots.Slot{0}, left)); held > 0 || bytes.HasPrefix(blobContent, left) {
			t.Fatal("the piece is still in the file")
		}
	}
}

func FuzzParsePieceRow(f *testing.F) {
	f.Add(pieceRow{7, []slots.Slot{1, 2}, []byte("rest")}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if row, err := parsePieceRow(b); err == nil && !bytes.Equal(row.encode(), b) {
			t.Errorf("%v does not survive encoding", row)
		}
	})
}

// An earlier release opens Pebble before it reads the store's format, and would never finish the table for such a row.
func TestNoRowOfAPieceStartsWith255(t *testing.T) {
	for _, row := range (pieceRow{slots: []slots.Slot{0}}).writes(keyOfPiece(0)) {
		if row.Key[0] == 255 {
			t.Errorf("one has the key %x", row.Key)
		}
	}
}
