package page

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
)

func (n *newsroom) copies() []string { return testkit.Must(filepath.Glob(n.home + "/.*.note")) }

// pressStop returns once the page has said what came of it, or the server is seeing to it.
func (v visitor) pressStop(n *newsroom) {
	v.Press("abort")
	testkit.Eventually(v.t, "it is stopping", func() bool {
		if !n.server.sending.mu.TryLock() {
			return true
		}
		n.server.sending.mu.Unlock()
		return v.Shows("#compose", "Stopped.")
	})
}

func TestStopHoldsBackALetterThatIsAlreadyHandedOver(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t, alice)
	v.visit(n, "Your message")
	v.Write("text", "regretted")
	unlock := testkit.Must(config.Lock(t.Context(), n.cfg.Conversation.Path, "update")) // as if the copy were being synced
	defer unlock()
	v.Press("send")
	testkit.Eventually(t, "the server has all of it", func() bool { return n.copies() != nil })
	v.pressStop(n)
	unlock()
	v.Sees("Stopped.")
	n.await("its entry", func(v view) bool { return len(v.Entries) > 0 })
	n.call(200, "POST /api/letters", textLetter("meant"))
	n.expectTips(alice, "meant")
	v.Holds("the draft stays", `document.getElementById("text").value == "regretted"`)
}

func TestAStopThatComesTooLateSaysSo(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t, alice)
	v.visit(n, "Your message")
	v.Write("text", "regretted")
	func() {
		n.server.looking.Lock() // holds the call up, once its letter is queued
		defer n.server.looking.Unlock()
		v.Press("send")
		testkit.Eventually(t, "it has arrived", func() bool {
			held, _ := n.inbox.ReadStream(t.Context(), n.stream(), inbox.Ref{}, 0)
			return len(held) > 0
		})
		v.pressStop(n)
	}()
	testkit.Eventually(t, "it tells the outcome", func() bool {
		return v.Shows("#compose", "Send") && (v.Shows(".letter", "Saved.") || v.Shows(".letter", "may have arrived"))
	})
	if v.Shows("#compose", "Stopped.") && !v.Shows("#compose", "may have arrived") {
		t.Errorf("it says %q", v.MustElement("#compose .error").MustText())
	}
}

func TestAStopThatOvertakesItsLetterHoldsItBack(t *testing.T) {
	t.Parallel()
	n, letter := begun(t, alice), textLetter("second thoughts")
	n.call(200, "DELETE /api/attempts/first", "")
	n.call(409, "POST /api/letters?attempt=first", letter)
	n.call(200, "POST /api/letters", textLetter("meant"))
	n.call(200, "POST /api/letters?attempt=second", letter)
	if late := n.call(200, "DELETE /api/attempts/second", ""); late.Status != statusSaved {
		t.Errorf("it is %+v", late)
	}
	n.expectTips(alice, "meant", "second thoughts")
}

func TestALetterWhoseCopyWasMissingIsNotSavedByItsFirstReceipt(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	testkit.Must(0, n.inbox.Close())
	letter := n.call(202, "POST /api/letters?wait=false", formOf(withFiles, "one", "two", ""))
	n.stop()
	place, aside := n.copies()[0], filepath.Join(t.TempDir(), "copy")
	testkit.Must(0, os.Rename(place, aside))
	n.start()
	n.await("the problem", func(v view) bool { return v.Problems["sending"] != "" })
	testkit.Must(0, os.Rename(aside, place))
	if testkit.Must(0, n.server.takeReceipt(lanternpost.Saved{Letter: letter.Letter, Message: 1})); n.server.Unsaved() != 1 {
		t.Error("it counts as saved without its files")
	}
}

func TestAQueuedLetterKeepsItsReporterAcrossARestart(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t, alice, bob)
	testkit.Must(0, n.inbox.Close())
	n.call(202, "POST /api/letters?wait=false", `{"key":"k","text":"hello","for":"alice"}`)
	n.restart()
	v.visit(n, "hello")
	v.Expect(".letter", "You, to alice")
}
