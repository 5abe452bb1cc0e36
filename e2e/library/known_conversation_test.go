//go:build knownbugs

package library_test

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
)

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
