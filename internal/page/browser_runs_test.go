package page

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/go-rod/rod/lib/input"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

// secondRun serves the same conversation beside the first.
func (n *newsroom) secondRun() *newsroom {
	second := *n
	second.start()
	return &second
}

func TestATabOfAnEndedRunKeepsNoConversation(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t, alice, bob)
	n.call(200, "POST /api/letters", textLetter("an earlier tip"))
	v.visit(n, "an earlier tip")
	v.Write("text", "half a thought")
	n.stop()
	v.Sees("lost touch")
	v.Holds("it has no tip, reporter or fingerprint", `!/an earlier tip|alice/.test(document.body.innerHTML) && !document.querySelector(".fingerprint:not(:empty)")`)
	v.Holds("the draft can be copied", `document.body.textContent.includes("half a") && !document.body.innerText.includes("half a")`)
	v.Look("stopped")
	v.Press("forget")
	v.Press("Erase it")
	testkit.Eventually(t, "it answers", func() bool { return v.Shows("#erase .error", "Lanternpost") })
	v.Holds("nothing is left", `!(document.body.textContent + document.getElementById("text").value).includes("half a") && sessionStorage.length == 0`)
}

func TestAPageThatLostTouchGetsItsConversationAndDraftBack(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t, alice)
	n.call(200, "POST /api/letters", textLetter("an earlier tip"))
	v.visit(n, "an earlier tip")
	v.Write("text", "half a thought")
	testkit.Eventually(t, "its request is cut", func() bool { v.MustEval(`() => stop()`); return v.Shows("body", "lost touch") })
	v.Press("reconnect")
	v.Sees("Your message")
	v.Sees("an earlier tip")
	v.Press("send")
	n.awaitStatuses("saved", "saved")
	n.expectTips(alice, "an earlier tip", "half a thought")
}

func TestEndingOneRunSparesTheDraftInAnother(t *testing.T) {
	t.Parallel()
	v, first := newVisitor(t), begun(t, alice)
	second := first.secondRun()
	v.visit(second, "Your message")
	v.Write("text", "a long tip")
	if first.stop(); second.server.isNew() {
		t.Fatal("the conversation is erased")
	}
	v.Press("send")
	v.Sees("Saved.")
	second.expectTips(alice, "a long tip")
}

func TestTheLastOfTwoRunsErasesAnUnusedConversation(t *testing.T) {
	t.Parallel()
	for last := range 2 {
		first := begun(t)
		runs := []*newsroom{first, first.secondRun()}
		if runs[1-last].stop(); first.server.isNew() {
			t.Errorf("it is erased under run %d", last)
		}
		runs[last].stop()
		first.expectEmptyHome()
	}
}

func TestALetterOfAnotherRunDoesNotStayAtSending(t *testing.T) {
	t.Parallel()
	for name, ends := range map[string]bool{"which sends it": false, "which ends first": true} {
		t.Run(name, func(t *testing.T) {
			v, first := newVisitor(t), begun(t, alice)
			second := first.secondRun()
			testkit.Must(0, first.inbox.Close())
			second.call(202, "POST /api/letters?wait=false", textLetter("hello"))
			testkit.Must(0, first.server.lookAtOutbox(nil)) // as when its own letter has left
			if v.visit(first, "Sending."); ends {
				second.stop()
			}
			first.startInbox(first.dir)
			v.Sees("Saved.")
			first.expectTips(alice, "hello")
		})
	}
}

func TestOneRunStopsALetterThatAnotherIsSending(t *testing.T) {
	t.Parallel()
	first := begun(t, alice)
	second := first.secondRun()
	testkit.Must(0, first.inbox.Close())
	letter := second.call(202, "POST /api/letters?wait=false", textLetter("regretted"))
	second.await("the holdup", func(v view) bool { return v.Awaits != "" })
	first.call(200, "DELETE /api/letters/"+letter.Letter, "")
	first.startInbox(first.dir)
	second.call(200, "POST /api/letters", textLetter("meant"))
	first.expectTips(alice, "meant")
}

func lockedOut(t *testing.T) *newsroom {
	n := newNewsroom(t, alice)
	n.call(200, "POST /api/open", `{"passphrase":"five words"}`)
	n.call(200, "POST /api/letters", textLetter("hello"))
	n.restart()
	return n
}

func TestALockedPageFollowsForgetting(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), lockedOut(t)
	v.visit(n, "This conversation is locked")
	testkit.Must(0, lanternpost.EraseConversation(n.cfg.Conversation.Path))
	v.Keyboard.MustType(input.Enter)
	if after := n.await("its end", func(v view) bool { return v.Phase != phaseLocked }); after.Phase != phaseForgetting {
		t.Fatalf("it is %s", after.Phase)
	}
	v.Sees("Not everything is erased yet")
	n.expectEmptyHome()
}

func TestUnlockingBeginsAndLocksNoOtherConversation(t *testing.T) {
	t.Parallel()
	for _, typed := range []string{`{}`, `{"passphrase":"a slip"}`} {
		for _, replaced := range []bool{false, true} {
			n := lockedOut(t)
			if testkit.Must(0, lanternpost.EraseConversation(n.cfg.Conversation.Path)); replaced {
				n.command()
			}
			if n.call(409, "POST /api/open", typed); replaced {
				n.command() // still needs no passphrase
			} else {
				n.expectEmptyHome()
			}
		}
	}
}

func TestForgettingNamesTheUsersOwnFilesAndErasesAFileManagers(t *testing.T) {
	t.Parallel()
	for name, stays := range map[string]bool{".DS_Store": false, "my notes.txt": true} {
		t.Run(name, func(t *testing.T) {
			v, n := newVisitor(t), begun(t)
			stray := filepath.Join(n.server.folder, name)
			testkit.Must(0, errors.Join(os.Mkdir(n.server.folder, 0o700), os.WriteFile(stray, []byte("mine"), 0o600)))
			v.visit(n, "Your message")
			v.Press("forget")
			v.Press("Erase it")
			v.Sees("The conversation is forgotten")
			if content, _ := os.ReadFile(stray); stays != (string(content) == "mine") || stays != v.Shows("body", n.server.folder) {
				t.Errorf("it holds %q, and the page says %q", content, v.MustElement("body").MustText())
			} else if !stays {
				n.expectEmptyHome()
			}
		})
	}
}

func TestAForgettingThatFailsDoesNotOfferToKeepWhatIsErased(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t)
	n.call(200, "POST /api/letters", textLetter("hello"))
	n.cfg.EraseState = func() error { return errors.New("the disk has failed") }
	n.restart()
	v.visit(n, "Your message")
	v.Press("forget")
	v.Press("Erase it")
	v.Sees("The disk has failed")
	if v.Sees("Not everything is erased yet"); v.Shows("#confirm", "Keep it") {
		t.Error("it offers to keep the conversation")
	}
}

func TestAConversationWhoseDiskIsOutIsNotCalledForgotten(t *testing.T) {
	t.Parallel()
	n, out := begun(t), filepath.Join(t.TempDir(), "out")
	n.call(200, "POST /api/letters", textLetter("hello"))
	testkit.Must(0, errors.Join(os.Rename(n.home, out), os.MkdirAll(n.home, 0o700))) // the mount point stays
	if after := n.await("its end", func(v view) bool { return v.Phase != phaseOpen }); after.Phase != phaseClosed {
		t.Errorf("it is %s", after.Phase)
	}
	n.call(500, "POST /api/forget", "")
	testkit.Must(0, errors.Join(os.RemoveAll(n.home), os.Rename(out, n.home)))
	n.call(200, "POST /api/forget", "")
	n.expectEmptyHome()
}

func TestALockedPageGoesOnOnceItsDiskIsBack(t *testing.T) {
	t.Parallel()
	n, out := lockedOut(t), filepath.Join(t.TempDir(), "out")
	testkit.Must(0, os.Rename(n.home, out))
	n.call(500, "POST /api/open", `{"passphrase":"five words"}`)
	n.call(500, "POST /api/forget", "")
	testkit.Must(0, os.Rename(out, n.home))
	n.call(200, "POST /api/forget", "")
	n.expectEmptyHome()
}

func TestForgettingWaitsForAPageThatIsSavingFiles(t *testing.T) {
	t.Parallel()
	n := begun(t)
	n.call(200, "POST /api/letters", textLetter("hello"))
	for range 60 {
		testkit.Must(n.inbox.ReplyFile(t.Context(), n.stream(), inbox.Attachment{Name: "photo", Size: 180_000}, bytes.NewReader(testkit.Random(180_000)), ""))
	}
	n.call(200, "POST /api/fetch", "")
	n.await("a saved file", func(v view) bool { e := v.reply(1); return e != nil && e.Files[0].Path != "" })
	if _, left, err := Erase(n.cfg.Conversation.Path); left != "" || err != nil {
		t.Errorf("it has left %q: %v", left, err)
	}
	n.stop()
	n.expectEmptyHome()
}
