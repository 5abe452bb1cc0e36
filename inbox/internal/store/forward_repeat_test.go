package store

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/kv"
)

// readCounter counts the reads that would cost replicas a round trip, and the pieces that are read.
type readCounter struct {
	*memory
	confirmed, pieces atomic.Int64
}

func (d *readCounter) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	if !kv.IsGlancing(ctx) {
		d.confirmed.Add(1)
	}
	if len(keys) > 0 && kv.IsPieceKey(keys[0]) {
		d.pieces.Add(1)
	}
	return d.memory.Get(ctx, keys...)
}

func TestARepeatedBroadcastCostsNoRoundTripForEachRecipient(t *testing.T) {
	db, owner := &readCounter{memory: newMemory()}, newSource(1)
	p := startOn(t, []kv.DB{db}, roomy)
	p.send(owner)
	file := &FileRef{Stream: owner.id, Ref: p.postFile(Draft{Stream: owner.id}, strings.Repeat("x", 200_000))}
	var drafts []Draft
	for i := range 200 {
		drafts = append(drafts, Draft{Stream: owner.id, Key: fmt.Sprint(i), File: file})
	}
	first := p.ReplyAll(t.Context(), drafts)
	db.confirmed.Store(0)
	db.pieces.Store(0)
	for i, again := range p.ReplyAll(t.Context(), drafts) {
		if again.Err != nil || again.Ref != first[i].Ref {
			t.Fatalf("%v was repeated as %v", first[i], again)
		}
	}
	if trips, pieces := db.confirmed.Load(), db.pieces.Load(); trips > 10 || pieces > 10 {
		t.Errorf("the repeat took %d round trips, and read the file %d times", trips, pieces)
	}
}

func TestTheCopyOfAFileLastsOnlyAsLongAsItsProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCopying(t, roomy, 1<<20)
		target := c.shards[1].db.(*memory)
		killed := startOn(t, []kv.DB{c.first, target}, roomy).asLeader()
		c.asLeader()
		c.first.beforePiece.Store(new(func() error { return errors.Join(ErrClosed, killed.Close()) }))
		if got := killed.ReplyAll(t.Context(), []Draft{c.file})[0]; got.Err == nil {
			t.Fatal("the first attempt succeeded")
		}
		orphans, _ := target.size(tableSpool)
		time.Sleep(spoolLease + time.Second)
		c.pass(0)
		if rows, _ := target.size(tableSpool, tablePiece); orphans == 0 || rows > 0 {
			t.Errorf("the dead process left %d copies, and %d rows outlast their lease", orphans, rows)
		}

		var slow atomic.Bool
		c.first.beforePiece.Store(new(func() error {
			if !slow.Swap(true) {
				time.Sleep(2 * spoolLease)
				c.pass(0)
			}
			return nil
		}))
		if got := c.ReplyAll(t.Context(), []Draft{c.file})[0]; got.Err != nil {
			t.Errorf("a slow copy of a live process gave %v", got)
		}
	})
}

func TestACopyThatAnEarlierReleaseMakesHasNoLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := newMemory()
		p, _ := amongMachines(t, db)
		if err := p.do(t.Context(), 0, &openCopyCall{copied: content{Body: NewBodyID(), Size: 1 << 20}}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * spoolLease)
		if _, err := p.Sweep(t.Context()); err != nil {
			t.Fatal(err)
		} else if copies, _ := db.size(tableSpool); copies != 1 {
			t.Error("a sweep has taken a copy that its process cannot renew")
		}
	})
}
