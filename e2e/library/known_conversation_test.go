//go:build knownbugs

package library_test

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost"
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

// A kill just as the handler returns leaves the file as the handler saw it.
func TestKnownBugRepliesRepeatAfterAKill(t *testing.T) {
	a := answer(newPost(t))
	a.postText("thanks")
	var atTheKill []byte
	testkit.Must(0, a.open().Receive(testkit.Context(t), a.into, func(lanternpost.Received) (err error) {
		atTheKill, err = os.ReadFile(a.cfg.Path)
		return err
	}))
	testkit.Must(0, os.WriteFile(a.cfg.Path, atTheKill, 0o600))
	a.expectNew()
}

func TestKnownBugRepliesRepeatInTwoCallsAtOnce(t *testing.T) {
	a := answer(newPost(t))
	a.postText("thanks")
	testkit.Must(0, a.open().Receive(testkit.Context(t), a.into, func(lanternpost.Received) error {
		a.expectNew()
		return nil
	}))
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

func TestKnownBugRepliesRepeatASealedFileOfVersion5(t *testing.T) {
	repostASavedFile(t, true).expectReplies(lanternpost.ReceiveOptions{})
}

func TestKnownBugReturnedFileIsNotOffered(t *testing.T) {
	a := answer(newPost(t))
	restore := a.snapshot()
	a.postFiles("form")
	a.expectGiven(false, "1  false;")
	restore()
	a.expectReplies(lanternpost.ReceiveOptions{All: true, Into: a.into.Into})
	a.postFiles("form")
	a.expectReplies(a.into, ": form form")
}
