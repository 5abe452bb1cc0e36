package library_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// flushOffline writes a letter to a line that has been cut, drops its reader's key, and cancels it.
func (p *post) flushOffline(cut, beforeDrop func()) *lanternpost.Conversation {
	var offline atomic.Bool
	p.cfg.OnHoldup = func(holdup lanternpost.Holdup) {
		if holdup.Awaits != lanternpost.AwaitsNothing && offline.Swap(false) {
			beforeDrop()
			p.dropAlice()
		}
	}
	talk, ctx := p.open(), testkit.Context(p.t)
	p.cfg.Invitation = nil
	queue(talk, "first")
	testkit.Must(0, talk.Flush(ctx))
	cut()
	id := queue(talk, "secret")[0]
	offline.Store(true)
	if err := talk.Flush(ctx); !errors.Is(err, lanternpost.ErrUnreadable) {
		p.t.Fatal(err)
	}
	testkit.Must(talk.Cancel(ctx, id))
	return talk
}

func TestALetterThatWasWrittenOfflineDoesNotLeaveForADroppedKey(t *testing.T) {
	t.Parallel()
	p, phone := newSealedPost(t), new(radio)
	p.client = newClient(t, phone.attach)
	setOffline := func(offline bool) { phone.noUDP.Store(offline); phone.noTCP.Store(offline) }
	talk := p.flushOffline(func() { setOffline(true) }, func() {})
	setOffline(false)
	p.client.NetworkChanged()
	testkit.Must(0, talk.Send(testkit.Context(t), letter("", "later"), nil))
	p.expectTips(alice, "first")
}
