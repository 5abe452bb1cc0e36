package library_test

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func TestTwoRestoresDoubleNoText(t *testing.T) {
	t.Parallel()
	p, ctx, interrupted := newPost(t), testkit.Context(t), errors.New("interrupted")
	testkit.Must(0, p.open().Send(ctx, letter("", "hello"), nil))
	restoreWithout := p.restorer()
	talk := p.open()
	testkit.Must(talk.Queue(letter("key", "tip")))
	p.cfg.OnSaved = func(lanternpost.Saved) error { return interrupted }
	saveButKeepQueued := func() {
		if err := p.open().Flush(ctx); !errors.Is(err, interrupted) {
			t.Fatal(err)
		}
	}
	saveButKeepQueued()
	restoreWith := p.restorer()
	restoreWithout()
	saveButKeepQueued()
	restoreWith()
	p.flushAndExpect(talk, "hello tip")
}

func TestAnOutboxFromABackupDoublesNothing(t *testing.T) {
	t.Parallel()
	p, backup := newPost(t), t.TempDir()
	talk := p.open()
	queue(talk, "tip")
	testkit.Must(0, os.CopyFS(backup, os.DirFS(p.home)))
	testkit.Must(0, talk.Send(testkit.Context(t), letter("", "other"), nil))
	p.flushAndExpect(talk, "other tip")
	p.cfg.Path = filepath.Join(backup, "conversation.toml")
	p.flushAndExpect(p.open(), "other tip")
}

func TestALetterThatWasDeletedDoesNotComeAgain(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		tip, ctx := p.onDisk("tip", 10, 2<<20), testkit.Context(t)
		testkit.Must(0, p.open().Send(ctx, tip, nil))
		for _, first := range p.held() {
			testkit.Must(0, p.Delete(ctx, first.Ref))
		}
		testkit.Must(0, p.open().Send(ctx, tip, nil))
		testkit.Must(p.open().Queue(tip))
		p.flushAndExpect(p.open(), "")
	})
}

func TestARepeatOfASavedLetterIsNeverCalledRefused(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*post) error{
		"banned": func(p *post) error { return p.Ban(p.t.Context(), p.id(), true) },
		"full": func(p *post) error {
			p.quota = 1000
			p.restoreFrom(p.dir)
			return nil
		},
		"down": func(p *post) error { p.cfg.Timeout = 50 * time.Millisecond; return p.Close() },
	} {
		for _, text := range []string{strings.Repeat("tip", 1000), ""} {
			p := newPost(t)
			tip := p.onDisk(text, 3000)
			testkit.Must(0, errors.Join(p.open().Send(testkit.Context(t), tip, nil), meanwhile(p)))
			if err := p.open().Send(testkit.Context(t), tip, nil); errors.Is(err, lanternpost.ErrRefused) || name == "full" && err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

// Otherwise a letter of many files would never get through a line that keeps breaking.
func TestARepeatDoesNotUploadItsSmallFilesAgain(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		var passed atomic.Int64
		p.cfg.Inbox = p.Key() + "@" + testkit.Serve(t, func(source *net.TCPConn) {
			if in, err := net.Dial("tcp", p.place); err == nil {
				defer in.Close()
				go func() { defer source.Close(); _, _ = io.Copy(source, in) }()
				_, _ = io.Copy(writerFunc(func(piece []byte) (int, error) { passed.Add(int64(len(piece))); return in.Write(piece) }), source)
			}
		})
		tip, receipts := p.onDisk("", slices.Repeat([]int{30_000}, 40)...), 0
		testkit.Must(0, p.open().Send(testkit.Context(t), tip, nil))
		first := passed.Load()
		p.cfg.OnSaved = func(lanternpost.Saved) error { receipts++; return nil }
		testkit.Must(0, p.open().Send(testkit.Context(t), tip, nil))
		if again := passed.Load() - first; again > first/4 || receipts != 40 || len(p.held()) != 40 {
			t.Errorf("after %d bytes, the repeat took %d for %d receipts", first, again, receipts)
		}
	})
}
