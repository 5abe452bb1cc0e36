package embedded

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func put(t *testing.T, db kv.DB, key string, value []byte) error {
	return db.Update(t.Context(), func(kv.Tx) (kv.Changes, error) {
		return kv.Changes{Writes: []kv.Pair{{Key: []byte(key), Value: value}}}, nil
	})
}

func countRows(t *testing.T, db kv.DB) int {
	return len(testkit.Must(db.Scan(t.Context(), []byte("m"), []byte("n"), 1<<20)))
}

// folder is a copy of a database's files.
type folder map[string][]byte

func folderOf(d *smallDisk) folder {
	f := folder{}
	for _, name := range testkit.Must(d.List(d.dir)) {
		if content, err := os.ReadFile(filepath.Join(d.dir, name)); !errors.Is(err, fs.ErrNotExist) {
			f[name] = testkit.Must(content, err)
		}
	}
	return f
}

func (f folder) disk(t *testing.T) *smallDisk {
	d := newDisk(t, 1<<30)
	for name, content := range f {
		testkit.Must(0, os.WriteFile(filepath.Join(d.dir, name), content, 0o600))
	}
	return d
}

func (f folder) newest(kind func(string) bool) (newest string) {
	for name := range f {
		if kind(name) && fileNumber(name) > fileNumber(newest) {
			newest = name
		}
	}
	return newest
}

// with returns a copy in which one file has other content, or with nil is missing.
func (f folder) with(name string, content []byte) folder {
	changed := maps.Clone(f)
	if changed[name] = content; content == nil {
		delete(changed, name)
	}
	return changed
}

func flipped(content []byte, at int) []byte {
	content = bytes.Clone(content)
	content[at] ^= 1
	return content
}

const savedRows = 12

// savedFolders returns a database with rows in tables and in its log, as a kill and as a stop leave it.
func savedFolders(t *testing.T) (killed, stopped folder) {
	disk := newDisk(t, 1<<30)
	db := testkit.Must(disk.open())
	for row := range savedRows {
		testkit.Must(0, put(t, db, fmt.Sprintf("m%02d", row), []byte("a tip")))
		if row == 2 || row == 5 {
			testkit.Must(0, db.(*database).db.Flush())
			db.(*database).db.TestOnlyWaitForCleaning()
		}
	}
	killed = folderOf(disk)
	testkit.Must(0, db.Close())
	return killed, folderOf(disk)
}

// wantWholeOrRefused fails if a folder opens with rows missing, or is refused and yet changed.
func wantWholeOrRefused(t *testing.T, f folder, name string) {
	t.Helper()
	disk := f.disk(t)
	db, err := disk.open()
	if err == nil {
		defer db.Close()
		if rows := countRows(t, db); rows != savedRows {
			t.Fatalf("with damage in %s, the store opened with %d rows of %d", name, rows, savedRows)
		}
	} else if !strings.Contains(err.Error(), name) {
		t.Fatalf("the error does not name %s: %v", name, err)
	} else if !maps.EqualFunc(f, folderOf(disk), bytes.Equal) {
		t.Fatalf("with damage in %s, the folder was changed", name)
	}
}

func TestDamageNeverOpensSilently(t *testing.T) {
	killed, stopped := savedFolders(t)
	for how, f := range map[string]folder{"killed": killed, "stopped": stopped, "stopped by an earlier release": stopped.ofEarlierRelease(), "without its witness": stopped.with(witnessName, nil)} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			for _, name := range []string{f.newest(isLog), f.newest(isManifest)} {
				content := f[name]
				for at := len(content) - 1; at >= 0; at -= 13 {
					wantWholeOrRefused(t, f.with(name, flipped(content, at)), name)
					if f[witnessName] != nil {
						wantWholeOrRefused(t, f.with(name, content[:at]), name)
					}
				}
				if f[witnessName] != nil {
					wantWholeOrRefused(t, f.with(name, nil), name)
					wantWholeOrRefused(t, f.with(name, make([]byte, len(content))), name)
				}
			}
			unmarked := maps.Clone(f)
			maps.DeleteFunc(unmarked, func(name string, _ []byte) bool { return strings.HasPrefix(name, "marker.manifest") })
			wantWholeOrRefused(t, unmarked, "marker.manifest")
		})
	}
}

func TestTheWitnessRefusesNoWholeStore(t *testing.T) {
	killed, stopped := savedFolders(t)
	log := killed.newest(isLog)
	foreign := stopped.disk(t) // as an earlier release leaves it, which keeps no witness
	testkit.Must(0, testkit.Must(pebble.Open(foreign.dir, &pebble.Options{Logger: pebbleLogger{slog.New(slog.DiscardHandler)}})).Close())
	for how, f := range map[string]folder{
		"a torn write":       killed.with(log, append(bytes.Clone(killed[log]), killed[log][:25]...)),
		"a damaged witness":  stopped.with(witnessName, flipped(stopped[witnessName], 20)),
		"no witness":         killed.with(witnessName, nil),
		"an earlier release": folderOf(foreign),
	} {
		db, err := f.disk(t).open()
		if err != nil || countRows(t, db) != savedRows {
			t.Fatalf("after %s: %v", how, err)
		}
		testkit.Must(0, db.Close())
	}
}

// Each size ends the log at another distance from the end of its first block.
func TestALogMayEndAnywhereInABlock(t *testing.T) {
	for size := 32<<10 - 75; size < 32<<10-25; size++ {
		disk := newDisk(t, 1<<30)
		db := testkit.Must(disk.open())
		testkit.Must(0, errors.Join(put(t, db, "m", make([]byte, size)), db.Close()))
		testkit.Must(0, testkit.Must(disk.open()).Close())
	}
}

// roomyDisk has space for anything.
type roomyDisk struct{ vfs.FS }

func (roomyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}

func TestAPowerCutIsNotTakenForDamage(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	for saved, round := 0, 0; round < 30; round++ {
		db := testkit.Must(Open(roomyDisk{disk}, "", MaxMemory, slog.New(slog.DiscardHandler)))
		for row := range saved {
			if testkit.Must(db.Get(t.Context(), fmt.Append(nil, "m", row)))[0] == nil {
				t.Fatalf("row %d is lost", row)
			}
		}
		for range random.IntN(8) {
			testkit.Must(0, put(t, db, fmt.Sprint("m", saved), make([]byte, random.IntN(200<<10))))
			saved++
		}
		reclaimed := make(chan error)
		go func() { reclaimed <- db.Reclaim(t.Context()) }()
		testkit.Must(0, put(t, db, "z", []byte{1}))
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		testkit.Must(0, errors.Join(<-reclaimed, db.Close()))
	}
}

func afterPowerCut(disk *vfs.MemFS) folder {
	cut, f := disk.CrashClone(vfs.CrashCloneCfg{}), folder{}
	for _, name := range testkit.Must(cut.List("")) {
		file := testkit.Must(cut.Open(name))
		f[name] = testkit.Must(io.ReadAll(file))
		testkit.Must(0, file.Close())
	}
	return f
}

// aroundASecondCommit returns what a power cut leaves before it, and after it.
func aroundASecondCommit(t *testing.T) (before, after folder) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		db := testkit.Must(Open(roomyDisk{disk}, "", MaxMemory, slog.New(slog.DiscardHandler)))
		testkit.Must(0, put(t, db, "m1", []byte("a tip")))
		before = afterPowerCut(disk)
		testkit.Must(0, put(t, db, "m2", []byte("the last tip")))
		after = afterPowerCut(disk)
		testkit.Must(0, db.Close())
	})
	return before, after
}

func TestAWriteThatTheDiskDroppedBeforeAPowerCutIsNoticed(t *testing.T) {
	before, after := aroundASecondCommit(t)
	log := after.newest(isLog)
	wantWholeOrRefused(t, after.with(log, before[log]), log)
}

func TestACommitOutlastsTheDroppedWriteOfItsWitness(t *testing.T) {
	before, after := aroundASecondCommit(t)
	db := testkit.Must(after.with(witnessName, before[witnessName]).disk(t).open())
	defer db.Close()
	if rows := countRows(t, db); rows != 2 {
		t.Errorf("the store opened with %d of its 2 confirmed rows", rows)
	}
}

func TestDamageAfterAPowerCutIsRefused(t *testing.T) {
	disk := vfs.NewCrashableMem()
	db := testkit.Must(Open(roomyDisk{disk}, "", MaxMemory, slog.New(slog.DiscardHandler)))
	testkit.Must(0, put(t, db, "m", []byte("the last tip")))
	f := afterPowerCut(disk)
	testkit.Must(0, db.Close())
	log := f.newest(isLog)
	wantWholeOrRefused(t, f.with(log, flipped(f[log], bytes.Index(f[log], []byte("the last tip")))), log)
}

// These are the steps of "A damaged store" in docs/database.md.
func TestWhatPrecedesTheDamageCanBeOpened(t *testing.T) {
	_, stopped := savedFolders(t)
	log := stopped.newest(isLog)
	stopped = stopped.with(log, flipped(stopped[log], bytes.Index(stopped[log], []byte("m09"))))
	_, err := stopped.disk(t).open()
	whole := testkit.Must(strconv.Atoi(regexp.MustCompile(`whole only for (\d+)`).FindStringSubmatch(err.Error())[1]))
	db := testkit.Must(stopped.with(log, stopped[log][:whole]).with(witnessName, nil).disk(t).open())
	defer db.Close()
	if rows := countRows(t, db); rows != 9 {
		t.Errorf("%d rows are left", rows)
	}
}

func TestARunningStoreOutlivesADamagedManifest(t *testing.T) {
	_, stopped := savedFolders(t)
	disk := stopped.disk(t)
	db := testkit.Must(disk.open())
	defer db.Close()
	name := folderOf(disk).newest(isManifest)
	file := testkit.Must(os.OpenFile(filepath.Join(disk.dir, name), os.O_WRONLY, 0))
	testkit.Must(file.WriteAt([]byte("damage"), testkit.Must(file.Stat()).Size()-10))
	testkit.Must(0, file.Close())
	if err := db.Reclaim(t.Context()); err == nil || !strings.Contains(err.Error(), name) {
		t.Errorf("reclaiming gave %v", err)
	}
	if rows := countRows(t, db); rows != savedRows {
		t.Errorf("%d rows are left", rows)
	}
}

func FuzzDecodeLengths(f *testing.F) {
	f.Add(lengths{"000002.log": 7, "MANIFEST-000001": 9}.encode())
	f.Fuzz(func(t *testing.T, content []byte) {
		if l := decodeLengths(content); !maps.Equal(decodeLengths(l.encode()), l) {
			t.Errorf("%v does not survive encoding", l)
		}
	})
}
