package store

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// discarding takes its time over each commit, and keeps no message, so that a test can write without end.
type discarding struct{ *memory }

func (d discarding) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	time.Sleep(50 * time.Millisecond)
	return d.memory.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		changes, err := change(tx)
		var kept []kv.Pair
		for _, write := range changes.Writes {
			if write.Key[0] != tableLog {
				kept = append(kept, write)
			}
		}
		return kv.Changes{Writes: kept}, err
	})
}

func TestTheBackupOfABusyShardEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := discarding{newMemory()}
		for i := range 10 * pageRows {
			db.rows[string(in(tableOldTrims).number(uint64(i)))] = []byte{1}
		}
		p := startInBubble(t, db)
		busy, rest := context.WithCancel(t.Context())
		var sources sync.WaitGroup
		defer sources.Wait()
		defer rest()
		for i := range 4 {
			sources.Go(func() {
				for s := newSource(i); busy.Err() == nil; {
					p.send(s, repeated(90, string(make([]byte, bulkSize)))...)
				}
			})
		}
		for number := range uint64(200) {
			page, err := p.Backup(t.Context(), 0, 1, number)
			if errors.Is(err, ErrNotFound) {
				break
			} else if testkit.Must(ParseBackupPage(page)).Last {
				return
			}
			time.Sleep(30 * time.Millisecond)
		}
		t.Error("it has not ended")
	})
}
