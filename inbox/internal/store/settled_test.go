package store

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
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

func (f *failingOver) Scan(ctx context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	if doomed := f.doomed.Load(); doomed != nil && from[0] == tableLog {
		f.doomed.Store(nil)
		f.interrupted.Store(true)
		return doomed.Scan(ctx, from, to, limit)
	}
	return f.memory.Scan(ctx, from, to, limit)
}

func (f *failingOver) Update(ctx context.Context, turn kv.Turn, expect [][]byte, change func(kv.Tx) (kv.Changes, error)) error {
	return f.memory.Update(ctx, turn, expect, func(tx kv.Tx) (kv.Changes, error) {
		tx.Interrupted = f.interrupted.Swap(false)
		return change(tx)
	})
}

func TestADeletionThatAFailoverUndoesIsNotReported(t *testing.T) {
	db := &failingOver{memory: newMemory()}
	p := start(t, db, roomy)
	p.attach(newSource(1), randomID(), []byte("secret"))
	head := p.status().Head
	db.doomed.Store(newMemory())
	if _, err := p.Attachment(t.Context(), head); err != nil {
		t.Errorf("a file that is still there gave %v", err)
	}
	db.doomed.Store(newMemory())
	testkit.Must(0, p.Trim(t.Context(), head))
	if rows, _ := db.size(tableLog); rows != 0 {
		t.Error("a trim was confirmed, and its entry is there")
	}
}

func TestTheHeadIsNeverOneThatAFailoverTakes(t *testing.T) {
	first, second := newMemory(), &failingOver{memory: newMemory()}
	p := startOn(t, []kv.DB{first, second}, roomy)
	p.send(sourceIn(1, 0), []byte("confirmed"))
	doomed := &memory{rows: second.copy()}
	startOn(t, []kv.DB{&memory{rows: first.copy()}, doomed}, roomy).send(sourceIn(1, 1), []byte("unconfirmed"))
	second.doomed.Store(doomed)
	if _, err := p.Read(t.Context(), p.status().Head, 1); err != nil {
		t.Errorf("reading on from the head gave %v", err)
	}
}

func TestADatabaseDoesNotKnowTheCursorsThatItLeaptOver(t *testing.T) {
	p := startOn(t, memories(2), roomy)
	p.send(sourceIn(0, 0), []byte("first"))
	const ahead = 1 << 26
	first := p.status().Head
	p.log.see(first + 2*ahead)
	p.send(sourceIn(0, 1), []byte("second"))
	if _, err := p.Read(t.Context(), first+ahead, 1); !errors.As(err, new(*LostError)) {
		t.Errorf("a cursor that was never issued gave %v", err)
	}
}

func TestATrimSparesAReplyThatFollowsAnotherDatabasesMessage(t *testing.T) {
	p, first := startOn(t, memories(2), roomy), sourceIn(0, 0)
	p.send(sourceIn(1, 1), []byte("earlier"))
	p.send(first, []byte("first"))
	through := p.status().Head
	p.send(sourceIn(1, 0), []byte("next"))
	testkit.Must(p.Reply(t.Context(), first.id, []byte("later"), ""))
	p.take(first)
	testkit.Must(0, p.Trim(t.Context(), through))
	if reply := testkit.Must(p.Replies(t.Context(), first.id, 0, 1))[0]; reply.Withdrawn {
		t.Error("the reply is deleted")
	}
}
