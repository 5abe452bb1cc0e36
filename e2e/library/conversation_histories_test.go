package library_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// Calls are stopped at random, the conversation's folder goes back to old copies, and the inbox to any of its backups.
// Every letter has the same words. In the end each is given once more, and must be there once.
func TestEachLetterArrivesOnceInAnyHistory(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sealedAndNot(t, func(t *testing.T, p *post) { p.runHistory(rand.New(rand.NewPCG(seed, 65)), 1, 0) })
		})
	}
}

func TestEachLetterArrivesOnceWhileSeveralAreUnderWay(t *testing.T) {
	for seed := range *historySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sealedAndNot(t, func(t *testing.T, p *post) { p.runHistory(rand.New(rand.NewPCG(seed, 67)), photoSize, 3) })
		})
	}
}

// runHistory queues some other letters beside each.
func (p *post) runHistory(random *rand.Rand, fileSize, others int) {
	var letters []lanternpost.Letter
	for i := range 5 {
		letters = append(letters, p.onDisk("yes", []int{fileSize, fileSize + 1}[:i%3]...))
	}
	p.cfg.OnLoss = func(*lanternpost.Loss) error { return nil }
	testkit.Must(0, p.open().Send(testkit.Context(p.t), letter("", "yes"), nil))
	restores, copies := []func(){p.restorer()}, []string{}
	stopped := func(call func(context.Context, *lanternpost.Conversation) error) {
		ctx, stop := context.WithCancel(testkit.Context(p.t))
		defer stop()
		var mu sync.Mutex
		left, cfg := random.IntN(4+4*others), p.cfg
		step := func() {
			mu.Lock()
			defer mu.Unlock()
			if left--; left < 0 {
				stop()
			}
		}
		cfg.OnProgress, cfg.OnSaved = func(lanternpost.Progress) { step() }, func(lanternpost.Saved) error { step(); return ctx.Err() }
		talk := testkit.Must(p.client.OpenConversation(cfg))
		defer talk.Close()
		if err := call(ctx, talk); err != nil && ctx.Err() == nil {
			p.t.Fatal(err)
		}
	}
	for range 16 {
		switch tip := letters[random.IntN(len(letters))]; random.IntN(10) {
		case 0, 1, 2:
			stopped(func(ctx context.Context, talk *lanternpost.Conversation) error { return talk.Send(ctx, tip, nil) })
		case 3, 4, 5:
			id := testkit.Must(p.open().Queue(tip))
			for range others {
				testkit.Must(p.open().Queue(letters[random.IntN(len(letters))]))
			}
			if stopped(func(ctx context.Context, talk *lanternpost.Conversation) error { return talk.Flush(ctx) }); random.IntN(3) == 0 {
				testkit.Must(p.open().Cancel(p.t.Context(), id))
			}
		case 6:
			restores = append(restores, p.restorer())
		case 7:
			restores[random.IntN(len(restores))]()
		default:
			copies = append(copies, p.t.TempDir())
			testkit.Must(0, os.CopyFS(copies[len(copies)-1], os.DirFS(filepath.Dir(p.cfg.Path))))
			p.cfg.Path = filepath.Join(copies[random.IntN(len(copies))], "conversation.toml")
		}
	}
	parts := 1
	for _, tip := range letters {
		testkit.Must(0, p.open().Send(testkit.Context(p.t), tip, nil))
		parts += 1 + len(tip.Files)
	}
	testkit.Must(0, p.open().Flush(testkit.Context(p.t)))
	var ids []string
	for _, m := range p.held() {
		ids = append(ids, m.ID.String())
	}
	if slices.Sort(ids); len(ids) != parts || len(slices.Compact(ids)) != parts {
		p.t.Errorf("the inbox has %.10q, of %d parts", p.names(), parts)
	}
}
