package store

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"testing"

	"lanternpost/inbox/internal/store/machine/machinetest"
	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// errandOf starts an errand, and returns what waits for its end.
func errandOf(ctx context.Context, store *Store, batch Batch) func() (Outcome, error) {
	var outcome Outcome
	ended := make(chan error, 1)
	store.AppendThen(ctx, batch, func(_ *Batch, got Outcome, err error) {
		outcome = got
		ended <- err
	})
	return func() (Outcome, error) {
		err := <-ended
		return outcome, err
	}
}

// holdNextCommit returns a channel that is closed once a commit waits, and what lets that go on.
func holdNextCommit(db *memory) (waits chan struct{}, release func()) {
	waits, released := make(chan struct{}), make(chan struct{})
	db.beforeCommit.Store(new(func(kv.Changes) {
		db.beforeCommit.Store(nil)
		close(waits)
		<-released
	}))
	return waits, sync.OnceFunc(func() { close(released) })
}

func TestAnErrandsRepeatIsSavedOnce(t *testing.T) {
	t.Parallel()
	p, s := start(t, newMemory(), roomy), newSource(1)
	batch := s.batch([]byte("one"), []byte("two"))
	for range 2 {
		if outcome, err := errandOf(t.Context(), p.Store, batch)(); err != nil || outcome.Refusal != 0 || outcome.Saved.Number != 2 || len(p.entries()) != 2 {
			t.Fatalf("got %+v and %v, with %d messages", outcome, err, len(p.entries()))
		}
	}
}

func TestErrandsEndWithTheirStoreAndAreSkippedOnceTheirSourceHasLeft(t *testing.T) {
	t.Parallel()
	db := newMemory()
	p := start(t, db, roomy)
	waits, release := holdNextCommit(db)
	first := errandOf(t.Context(), p.Store, newSource(1).batch([]byte("first")))
	<-waits
	ctx, leave := context.WithCancel(t.Context())
	left := errandOf(ctx, p.Store, newSource(2).batch([]byte("left")))
	leave()
	release()
	if _, err := left(); !errors.Is(err, context.Canceled) || testkit.Must(first()).Saved.Number != 1 || len(p.entries()) != 1 {
		t.Errorf("got %v, with %d messages", err, len(p.entries()))
	}
	testkit.Must(0, p.Close())
	if _, err := errandOf(t.Context(), p.Store, newSource(3).batch([]byte("late")))(); !errors.Is(err, ErrClosed) {
		t.Errorf("after the close, got %v", err)
	}
}

// everLeading is a replica that never notices that another leads.
type everLeading struct{ db kv.DB }

func (everLeading) Lead(ctx context.Context) (uint64, <-chan struct{}, error) {
	return 1, nil, ctx.Err()
}
func (g everLeading) DB() kv.DB                                       { return g.db }
func (everLeading) HoldIfOld(context.Context, func(bool) error) error { return nil }

func TestErrandsLeaveAHungLeaderAndAreNotRefusedWhatItMayHaveSaved(t *testing.T) {
	t.Parallel()
	hung, next := newMemory(), newMemory()
	own := route.Replicas{
		Groups: []route.Group{everLeading{hung}}, Held: func() int { return 1 }, Router: route.New(0, 1),
		Send: func(int, route.Class, []byte) {}, Close: func() error { return nil },
	}
	options := Options{Limits: roomy, Logger: slog.New(slog.DiscardHandler), Clocks: SystemClocks()}
	p := process{t: t, Store: openOn(t, []machinetest.Machine{{Replicas: own}}, func(int) Options { return options })[0]}
	banned, other := newSource(1), newSource(2)
	p.send(banned, []byte("earlier"))
	next.rows = hung.copy()
	waits, release := holdNextCommit(hung)
	defer release()
	inDoubt := errandOf(t.Context(), p.Store, banned.batch([]byte("in doubt")))
	<-waits
	queued := errandOf(t.Context(), p.Store, other.batch([]byte("queued")))

	successor := startShard(next, p.Options, ordinal{Count: 1}, &p.common)
	defer successor.Close()
	testkit.Must(0, successor.open(t.Context()))
	testkit.Must(0, successor.ban(t.Context(), p.replicas.tickets[0].issue(), banned.id, true, nil))
	successor.running.Go(func() { own.Router.Serve(successor.ctx, 0, 2, successor) })
	if outcome, err := inDoubt(); !errors.Is(err, kv.ErrUnavailable) {
		t.Errorf("a message in doubt got %q and %v", outcome.Refusal, err)
	}
	if outcome, err := queued(); err != nil || outcome.Saved.Number != 1 || !slices.ContainsFunc(p.entries(), func(e Entry) bool { return e.Stream == other.id }) {
		t.Errorf("a queued message got %+v and %v", outcome, err)
	}
}

func TestFreshRepliesAreWhatTheCommitsLastReadWouldFind(t *testing.T) {
	t.Parallel()
	db, s := newMemory(), newSource(1)
	var pages [][]Reply
	options := Options{Limits: roomy, Logger: slog.New(slog.DiscardHandler), Clocks: SystemClocks(), OnFreshReply: func(id message.StreamID, commit *Fresh) {
		replies, _, _ := commit.Pending(id, "", uint64(len(slices.Concat(pages...))), 9)
		if _, _, ok := commit.Pending(id, message.SetOf(message.Mark{}.Next()), 0, 9); ok {
			t.Error("replies for a source whose mark the store lacks")
		} else if _, _, ok := commit.Pending(id, "", 0, 9); ok != (len(pages) == 0) {
			t.Errorf("with %d commits of replies before it, a read from the start has %v", len(pages), ok)
		}
		pages = append(pages, replies)
	}}
	p := process{t: t, Store: testkit.Must(Open(t.Context(), []kv.DB{db}, options))}
	defer p.Close()
	p.send(s, []byte("tip"))
	testkit.Must(p.reply(s, []byte("first"), ""))
	leader := p.shardOf(s.id)
	testkit.Must(0, leader.update(t.Context(), s.id, operation{}, func(t *txn, stream *stream) error {
		testkit.Must(t.addDraft(stream, Draft{Body: []byte("second")}, nil))
		testkit.Must(t.addDraft(stream, Draft{Body: []byte("third")}, nil))
		return nil
	}))
	stored, _, err := p.Pending(t.Context(), s.id, "", 0, 0, 9)
	if len(pages) != 2 || len(stored) != 3 || !reflect.DeepEqual(slices.Concat(pages...), stored) {
		t.Errorf("got %+v, where the store has %+v and %v", pages, stored, err)
	}
	testkit.Must(0, leader.update(t.Context(), s.id, operation{}, func(t *txn, stream *stream) error {
		_, err := t.addDraft(stream, Draft{Body: []byte("fourth")}, nil)
		stream.Banned, pages = true, [][]Reply{stored}
		return err
	}))
	if len(pages) != 2 || pages[1] != nil {
		t.Errorf("a stream that the same commit bans got %+v", pages)
	}
}
