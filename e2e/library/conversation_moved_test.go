package library_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/base/config"
	"lanternpost/internal/conversation"
	"lanternpost/internal/testkit"
)

func TestAWaitingLetterFollowsAnotherCallsMove(t *testing.T) {
	t.Parallel()
	old, moved := newPost(t), newPost(t)
	moved.cfg.Path, moved.cfg.Moved = old.cfg.Path, true
	old.client = newClient(t, func(cfg *lanternpost.Config) { cfg.NoEarlyData = true }) // so that none of it is on its way
	testkit.Must(0, old.Close())
	move := sync.OnceFunc(func() { moved.open(); old.start(old.dir) })
	old.cfg.OnHoldup = func(lanternpost.Holdup) { move() }
	talk := old.open()
	old.cfg.Inbox = ""
	testkit.Must(0, talk.Send(testkit.Context(t), letter("", "secret"), nil))
	if leaked, _ := old.ReadStream(t.Context(), old.id(), inbox.Ref{}, 0); len(leaked) > 0 || strings.Join(moved.names(), " ") != "secret" {
		t.Errorf("the old key has got %d messages, and the new one %q", len(leaked), moved.names())
	}
}

func TestAWaitForRepliesFollowsAnotherCallsMove(t *testing.T) {
	t.Parallel()
	p, ctx := newPost(t), testkit.Context(t)
	talk := p.open()
	testkit.Must(0, talk.Send(ctx, letter("", "ask"), nil))
	move := func() {
		testkit.Must(0, p.Close())
		p.place = testkit.ServerAddress()
		p.start(p.dir)
		p.cfg.Inbox, p.cfg.Moved = p.Key()+"@"+p.place, true
		testkit.Must(p.Post(ctx, inbox.Outgoing{Stream: p.id(), Body: []byte("answer")}))
	}
	var got string
	err := talk.Receive(ctx, lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, Wait: true, OnWait: move}, func(reply lanternpost.Received) error { got = string(reply.Body); return nil })
	if err != nil || got != "answer" {
		t.Errorf("got %q: %v", got, err)
	}
}

func TestDroppingAKeyWaitsForAFlushToRecallItsLetter(t *testing.T) {
	t.Parallel()
	p := newSealedPost(t)
	queue(p.open(), "secret")
	defer testkit.Must(config.Lock(t.Context(), p.cfg.Path, conversation.OutboxJob))()
	began := time.Now()
	if p.dropAlice(); time.Since(began) < conversation.RecallTime {
		t.Error("the key counts as dropped, although a flush has had no time to see that")
	}
}
