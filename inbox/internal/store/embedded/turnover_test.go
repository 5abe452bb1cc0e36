package embedded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func TestABusyStoreErasesWithoutClosing(t *testing.T) {
	t.Parallel()
	disk := newDisk(t, 1<<30)
	d := testkit.Must(disk.open()).(*database)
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
		for name, content := range folderOf(disk) {
			if bytes.Contains(content, []byte(key)) {
				t.Errorf("after round %d, %s holds what was deleted", round, name)
			}
		}
	}
	if !stayedOpen {
		t.Error("every erasing closed the database")
	}
}
