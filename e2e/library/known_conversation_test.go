//go:build knownbugs

package library_test

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
)

// The reporter's program knows a repeat only while the inbox holds the first copy.
func TestKnownBugSendRepeatsASealedLetter(t *testing.T) {
	p, ctx := newSealedPost(t), testkit.Context(t)
	testkit.Must(0, p.open().Send(ctx, letter("key", "tip"), nil))
	first := p.held()[0]
	testkit.Must(0, p.Delete(ctx, first.Ref))
	testkit.Must(0, p.open().Send(ctx, letter("key", "tip"), nil))
	for _, again := range p.held() {
		if again.ID != first.ID && !testkit.Must(p.threadOf(alice).Open(ctx, again)).Repeat {
			t.Error("a repeat under the same key has another id, and its reporter is shown it as new")
		}
	}
}

func TestKnownBugStolenKeysOpenAQueuedLetter(t *testing.T) {
	p, seized := newSealedPost(t), t.TempDir()
	queue(p.open(), "the tip")
	testkit.Must(0, os.CopyFS(seized, os.DirFS(p.home)))
	p.cfg.Path = filepath.Join(seized, "conversation.toml")
	for _, queued := range testkit.Must(p.open().Outbox()) {
		if len(queued.Text) > 0 {
			t.Errorf("a copy of the source's disk shows %q", queued.Text)
		}
	}
}

// A kill just after a terminal has printed a reply leaves the same file as one just before.
func TestKnownBugRepliesRepeatAtATerminal(t *testing.T) {
	a := answer(newPost(t))
	a.postText("thanks")
	a.dieInHandler()
	a.expectNew()
}
