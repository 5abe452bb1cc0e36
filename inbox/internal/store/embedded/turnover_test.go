package embedded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func TestABusyStoreErasesWithoutClosing(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	d := testkit.Must(Open(roomyDisk{disk}, "/", MaxMemory, slog.New(slog.DiscardHandler))).(*database)
	defer d.Close()
	var writes []kv.Pair
	for _, table := range []byte("abcdefghijk") {
		writes = append(writes, kv.Pair{Key: []byte{table}, Value: []byte{1}})
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	busy, stop := context.WithCancel(t.Context())
	defer stop()
	writer.Go(func() {
		for busy.Err() == nil {
			testkit.Must(0, d.Update(busy, func(kv.Tx) (kv.Changes, error) { return kv.Changes{Writes: writes}, nil }))
		}
	})
	stayedOpen := false
	for round := range 6 {
		key := fmt.Sprint("m secret ", round)
		testkit.Must(0, errors.Join(put(t, d, key, []byte(key)), d.db.Flush(), put(t, d, key, nil)))
		before := d.db
		testkit.Must(0, d.Reclaim(t.Context()))
		stayedOpen = stayedOpen || d.db == before
		// This has every file that is there, and each whose removal a power cut could undo.
		image := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		for _, name := range testkit.Must(image.List("/")) {
			if content, _ := io.ReadAll(testkit.Must(image.Open("/" + name))); bytes.Contains(content, []byte(key)) {
				t.Errorf("after round %d, %s holds what was deleted", round, name)
			}
		}
	}
	if !stayedOpen {
		t.Error("every erasing closed the database")
	}
}

// hookedDisk tells of each table that is begun.
type hookedDisk struct {
	roomyDisk
	begun func()
}

func (d hookedDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isTable(path) {
		d.begun()
	}
	return d.roomyDisk.Create(path, category)
}

func TestABusyReplicaHoldsItsWritesWhileItErases(t *testing.T) {
	t.Parallel()
	var u *Unsynced
	var applied, unheld atomic.Int64
	apply := func() {
		before := u.db.commits.Load()
		testkit.Must(0, u.Apply([]kv.Pair{{Key: fmt.Append(nil, "c", applied.Add(1)), Value: []byte{1}}}))
		unheld.Add(int64(u.db.commits.Load() - before))
	}
	var busy atomic.Bool
	disk := hookedDisk{roomyDisk{vfs.NewMem()}, func() {
		if busy.Load() {
			apply()
		}
	}}
	u = testkit.Must(OpenUnsynced(disk, "", MaxMemory, slog.New(slog.DiscardHandler)))
	defer u.Close()
	stayedOpen := false
	for range 6 {
		apply()
		before := u.db.db
		busy.Store(true)
		testkit.Must(0, u.Reclaim(t.Context()))
		busy.Store(false)
		stayedOpen = stayedOpen || u.db.db == before
	}
	if rows := testkit.Must(u.Scan(t.Context(), []byte("c"), []byte("d"), 1000)); unheld.Load() > 0 || !stayedOpen || len(rows) != int(applied.Load()) {
		t.Errorf("%d of %d writes went straight to Pebble, and %d are there; it stayed open: %v", unheld.Load(), applied.Load(), len(rows), stayedOpen)
	}
}
