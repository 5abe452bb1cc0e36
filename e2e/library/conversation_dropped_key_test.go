package library_test

import (
	"errors"
	"sync"
	"testing"

	"lanternpost"
	"lanternpost/internal/conversation"
	"lanternpost/internal/testkit"
)

// dropAlice takes a new invitation, as another program would.
func (p *post) dropAlice() {
	cfg := lanternpost.ConversationConfig{Path: p.cfg.Path, Invitation: invitationTo(p.cfg.Inbox, bob), NewReporters: true, OnLoss: tellUser}
	testkit.Must(0, testkit.Must(p.client.OpenConversation(cfg)).Close())
}

func TestNothingLeavesForAKeyThatIsDroppedMeanwhile(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"Send", "Flush"} {
		// deliver fails once alice is dropped, and then succeeds as the error advises.
		deliver := func(p *post, tip lanternpost.Letter, want string) {
			talk, ctx := p.open(), testkit.Context(p.t)
			p.cfg.Invitation = nil
			try := func() error {
				if way == "Send" {
					return talk.Send(ctx, tip, nil)
				}
				id := testkit.Must(talk.Queue(tip))
				return errors.Join(talk.Flush(ctx), errorOf(talk.Cancel(ctx, id)))
			}
			if err := try(); !errors.Is(err, lanternpost.ErrUnreadable) {
				p.t.Fatalf("%s gave %v", way, err)
			}
			testkit.Must(0, try())
			p.expectTips(alice)
			p.expectTips(bob, want)
		}
		t.Run(way+" of a text that waits for the inbox", func(t *testing.T) {
			t.Parallel()
			p := newSealedPost(t)
			p.client = newClient(t, func(cfg *lanternpost.Config) { cfg.NoEarlyData = true }) // so that none of it is on its way
			testkit.Must(0, p.Close())
			drop := sync.OnceFunc(func() { p.dropAlice(); p.start(p.dir) })
			p.cfg.OnHoldup = func(lanternpost.Holdup) { drop() }
			deliver(p, p.onDisk("secret"), "secret")
		})
		t.Run(way+" of a file that is on its way", func(t *testing.T) {
			t.Parallel()
			p := newSealedPost(t)
			drop := sync.OnceFunc(func() {
				testkit.Must(0, p.Close()) // so that the file cannot finish first
				p.dropAlice()
				p.start(p.dir)
			})
			p.cfg.OnProgress = func(lanternpost.Progress) { drop() }
			deliver(p, p.onDisk("", 20_000_000), "20000000 20000000")
		})
	}
}

func TestAnInvitationWithADroppedKeyIsCalledOld(t *testing.T) {
	t.Parallel()
	p := newSealedPost(t)
	p.open()
	p.dropAlice()
	if _, err := p.client.OpenConversation(p.cfg); !errors.Is(err, lanternpost.ErrOtherReporters) || !errors.Is(err, conversation.ErrFormerReporters) {
		t.Error(err)
	}
}
