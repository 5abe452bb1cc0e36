package library_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func TestALetterThatWasWrittenOfflineDoesNotLeaveForARevokedKey(t *testing.T) {
	t.Parallel()
	p, e, phone, ctx := newPost(t), newEditor(), new(radio), testkit.Context(t)
	p.client = newClient(t, phone.attach)
	p.invite(e.sign(time.Hour, alice, bob))
	setOffline := func(offline bool) { phone.noUDP.Store(offline); phone.noTCP.Store(offline) }
	waits := make(chan struct{})
	tellWaits := sync.OnceFunc(func() { close(waits) })
	p.cfg.OnHoldup = func(holdup lanternpost.Holdup) {
		if holdup.Awaits != lanternpost.AwaitsNothing && phone.noUDP.Load() {
			tellWaits()
		}
	}
	talk := p.open()
	queue(talk, "first")
	testkit.Must(0, talk.Flush(ctx))
	setOffline(true)
	p.publish(e.sign(time.Hour, bob))
	time.Sleep(time.Second) // for which the inbox's last word counts as fresh
	queue(talk, "secret")
	go func() {
		<-waits
		setOffline(false)
		p.client.NetworkChanged()
	}()
	if err := talk.Flush(ctx); !errors.Is(err, lanternpost.ErrUnreadable) {
		t.Errorf("Flush gave %v", err)
	}
	testkit.Must(0, p.sendFor(talk, "", "later"))
	p.expectTips(alice, "first")
}

func TestNothingLeavesUnderAnOverdueMastheadUntilItsSenderAgrees(t *testing.T) {
	t.Parallel()
	p, e, ctx := newPost(t), newEditor(), testkit.Context(t)
	p.invite(e.sign(-time.Hour, alice))
	talk := p.open()
	testkit.Must(0, talk.AcceptOverdue()) // of which nothing is known yet
	expectHeld := func(talk *lanternpost.Conversation, arrived int) {
		t.Helper()
		queue(talk, "queued")
		for _, err := range []error{talk.Flush(ctx), talk.Send(ctx, p.onDisk("", 1), nil), p.sendFor(talk, "", "sent")} {
			if !errors.Is(err, lanternpost.ErrOverdue) || len(p.held()) != arrived {
				t.Fatalf("%v, and the inbox has %d parts", err, len(p.held()))
			}
		}
	}
	expectHeld(talk, 0)
	testkit.Must(0, errors.Join(talk.AcceptOverdue(), talk.Flush(ctx)))
	expectHeld(p.open(), 1)
	p.publish(e.sign(time.Hour, alice))
	testkit.Must(0, p.open().Flush(ctx))
	p.expectTips(alice, "queued", "queued")
}
