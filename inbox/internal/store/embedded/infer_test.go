package embedded

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

// ofEarlierRelease returns a copy without the witness, or filler in its logs.
func (f folder) ofEarlierRelease() folder {
	f = f.with(witnessName, nil)
	for name, content := range f {
		if isLog(name) {
			f[name] = trimFiller(0, content)
		}
	}
	return f
}

func TestDamageIsRefusedAfterAnEarlierReleaseWasKilled(t *testing.T) {
	killed, _ := savedFolders(t)
	f := killed.ofEarlierRelease()
	log, manifest := f.newest(isLog), f.newest(isManifest)
	for name, end := range map[string]int{log: bytes.Index(f[log], []byte("m10")), manifest: bytes.Index(f[manifest], []byte("m02"))} {
		if end < 0 {
			t.Fatalf("%s lacks a row", name)
		}
		for at := 0; at < end; at += 3 {
			wantWholeOrRefused(t, f.with(name, flipped(f[name], at)), name)
		}
	}
}

func TestDamageToTheLastWriteOfAnEarlierReleaseIsRefused(t *testing.T) {
	killed, _ := savedFolders(t)
	f := killed.ofEarlierRelease()
	for _, name := range []string{f.newest(isLog), f.newest(isManifest)} {
		size := len(f[name])
		for at := size - 120; at < size; at++ {
			wantWholeOrRefused(t, f.with(name, flipped(f[name], at)), name)
		}
		for _, zeros := range []int{1, 40, size} {
			wantWholeOrRefused(t, f.with(name, append(bytes.Clone(f[name][:size-zeros]), make([]byte, zeros)...)), name)
		}
	}
	wantWholeOrRefused(t, f.with(f.newest(isLog), nil), ".log")
}

// The last step is that of "A damaged store" in docs/database.md.
func TestAStoreThatMayHaveBeenCutShortSaysSo(t *testing.T) {
	killed, stopped := savedFolders(t)
	log := killed.newest(isLog)
	for how, c := range map[string]struct {
		folder
		warns bool
	}{
		"killed":                        {killed, false},
		"stopped by an earlier release": {stopped.ofEarlierRelease(), false},
		"cut short":                     {killed.ofEarlierRelease().with(log, killed[log][:len(trimFiller(0, killed[log]))-1]), true},
		"given an empty log":            {killed.ofEarlierRelease().with(log, nil).with("000001.log", []byte{}), true},
	} {
		var said strings.Builder
		disk := c.disk(t)
		db := testkit.Must(Open(disk, disk.dir, MaxMemory, slog.New(slog.NewTextHandler(&said, nil))))
		if testkit.Must(0, db.Close()); strings.Contains(said.String(), "cut short") != c.warns {
			t.Errorf("a store that was %s logged %q", how, said.String())
		}
	}
}

// A store's first log has shorter headers than the later ones.
func TestDamageToTheFirstLogOfAnEarlierReleaseIsRefused(t *testing.T) {
	disk := newDisk(t, 1<<30)
	db := testkit.Must(disk.open())
	for row := range savedRows {
		testkit.Must(0, put(t, db, fmt.Sprint("m", row), []byte("a tip")))
	}
	f := folderOf(disk).ofEarlierRelease()
	testkit.Must(0, db.Close())
	for log, at := f.newest(isLog), 0; at < len(f[log]); at += 2 {
		wantWholeOrRefused(t, f.with(log, flipped(f[log], at)), log)
	}
}

// A kill can end a file after any byte. Each pair of rounds ends a record at another distance from the end of a block.
func TestNoStartOfAFileIsTakenForDamage(t *testing.T) {
	for round := range 2 * 30 {
		disk := newDisk(t, 1<<30)
		db := testkit.Must(disk.open())
		if round%2 == 1 {
			testkit.Must(0, errors.Join(put(t, db, "a", []byte{1}), flushNow(db)))
		}
		testkit.Must(0, errors.Join(put(t, db, "m", make([]byte, blockBytes-58+round/2)), put(t, db, "z", make([]byte, 40<<10)), put(t, db, "z", []byte{1})))
		f := folderOf(disk).ofEarlierRelease()
		testkit.Must(0, db.Close())
		for _, name := range []string{f.newest(isLog), f.newest(isManifest)} {
			for size := range len(f[name]) + 1 {
				if near := (size+30)%blockBytes < 60 || len(f[name])-size < 60; near && !isCutShort(name, 0, f[name][:size]) {
					t.Fatalf("in round %d, %d bytes of %s count as damaged", round, size, name)
				}
			}
		}
	}
}

// Each size starts the torn write at another distance from the end of a block.
func TestATornWriteOfAnEarlierReleaseIsNotRefused(t *testing.T) {
	for size := 32<<10 - 65; size < 32<<10-30; size += 2 {
		disk := newDisk(t, 1<<30)
		db := testkit.Must(disk.open())
		testkit.Must(0, errors.Join(put(t, db, "m", make([]byte, size)), put(t, db, "z", testkit.Random(80<<10))))
		f := folderOf(disk).ofEarlierRelease()
		testkit.Must(0, db.Close())
		log := f.newest(isLog)
		db = testkit.Must(f.with(log, f[log][:len(f[log])-1000]).disk(t).open())
		if countRows(t, db) != 1 {
			t.Error("the row before the torn write is lost")
		}
		testkit.Must(0, db.Close())
	}
}

func FuzzHoldsLaterRecord(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1, 0, 9}, 100))
	f.Fuzz(func(t *testing.T, rest []byte) {
		for _, name := range []string{"000001.log", "MANIFEST-000001"} {
			if holdsLaterRecord(name, 0, rest) && !holdsLaterRecord(name, 0, append(bytes.Clone(rest), 0)) {
				t.Error("a further byte hides a record")
			}
			if isCutShort(name, 0, append(bytes.Clone(rest), 0)) && !isCutShort(name, 0, rest) {
				t.Error("a further byte mends a record")
			}
		}
	})
}

// Pebble gives another error if one bit explains a wrong checksum.
func TestOneWrongBitInALongLogIsNamed(t *testing.T) {
	disk := newDisk(t, 1<<30)
	db := testkit.Must(disk.open())
	testkit.Must(0, errors.Join(put(t, db, "a", []byte{1}), flushNow(db)))
	for row := range savedRows {
		testkit.Must(0, put(t, db, fmt.Sprint("m", row), testkit.Random(8<<10)))
	}
	f := folderOf(disk)
	testkit.Must(0, db.Close())
	log := f.newest(isLog)
	for _, at := range []int{100, 9000, 40000} {
		wantWholeOrRefused(t, f.with(log, flipped(f[log], at)), log)
		wantWholeOrRefused(t, f.with(log, flipped(f[log], at)).with(witnessName, nil), log)
	}
}

func TestABlankSectorBeforeTheLastWriteIsRefused(t *testing.T) {
	disk := newDisk(t, 1<<30)
	db := testkit.Must(disk.open())
	testkit.Must(0, errors.Join(put(t, db, "m1", testkit.Random(4000)), put(t, db, "m2", []byte("a tip"))))
	f := folderOf(disk).ofEarlierRelease()
	testkit.Must(0, db.Close())
	log := f.newest(isLog)
	blanked := bytes.Clone(f[log])
	clear(blanked[512:1024])
	wantWholeOrRefused(t, f.with(log, blanked), log)
}
