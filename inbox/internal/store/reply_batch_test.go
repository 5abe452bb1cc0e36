package store

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// watched is a database that asks a hook before it reads a piece outside a transaction.
type watched struct {
	*memory
	beforePiece atomic.Pointer[func() error]
}

func (w *watched) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	if hook := w.beforePiece.Load(); hook != nil && len(keys) == 1 && keys[0][0] == tablePiece {
		if err := (*hook)(); err != nil {
			return nil, err
		}
	}
	return w.memory.Get(ctx, keys...)
}

// numbered is a Result without its ID.
type numbered struct {
	Number uint64
	Err    error
}

func numbersOf(results []Result) (numbers []numbered) {
	for _, result := range results {
		numbers = append(numbers, numbered{result.Ref.Number, result.Err})
	}
	return numbers
}

// copying is a store with a file in its first database, and a recipient in its second.
type copying struct {
	process
	first     *watched
	recipient *source
	file      Draft
}

func startCopying(t *testing.T, limits Limits, size int) copying {
	first, owner := &watched{memory: newMemory()}, sourceIn(0, 1)
	c := copying{process: startOn(t, []kv.DB{first, newMemory()}, limits), first: first, recipient: sourceIn(1, 2)}
	c.send(owner)
	c.send(c.recipient)
	file := c.postFile(Draft{Stream: owner.id}, strings.Repeat("x", size))
	c.file = Draft{Stream: c.recipient.id, Key: "file", File: &FileRef{Stream: owner.id, Ref: file}}
	return c
}

func TestNoReplyOvertakesOneThatWillBeRetried(t *testing.T) {
	c, other := startCopying(t, roomy, 100), sourceIn(1, 3)
	c.send(other)
	drafts := []Draft{c.file, {Stream: c.recipient.id, Key: "text"}, {Stream: other.id, Key: "text"}}
	c.first.beforePiece.Store(new(func() error { return kv.ErrUnavailable }))
	if got := c.ReplyAll(t.Context(), drafts); !errors.Is(got[0].Err, kv.ErrUnavailable) || !errors.Is(got[1].Err, kv.ErrUnavailable) || got[2].Err != nil {
		t.Errorf("while the copy fails, got %v", got)
	}
	c.first.beforePiece.Store(nil)
	if got := c.ReplyAll(t.Context(), drafts); !slices.Equal(numbersOf(got), []numbered{{Number: 1}, {Number: 2}, {Number: 1}}) {
		t.Errorf("the retry gave %v", got)
	}
}

func TestNoReplyOvertakesOneThatHadNoRoom(t *testing.T) {
	limits := roomy
	limits.Quota = 3 * groupBytes
	p, s := start(t, newMemory(), limits), newSource(1)
	p.send(s)
	large := make([]byte, 2*groupBytes)
	got := p.ReplyAll(t.Context(), []Draft{
		{Stream: s.id, Key: "a", Body: large}, {Stream: s.id, Key: "a"}, {Stream: s.id, Key: "b"},
		{Stream: s.id, Body: large}, {Stream: s.id, Key: "c"}, {Stream: s.id, Key: "b"},
	})
	for i, want := range []numbered{{1, nil}, {0, ErrConflict}, {2, nil}, {0, message.ErrQuota}, {0, message.ErrQuota}, {2, nil}} {
		if got[i].Ref.Number != want.Number || !errors.Is(got[i].Err, want.Err) {
			t.Errorf("item %d gave %v", i, got[i])
		}
	}
}

func TestARepeatNeedsNoCopy(t *testing.T) {
	limits := roomy
	limits.Capacity = 4 << 20
	c := startCopying(t, limits, 1<<20)
	for range 2 {
		if got := c.ReplyAll(t.Context(), []Draft{c.file})[0]; got.Ref.Number != 1 {
			t.Fatalf("got %v", got)
		}
		c.first.beforePiece.Store(new(func() error { return kv.ErrUnavailable }))
	}
}

func TestACopyThatWasSweptIsNotCalledDeleted(t *testing.T) {
	c, owner := startCopying(t, roomy, 100), sourceIn(0, 1)
	second := c.postFile(Draft{Stream: owner.id}, "second")
	drafts := []Draft{c.file, {Stream: c.recipient.id, Key: "second", File: &FileRef{Stream: owner.id, Ref: second}}, c.file}
	drafts[2].Stream = sourceIn(1, 3).id
	c.send(sourceIn(1, 3))
	reads := 0
	c.first.beforePiece.Store(new(func() error {
		if reads++; reads == 2 {
			c.pass(2 * maxSpoolPause)
		}
		return nil
	}))
	if got := c.ReplyAll(t.Context(), drafts); !slices.Equal(numbersOf(got), []numbered{{Number: 1}, {Err: message.ErrBusy}, {Err: message.ErrBusy}}) {
		t.Errorf("got %v", got)
	}
	if got := c.ReplyAll(t.Context(), drafts); !slices.Equal(numbersOf(got), []numbered{{Number: 1}, {Number: 2}, {Number: 1}}) {
		t.Errorf("the retry gave %v", got)
	}
}

func TestASharedFileLeavesItsRecipientTheLoan(t *testing.T) {
	limits := roomy
	limits.Capacity = 8 << 20
	p, owner, recipient := start(t, newMemory(), limits), newSource(1), newSource(2)
	p.send(owner)
	p.send(recipient)
	file := p.postFile(Draft{Stream: owner.id}, strings.Repeat("x", 2*earlyLoan))
	for err := error(nil); err == nil; {
		_, err = p.reply(owner, make([]byte, 10_000), "")
	}
	got := p.ReplyAll(t.Context(), []Draft{{Stream: recipient.id, File: &FileRef{Stream: owner.id, Ref: file}}, {Stream: recipient.id, Body: []byte("hi")}})
	if !slices.Equal(numbersOf(got), []numbered{{Number: 1}, {Number: 2}}) {
		t.Errorf("got %v", got)
	}
}
