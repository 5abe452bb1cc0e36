package store

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// wired is a process's line to a shared database, which passes its news to a listener unless it is cut.
type wired struct {
	kv.DB
	listener *atomic.Pointer[shard]
	cut      atomic.Bool
}

func (w *wired) Update(ctx context.Context, turn kv.Turn, expect [][]byte, change func(kv.Tx) (kv.Changes, error)) error {
	var changes kv.Changes
	err := w.DB.Update(ctx, turn, expect, func(tx kv.Tx) (_ kv.Changes, err error) {
		changes, err = change(tx)
		return changes, err
	})
	if listener := w.listener.Load(); listener != nil && err == nil && !w.cut.Load() {
		for _, item := range changes.News {
			listener.heardNews(item)
		}
	}
	return err
}

// survivor listens to itself and to a process that is about to die.
type survivor struct {
	process
	dying process
	line  *wired // the dying one's
	woken chan message.StreamID
}

func newSurvivor(t *testing.T) survivor {
	db, listener := newMemory(), new(atomic.Pointer[shard])
	s := survivor{line: &wired{DB: db, listener: listener}, woken: make(chan message.StreamID, 100)}
	s.dying = start(t, s.line, roomy)
	options := Options{Limits: roomy, Clocks: SystemClocks(), Logger: slog.New(slog.DiscardHandler), OnReply: func(id message.StreamID) { s.woken <- id }}
	s.process = process{t: t, Store: testkit.Must(Open(t.Context(), []kv.DB{&wired{DB: db, listener: listener}}, options))}
	t.Cleanup(func() { s.Close() })
	listener.Store(s.shards[0])
	return s
}

func TestWhatAProcessCommitsAsItDiesWakesTheOthers(t *testing.T) {
	s, ctx := newSurvivor(t), t.Context()
	for range 10 {
		testkit.Must(0, s.dying.Announce(ctx, "alive"))
		testkit.Must(0, s.Announce(ctx, "alive"))
	}
	if len(s.woken) > 0 {
		t.Fatal("a living process set off the alarm")
	}
	grown := s.Grown(0)
	s.line.cut.Store(true)
	s.dying.send(newSource(1), []byte("last"))
	for range 10 {
		testkit.Must(0, s.Announce(ctx, "alive"))
	}
	select {
	case <-grown:
	default:
		t.Error("no reader was woken")
	}
	if len(s.woken) != 1 || <-s.woken != (message.StreamID{}) {
		t.Error("the sources were not all woken once")
	}
}

// wakesReaders has the dying process commit without news, and reports whether the survivor makes up for that.
func (s survivor) wakesReaders() bool {
	grown := s.Grown(0)
	s.line.cut.Store(true)
	s.dying.send(newSource(1), []byte("last"))
	for range 10 {
		testkit.Must(0, s.Announce(s.t.Context(), "alive"))
	}
	select {
	case <-grown:
		return true
	default:
		return false
	}
}

func TestAProcessThatHasJustBegunToListenMakesUpForAnyThatDies(t *testing.T) {
	s := newSurvivor(t)
	s.shards[0].heardNews(nil) // as a database's Listen begins
	<-s.woken
	if !s.wakesReaders() || len(s.woken) != 1 {
		t.Error("readers and sources were not all woken once")
	}
}

func TestAProcessThatDiesBeforeItsFirstAnnouncementIsMissed(t *testing.T) {
	s := newSurvivor(t)
	s.dying = start(t, s.line, roomy)
	if !s.wakesReaders() || len(s.woken) != 1 {
		t.Error("readers and sources were not all woken once")
	}
}

func TestARepeatedReplyWakesItsSource(t *testing.T) {
	s, from := newSurvivor(t), newSource(1)
	s.line.cut.Store(true)
	s.dying.send(from, []byte("question"))
	for _, p := range []process{s.dying, s.process} {
		testkit.Must(p.Reply(t.Context(), Draft{Stream: from.id, Body: []byte("answer"), Key: "key"}))
	}
	testkit.Eventually(t, "the source to be woken", func() bool { return len(s.woken) > 0 && <-s.woken == from.id })
}
