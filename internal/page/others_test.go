package page

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/conversation"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

// command opens the page's conversation as another program would.
func (n *newsroom) command() *lanternpost.Conversation {
	cfg := n.cfg.Conversation
	cfg.OnLoss = func(*lanternpost.Loss) error { return nil }
	talk := testkit.Must(n.client.OpenConversation(cfg))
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
			n.call(200, "POST /api/letters", textLetter("kept"))
			restore := n.backUp()
			testkit.Must(0, n.server.receiving.suspend(func() error { // so that the command comes first
				n.call(200, "POST /api/letters", lost)
				other := n.command()
				testkit.Must(0, other.Flush(t.Context()))
				restore()
				return other.Receive(t.Context(), lanternpost.ReceiveOptions{Has: lanternpost.CannotTell}, nil)
			}))
			if !repeated {
				n.awaitStatuses("saved", "lost")
				return
			}
			testkit.Must(0, n.inbox.Close())
			n.call(202, "POST /api/letters?wait=false", lost)
			n.startInbox(n.dir)
			n.awaitStatuses("saved", "saved")
			n.expectTips(alice, "kept", "lost")
		})
	}
}

func TestAReplyToACommandsLetterIsShown(t *testing.T) {
	t.Parallel()
	n := begun(t)
	other := n.command()
	testkit.Must(other.Queue(lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("hello")}))
	testkit.Must(0, other.Flush(t.Context()))
	testkit.Must(n.inbox.Reply(t.Context(), n.stream(), []byte("thanks"), ""))
	n.await("the reply", func(v view) bool { return v.reply(1) != nil })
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
	if n.call(200, "POST /api/forget", ""); n.server.board.since(0).Folder != n.server.folder {
		t.Error("it does not name the folder that it has left")
	}
	if content, err := os.ReadFile(own); string(content) != "mine" {
		t.Errorf("it holds %q: %v", content, err)
	}
}

func TestTheInboxHearsNothingOfAFileThatAKilledPageHasLeft(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t, alice)
	n.command() // creates the file
	n.restart()
	time.Sleep(2 * watchStep)
	if streams := testkit.Must(n.inbox.Streams(t.Context(), inbox.StreamID{}, 0)); len(streams) > 0 {
		t.Errorf("the inbox has %+v", streams)
	}
	n.call(200, "POST /api/letters", textLetter("hello"))
}

func TestAReplyToAStoppedLetterWithNoReceiptIsShown(t *testing.T) {
	t.Parallel()
	for name, restarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := begun(t)
			other, path := n.command(), n.cfg.Conversation.Path
			elsewhere := *n // has the receipt instead
			elsewhere.cfg.Conversation.Path = filepath.Join(t.TempDir(), "copy.toml")
			testkit.Must(0, os.WriteFile(elsewhere.cfg.Conversation.Path, testkit.Must(os.ReadFile(path)), 0o600))
			letter := lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("hello")}
			testkit.Must(0, elsewhere.command().Send(t.Context(), letter, nil))
			testkit.Must(n.inbox.Reply(t.Context(), n.stream(), []byte("thanks"), ""))
			testkit.Must(other.Cancel(t.Context(), testkit.Must(other.Queue(letter))))
			if restarted {
				if n.restart(); n.server.isNew() {
					t.Fatal("the conversation is erased")
				}
			}
			n.await("the reply", func(v view) bool { return v.reply(1) != nil })
		})
	}
}

// The page would say "Only alice can open what you send" of a letter for bob.
func TestNoLetterIsSealedForReportersThatThePageDoesNotName(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	file := testkit.Must(conversation.Open(n.cfg.Conversation.Path, nil))
	testkit.Must(0, file.Update(func(c *conversation.Conversation) { c.Reporters = seal.Cards{bob.Card()} }))
	n.call(500, "POST /api/letters", textLetter("for alice's eyes"))
}

func TestThePageSparesTheConversationThatFollowedItsOwn(t *testing.T) {
	t.Parallel()
	for name, noticed := range map[string]bool{"later": true, "at once": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, isBlank := begun(t), func(v view) bool { return v.Phase == phaseForgetting }
			if testkit.Must(0, n.command().Forget()); noticed {
				n.await("its end", isBlank)
			}
			n.command() // begins the next
			n.await("its end", isBlank)
			if n.call(200, "POST /api/forget", ""); n.server.isNew() {
				t.Error("the new conversation is erased")
			}
		})
	}
}

// replaceByLocked puts another conversation in the place of the page's, between two of its looks.
func (n *newsroom) replaceByLocked() {
	next := *n
	next.cfg.Conversation.Path = filepath.Join(n.TempDir(), "next.toml")
	testkit.Must(0, next.command().SetPassphrase("five words"))
	testkit.Must(0, os.Rename(next.cfg.Conversation.Path, n.cfg.Conversation.Path))
}

func TestThePageErasesNoFileThatItCanNoLongerOpen(t *testing.T) {
	t.Parallel()
	n := begun(t)
	n.replaceByLocked()
	if n.call(500, "POST /api/forget", ""); n.server.isNew() {
		t.Error("the new conversation is erased")
	}
}

func TestThePageShowsNothingOfAFileThatItCanNoLongerOpen(t *testing.T) {
	t.Parallel()
	n := begun(t)
	n.call(200, "POST /api/letters", textLetter("hello"))
	n.replaceByLocked()
	time.Sleep(3 * watchStep)
	if left := n.server.board.since(0); left.Entries != nil || left.Phase != phaseClosed {
		t.Errorf("it shows %+v", left)
	}
	n.call(409, "POST /api/letters", textLetter("more"))
	if n.call(500, "POST /api/forget", ""); n.server.isNew() {
		t.Error("the new conversation is erased")
	}
}

func TestAClosedPageStillCountsItsUnsavedLetters(t *testing.T) {
	t.Parallel()
	n := begun(t)
	testkit.Must(0, n.inbox.Close())
	n.call(202, "POST /api/letters?wait=false", textLetter("hello"))
	testkit.Must(0, n.command().SetPassphrase("five words"))
	n.await("its end", func(v view) bool { return v.Phase == phaseClosed })
	if unsaved := n.server.Unsaved(); unsaved != 1 {
		t.Errorf("it counts %d", unsaved)
	}
}
