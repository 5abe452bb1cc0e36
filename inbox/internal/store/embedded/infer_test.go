package embedded

import (
	"bytes"
	"errors"
	"testing"

	"lanternpost/internal/lab/testkit"
)

func TestDamageIsRefusedAfterAnEarlierReleaseWasKilled(t *testing.T) {
	killed, _ := savedFolders(t)
	f := killed.with(witnessName, nil)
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

// Each size starts the torn write at another distance from the end of a block.
func TestATornWriteOfAnEarlierReleaseIsNotRefused(t *testing.T) {
	for size := 32<<10 - 65; size < 32<<10-30; size += 2 {
		disk := newDisk(t, 1<<30)
		db := testkit.Must(disk.open())
		testkit.Must(0, errors.Join(put(t, db, "m", make([]byte, size)), put(t, db, "z", testkit.Random(80<<10))))
		f := folderOf(disk).with(witnessName, nil)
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
			if holdsLaterRecord(name, rest) && !holdsLaterRecord(name, append(bytes.Clone(rest), 0)) {
				t.Error("a further byte hides a record")
			}
		}
	})
}
