package store

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// slowToReclaim is a database of one process, on a disk whose syncs are slow.
type slowToReclaim struct {
	*memory
	reclaims atomic.Int32
}

func (db *slowToReclaim) Reclaim(context.Context) error {
	db.reclaims.Add(1)
	time.Sleep(2 * time.Second)
	return nil
}

func TestOnlyALargeStoreRestsAfterASlowErasing(t *testing.T) {
	for held, want := range map[int64]int32{10 << 20: 3, 1 << 30: 1} {
		synctest.Test(t, func(t *testing.T) {
			db := &slowToReclaim{memory: newMemory()}
			p, s := start(t, db, roomy), newSource(1)
			p.onLeader(s.id, func(s *shard) error {
				return s.lane.change(t.Context(), operation{}, func(t *txn) { t.Bytes = held })
			})
			for range 3 {
				p.send(s, []byte("secret"))
				p.readAll(true)
				p.pass(8 * time.Second)
			}
			if got := db.reclaims.Load(); got != want {
				t.Errorf("with %d bytes, %d of 3 sweeps erased, want %d", held, got, want)
			}
		})
	}
}
