package store

import (
	"context"
	"sync/atomic"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// failingOver shows reads outside a transaction a commit that never becomes durable.
type failingOver struct {
	*memory
	doomed      atomic.Pointer[memory]
	interrupted atomic.Bool
}

func (f *failingOver) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	if doomed := f.doomed.Swap(nil); doomed != nil {
		f.interrupted.Store(true)
		return doomed.Get(ctx, keys...)
	}
	return f.memory.Get(ctx, keys...)
}

func (f *failingOver) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	return f.memory.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		tx.Interrupted = f.interrupted.Swap(false)
		return change(tx)
	})
}

func TestADeletionThatAFailoverUndoesIsNotReported(t *testing.T) {
	db := &failingOver{memory: newMemory()}
	p := start(t, db, roomy)
	p.attach(newSource(1), randomID(), []byte("secret"))
	ref := p.step("desk", Step{})[0].Ref()
	db.doomed.Store(newMemory())
	if _, err := p.Attachment(t.Context(), ref); err != nil {
		t.Errorf("a file that is still there gave %v", err)
	}
	db.doomed.Store(newMemory())
	p.step("desk", Step{Ack: []Ref{ref}, Delete: true})
	if rows, _ := db.size(tableLog); rows != 0 {
		t.Error("a deletion was confirmed, and its entry is there")
	}
}

func TestASkipThatARestoreInterruptsPassesNoLaterMessage(t *testing.T) {
	db := newMemory()
	p := start(t, db, roomy)
	backup := db.copy()
	p.say(newSource(1), "a b c")
	var visits atomic.Int64
	db.beforeCommit.Store(new(func(kv.Changes) {
		if visits.Add(1) == 1 {
			db.restore(backup)
		}
	}))
	testkit.Must(0, p.Skip(t.Context(), "desk"))
	p.say(newSource(2), "later")
	wantTexts(t, "after the skip", p.step("desk", Step{}), "later")
}
