package page

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"lanternpost"
	"lanternpost/internal/lab/testkit"
)

// command opens the page's conversation as another program would.
func (n *newsroom) command() *lanternpost.Conversation {
	cfg := n.cfg.Conversation
	cfg.OnLoss = func(*lanternpost.Loss) error { return nil }
	talk := testkit.Must(n.cfg.Client.OpenConversation(cfg))
	n.Cleanup(func() { _ = talk.Close() })
	return talk
}

func TestALetterThatIsCancelledAsItIsPostedIsNotSaved(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	testkit.Must(0, n.inbox.Close())
	other := n.command()
	testkit.Must(0, n.server.sending.suspend(func() error {
		var posting sync.WaitGroup
		defer posting.Wait()
		n.server.looking.Lock() // holds the call up, once its letter is queued
		defer n.server.looking.Unlock()
		posting.Go(func() { n.call(202, "POST /api/letters", textLetter("regretted")) })
		testkit.Eventually(t, "it is queued", func() bool { return len(testkit.Must(other.Outbox())) > 0 })
		_, err := other.Cancel(t.Context(), testkit.Must(other.Outbox())[0].ID)
		return err
	}))
}

func TestALossThatACommandWasToldEndsSaved(t *testing.T) {
	t.Parallel()
	for name, repeated := range map[string]bool{"left alone": false, "repeated": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, lost := begun(t, alice), textLetter("lost")
			restore := n.backUp()
			testkit.Must(0, n.server.receiving.suspend(func() error { // so that the command comes first
				n.call(200, "POST /api/letters", lost)
				other := n.command()
				testkit.Must(0, other.Flush(t.Context()))
				restore()
				return other.Receive(t.Context(), lanternpost.ReceiveOptions{}, nil)
			}))
			if !repeated {
				n.awaitStatuses("unsure")
				return
			}
			testkit.Must(0, n.inbox.Close())
			n.call(202, "POST /api/letters?wait=false", lost)
			n.startInbox(n.dir)
			n.awaitStatuses("saved")
			n.expectTips(alice, "lost")
		})
	}
}

func TestAReplyToACommandsLetterIsShown(t *testing.T) {
	t.Parallel()
	n := begun(t)
	other := n.command()
	testkit.Must(other.Queue(lanternpost.Letter{Text: []byte("hello")}))
	testkit.Must(0, other.Flush(t.Context()))
	testkit.Must(n.inbox.Reply(t.Context(), n.stream(), []byte("thanks"), ""))
	n.await("the reply", func(v view) bool { return v.find("", 1) != nil })
}

func TestThePageShowsNothingThatACommandHasForgotten(t *testing.T) {
	t.Parallel()
	n := begun(t)
	n.call(200, "POST /api/letters", textLetter("hello"))
	testkit.Must(0, n.command().Forget())
	n.await("its end", func(v view) bool { return v.Phase == phaseForgetting })
	if left := n.server.board.since(0).Entries; left != nil {
		t.Errorf("it shows %+v", left)
	}
	n.call(200, "POST /api/forget", "")
	n.expectEmptyHome()
}

// The letter may have arrived, so the file is the only way to its replies.
func TestAConversationWhoseOnlyLetterWasStoppedIsKept(t *testing.T) {
	t.Parallel()
	n := begun(t)
	testkit.Must(0, n.inbox.Close())
	n.call(200, "DELETE /api/letters/"+n.call(202, "POST /api/letters?wait=false", textLetter("hello")).Letter, "")
	if n.stop(); n.server.isNew() {
		t.Error("it is erased")
	}
}

func TestForgettingSparesTheUsersOwnFile(t *testing.T) {
	t.Parallel()
	n := begun(t)
	own := filepath.Join(n.server.folder, "my-reply-draft.txt")
	testkit.Must(0, os.Mkdir(n.server.folder, 0o700))
	testkit.Must(0, os.WriteFile(own, []byte("mine"), 0o600))
	n.call(500, "POST /api/forget", "")
	if content, err := os.ReadFile(own); string(content) != "mine" {
		t.Errorf("it holds %q: %v", content, err)
	}
}
