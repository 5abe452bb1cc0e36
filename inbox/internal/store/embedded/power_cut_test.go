package embedded

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"lanternpost/internal/lab/testkit"
)

func blanked(content []byte, from, to int) []byte {
	content = bytes.Clone(content)
	clear(content[from:min(to, len(content))])
	return content
}

func wantOpenedAndTold(t *testing.T, f folder, name string, rows int) {
	t.Helper()
	var said strings.Builder
	disk := f.with(witnessName, nil).disk(t)
	db, err := Open(disk, disk.dir, MaxMemory, slog.New(slog.NewTextHandler(&said, nil)))
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if got := countRows(t, db); got != rows || !strings.Contains(said.String(), "level=ERROR") || !strings.Contains(said.String(), name) {
		t.Fatalf("it opened with %d rows of %d, and logged %q", got, rows, said.String())
	}
}

// The file system has made room for a write, of which some sectors never reached the disk.
func TestAPowerCutUnderAnEarlierReleaseOpensWholeAndIsTold(t *testing.T) {
	for _, firstInItsLog := range []bool{false, true} {
		disk := newDisk(t, 1<<30)
		db := testkit.Must(disk.open())
		if testkit.Must(0, put(t, db, "m1", []byte("a tip"))); firstInItsLog {
			testkit.Must(0, flushNow(db))
			db.(*database).db.TestOnlyWaitForCleaning()
		}
		log := folderOf(disk).newest(isLog)
		synced := len(folderOf(disk)[log])
		testkit.Must(0, put(t, db, "m2", bytes.Repeat([]byte("never acknowledged"), 4000)))
		f := folderOf(disk)
		testkit.Must(0, db.Close())
		size := len(f[log])
		for _, gap := range [][2]int{{synced, size}, {synced, 4096}, {512, size}, {4096, 8192}, {blockBytes, size}, {blockBytes, 2 * blockBytes}, {size &^ 511, size}} {
			wantOpenedAndTold(t, f.with(log, blanked(f[log], gap[0], gap[1])), log, 1)
		}
	}
}

func TestABlankEditOpensOnlyIfNothingWasRemovedOnItsWord(t *testing.T) {
	for flushes := range 3 {
		disk := newDisk(t, 1<<30)
		db := testkit.Must(disk.open())
		var before, after folder
		for row := range flushes + 1 {
			testkit.Must(0, put(t, db, fmt.Sprint("m", row), []byte("a tip")))
			before = folderOf(disk)
			testkit.Must(0, flushNow(db))
			db.(*database).db.TestOnlyWaitForCleaning()
			after = folderOf(disk)
		}
		testkit.Must(0, db.Close())
		manifest, log := after.newest(isManifest), before.newest(isLog)
		after = after.with(witnessName, nil).with(manifest, blanked(after[manifest], len(before[manifest]), len(after[manifest])))
		wantWholeOrRefused(t, after, manifest)
		wantOpenedAndTold(t, after.with(log, before[log]), manifest, flushes+1)
	}
}

func TestABlankSectorBeforeTheLastWriteIsRefused(t *testing.T) {
	disk := newDisk(t, 1<<30)
	db := testkit.Must(disk.open())
	testkit.Must(0, errors.Join(put(t, db, "m1", testkit.Random(4000)), put(t, db, "m2", []byte("a tip"))))
	f := folderOf(disk).with(witnessName, nil)
	testkit.Must(0, db.Close())
	log := f.newest(isLog)
	wantWholeOrRefused(t, f.with(log, blanked(f[log], 512, 1024)), log)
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
