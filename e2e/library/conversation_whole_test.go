package library_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/base/steady"
	"lanternpost/internal/testkit"
)

// onDisk returns a letter that Send takes, with files of these sizes that are named after them.
func (p *post) onDisk(text string, sizes ...int) lanternpost.Letter {
	l := lanternpost.Letter{Key: testkit.NewKey(), Text: []byte(text)}
	for _, size := range sizes {
		path := filepath.Join(p.t.TempDir(), fmt.Sprint(size))
		testkit.Must(0, os.WriteFile(path, testkit.Random(size), 0o600))
		l.Files = append(l.Files, lanternpost.Enclosure{Path: path})
	}
	return l
}

func sealedAndNot(t *testing.T, test func(*testing.T, *post)) {
	t.Parallel()
	for name, newPost := range map[string]func(*testing.T) *post{"sealed": newSealedPost, "unsealed": newPost} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newPost(t))
		})
	}
}

// The smaller file has been read to its end by its first progress.
func TestAFileThatGrowsBeforeItsReceiptIsNotCalledSaved(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		for _, size := range []int{10, 3 << 20} {
			tip, saved := p.onDisk("", size), []int64{}
			grow := sync.OnceFunc(func() { testkit.Must(0, os.Truncate(tip.Files[0].Path, int64(size+1))) })
			p.cfg.OnProgress = func(lanternpost.Progress) { grow() }
			p.cfg.OnSaved = func(file lanternpost.Saved) error { saved = append(saved, file.Size); return nil }
			if err := p.open().Send(testkit.Context(t), tip, nil); !errors.Is(err, steady.ErrChanged) {
				t.Errorf("a file of %d bytes grew, and Send gave %v", size, err)
			}
			if err := p.open().Send(testkit.Context(t), tip, nil); err != nil || len(saved) != 1 || saved[0] != int64(size+1) {
				t.Errorf("the repeat gave %v, and the receipts have the sizes %v", err, saved)
			}
		}
	})
}

func TestAFileThatHoldsMoreThanItsSizeIsRefused(t *testing.T) {
	const path = "/proc/self/cmdline"
	if _, err := os.Stat(path); err != nil {
		t.Skip(err)
	}
	sealedAndNot(t, func(t *testing.T, p *post) {
		if p.open().Send(testkit.Context(t), lanternpost.Letter{Key: testkit.NewKey(), Files: []lanternpost.Enclosure{{Path: path}}}, nil) == nil {
			t.Error("it was saved as an empty file")
		}
	})
}

func TestALetterThatIsQueuedAgainMendsItsCopy(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		talk := p.open()
		for i, damage := range []func(path string) error{os.Remove, func(path string) error {
			content := testkit.Must(os.ReadFile(path))
			content[len(content)/2]++
			return os.WriteFile(path, content, 0o600)
		}} {
			tip := p.onDisk("tip", 500_000+i)
			tip.Key = fmt.Sprint(i)
			testkit.Must(talk.Queue(tip))
			testkit.Must(0, damage(p.copies()[0]))
			queue(talk, "next")
			if err := talk.Flush(testkit.Context(t)); !errors.Is(err, lanternpost.ErrUnreadable) {
				t.Fatal(err)
			}
			testkit.Must(talk.Queue(tip))
			if err := talk.Flush(testkit.Context(t)); err != nil {
				t.Fatal(err)
			}
		}
		if p.cfg.Invitation == nil {
			p.flushAndExpect(talk, "tip next 500000 tip next 500001")
		} else {
			p.expectTips(alice, "tip", "next", "500000 500000", "tip", "next", "500001 500001")
		}
	})
}

func TestForgetSparesALaterConversation(t *testing.T) {
	t.Parallel()
	for passphrase, want := range map[string]error{"": nil, "five random words go here": lanternpost.ErrConversationGone} {
		p := newPost(t)
		earlier := p.open()
		testkit.Must(0, lanternpost.EraseConversation(p.cfg.Path))
		p.cfg.Passphrase = func(bool) (string, error) { return passphrase, nil }
		later := p.open()
		queue(later, "tip")
		if err := earlier.Forget(); !errors.Is(err, want) {
			t.Errorf("Forget gave %v, want %v", err, want)
		}
		p.flushAndExpect(later, "tip")
		if err := errors.Join(later.Forget(), later.Forget()); err != nil || len(testkit.Must(os.ReadDir(p.home))) > 0 {
			t.Errorf("%v, and %v is left", err, testkit.Must(os.ReadDir(p.home)))
		}
	}
}

func TestAConversationsTimeoutIsNoCancellation(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	testkit.Must(0, p.Close())
	p.cfg.Timeout = 50 * time.Millisecond
	if err := p.open().Send(testkit.Context(t), letter("", "tip"), nil); !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}
