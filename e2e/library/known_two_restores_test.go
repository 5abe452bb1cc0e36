//go:build knownbugs

package library_test

import (
	"errors"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func TestKnownBugTwoRestoresDoubleAText(t *testing.T) {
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
