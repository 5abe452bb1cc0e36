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
