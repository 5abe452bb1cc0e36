package library_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// whileHeldUp runs a Send while the inbox is down, and calls meanwhile once it waits.
func (p *post) whileHeldUp(ctx context.Context, tip lanternpost.Letter, meanwhile func()) error {
	testkit.Must(0, p.Close())
	once := sync.OnceFunc(meanwhile)
	p.cfg.OnHoldup = func(lanternpost.Holdup) { once() }
	return p.open().Send(ctx, tip, nil)
}

func TestASendOfFilesThatWaitsStopsOnceItIsForgotten(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	err := p.whileHeldUp(testkit.Context(t), p.onDisk("", 1), func() { testkit.Must(0, lanternpost.EraseConversation(p.cfg.Path)) })
	if !errors.Is(err, lanternpost.ErrConversationGone) {
		t.Error(err)
	}
}

// nextLoss returns what the next call is told.
func (p *post) nextLoss() (told lanternpost.Loss) {
	p.cfg.OnLoss = func(loss *lanternpost.Loss) error { told = *loss; return nil }
	testkit.Must(0, meetLoss(testkit.Context(p.t), p.open()))
	return told
}

func TestALossDoesNotCountAFileThatChangedBeforeItsReceipt(t *testing.T) {
	t.Parallel()
	p, ctx := newPost(t), testkit.Context(t)
	testkit.Must(0, p.open().Send(ctx, p.onDisk("", 1), nil))
	restore, tip, saved := p.restorer(), p.onDisk("", 10), uint64(0)
	grow := sync.OnceFunc(func() { testkit.Must(0, os.Truncate(tip.Files[0].Path, 11)) })
	p.cfg.OnProgress = func(now lanternpost.Progress) {
		if now.Done == now.Size {
			grow()
		}
	}
	p.cfg.OnSaved = func(file lanternpost.Saved) error { saved = file.File; return nil }
	if p.open().Send(ctx, tip, nil) == nil {
		t.Fatal("it was saved as it grew")
	}
	testkit.Must(0, p.open().Send(ctx, tip, nil))
	restore()
	if again := p.nextLoss().Files; !slices.Equal(again, lanternpost.Runs{{saved, saved}}) {
		t.Errorf("file %d had a receipt, and %v are to be sent again", saved, again)
	}
}
