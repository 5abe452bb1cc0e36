package store

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// intercepted lets a test act before the next read outside a transaction, or before the next transaction.
type intercepted struct {
	kv.DB
	beforeGet, beforeTurn atomic.Pointer[func()]
}

func (d *intercepted) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	if act := d.beforeGet.Swap(nil); act != nil {
		(*act)()
	}
	return d.DB.Get(ctx, keys...)
}

func (d *intercepted) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	if act := d.beforeTurn.Load(); act != nil {
		(*act)()
	}
	return d.DB.Update(ctx, change)
}

func TestAReplyThatIsTakenAndErasedDuringAListIsListedAsTaken(t *testing.T) {
	db, s := &intercepted{DB: newMemory()}, newSource(1)
	p := start(t, db, roomy)
	p.send(s)
	testkit.Must(p.Reply(t.Context(), Draft{Stream: s.id, Body: make([]byte, 2*InlineSize), Erase: true}))
	db.beforeGet.Store(new(func() { p.take(s) }))
	if listed := p.replyNumbered(s, 1); !listed.Taken || !listed.Withdrawn {
		t.Errorf("taken is %t, and withdrawn %t", listed.Taken, listed.Withdrawn)
	}
}

// A service that found it absent would post it again.
func TestAListShowsAReplyThatAProcessHangsInCommitting(t *testing.T) {
	findsHangingReply(t, func(p process, s *source) bool { return len(testkit.Must(p.Replies(t.Context(), s.id, 0, 1))) == 1 })
	findsHangingReply(t, func(p process, s *source) bool { return testkit.Must(p.NumberOfKey(t.Context(), s.id, "key")) == 1 })
}

func findsHangingReply(t *testing.T, finds func(process, *source) bool) {
	t.Helper()
	shared, s := newMemory(), newSource(1)
	db := &intercepted{DB: shared}
	hanging, other := start(t, shared, roomy), start(t, db, roomy)
	hanging.send(s)
	hangs, resumed := make(chan struct{}), make(chan struct{})
	shared.beforeCommit.Store(new(func(changes kv.Changes) {
		if len(changes.Writes) > 0 {
			close(hangs)
			<-resumed
		}
	}))
	var posting sync.WaitGroup
	defer posting.Wait()
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	posting.Go(func() { testkit.Must(hanging.reply(s, []byte("once"), "key")) })
	<-hangs
	db.beforeTurn.Store(&resume)
	if !finds(other, s) {
		t.Error("the reply is absent")
	}
}
