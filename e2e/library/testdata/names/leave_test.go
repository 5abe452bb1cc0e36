package library_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// TestLeave runs in the release's own e2e/library, as make.sh arranges.
func TestLeave(t *testing.T) {
	p, ctx, out := newPost(t), testkit.Context(t), os.Getenv("OUT")
	p.copyTo(filepath.Join(out, "empty"))
	p.cfg.Path = filepath.Join(out, "conversations", "unsealed.toml")
	remove := sync.OnceFunc(func() { testkit.Must(0, p.DeleteStream(ctx, p.id())) })
	p.cfg.OnProgress = func(done lanternpost.Progress) {
		if done.Done > 0 {
			remove()
		}
	}
	zeros := filepath.Join(t.TempDir(), "zeros")
	testkit.Must(0, os.WriteFile(zeros, make([]byte, 20<<20), 0o600))
	testkit.Must(0, p.open().Send(ctx, lanternpost.Letter{Key: "k", Files: []lanternpost.Enclosure{{Path: zeros}}}, nil))
	testkit.Must(0, p.DeleteStream(ctx, p.id()))

	p.cfg.Path, p.cfg.OnProgress = filepath.Join(out, "conversations", "sealed.toml"), nil
	e, century := newEditor(), 100*365*24*time.Hour
	p.invite(e.sign(century, alice))
	testkit.Must(p.open().Queue(letter("1", "one", "first")))
	testkit.Must(0, p.open().Flush(ctx))
	p.invite(e.sign(century, alice, bob))
	private := letter("2", "two", "second")
	private.For = "bob"
	testkit.Must(p.open().Queue(private))
	testkit.Must(0, p.open().Flush(ctx))
	testkit.Must(p.open().Queue(letter("3", "three", "third")))
	p.cfg.OnSaved = func(lanternpost.Saved) error { return errCrash }
	if err := p.open().Flush(ctx); !errors.Is(err, errCrash) {
		t.Fatal(err)
	}
	p.cfg.Path, p.cfg.OnSaved = filepath.Join(out, "conversations", "private.toml"), nil
	private = letter("4", "four")
	private.For = "alice"
	testkit.Must(0, p.open().Send(ctx, private, nil))
	p.copyTo(filepath.Join(out, "store"))
}
