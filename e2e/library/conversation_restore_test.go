package library_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"lanternpost"
	"lanternpost/internal/conversation"
	"lanternpost/internal/testkit"
)

// restorer returns what takes the inbox back to this moment, once.
func (p *post) restorer() func() {
	backup := p.t.TempDir()
	p.copyTo(backup)
	p.cfg.OnLoss = func(*lanternpost.Loss) error { return nil }
	return sync.OnceFunc(func() { p.restoreFrom(backup) })
}

func meetLoss(ctx context.Context, talk *lanternpost.Conversation) error {
	return talk.Receive(ctx, lanternpost.ReceiveOptions{Has: lanternpost.CannotTell}, nil)
}

func TestSendSucceedsOnlyWithAllOfItsLetter(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		receipts  int // before the restore
		byAnother bool
	}{{1, false}, {1, true}, {3, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			p, ctx, receipts := newPost(t), testkit.Context(t), 0
			restore := p.restorer()
			other := p.open()
			p.cfg.OnSaved = func(lanternpost.Saved) error {
				if receipts++; receipts != c.receipts {
					return nil
				} else if restore(); c.byAnother {
					return meetLoss(ctx, other)
				}
				return nil
			}
			if err := p.open().Send(ctx, p.onDisk("tip", 1, 2), nil); err != nil || strings.Join(p.names(), " ") != "tip 1 2" {
				t.Errorf("%v, and the inbox has %q", err, p.names())
			}
		})
	}
}

func TestALetterThatIsLostDuringLastIsToldAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"tip", ""} {
		p, ctx := newPost(t), testkit.Context(t)
		restore, tip, told := p.restorer(), p.onDisk(text, 1), false
		p.cfg.OnLoss = func(loss *lanternpost.Loss) error { told = !loss.Harmless(); return nil }
		if err := p.open().Send(ctx, tip, func() error { restore(); return meetLoss(ctx, p.open()) }); err != nil || !told {
			t.Errorf("Send gave %v, and the loss was told: %v", err, told)
		}
		if err := p.open().Send(ctx, tip, nil); err != nil || strings.Join(p.names(), "") != text+"1" {
			t.Errorf("%v, and the inbox has %q", err, p.names())
		}
	}
}

func TestALossLeavesOutWhatTheOutboxSendsAgain(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	restore, told := p.restorer(), ""
	testkit.Must(0, p.open().Send(testkit.Context(t), letter("", "sent"), nil))
	p.crashAtReceipt("queued")
	restore()
	p.cfg.OnLoss = func(loss *lanternpost.Loss) error {
		told = fmt.Sprint(loss.Messages)
		return nil
	}
	if p.flushAndExpect(p.open(), "queued"); told != "[[1 1]]" {
		t.Errorf("it was told %s", told)
	}
	if gone := testkit.Must(testkit.Must(conversation.Open(p.cfg.Path, nil)).Gone()); fmt.Sprint(gone.Messages) != "[[1 1]]" {
		t.Errorf("another program learns of %v", &gone)
	}
}

func TestALossDoesNotNameAgainWhatWasToldBefore(t *testing.T) {
	t.Parallel()
	p, ctx := newPost(t), testkit.Context(t)
	send := func(text string) { testkit.Must(0, p.open().Send(ctx, letter("", text), nil)) }
	toStart := p.restorer()
	send("one")
	toOne := p.restorer()
	send("two")
	toOne()
	send("three")
	toStart()
	p.cfg.OnLoss = tellUser
	loss, told := errors.AsType[*lanternpost.Loss](meetLoss(ctx, p.open()))
	if !told || !strings.Contains(loss.Error(), "messages 1, 3") {
		t.Errorf("it was told: %v", loss)
	}
}
