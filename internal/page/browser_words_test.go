package page

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-rod/rod/lib/proto"

	"lanternpost/internal/testkit"
)

func TestADoubleClickOnSendDoesNotPressStop(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t, alice)
	v.visit(n, "Your message")
	v.MustElement("#text").MustInput("the tip")
	// The draft waits for its file, so that Stop is there for the second click, however slow the test is.
	v.MustEval(`() => {
		const digest = crypto.subtle.digest.bind(crypto.subtle), gate = new Promise(open => window.openGate = open);
		crypto.subtle.digest = (...args) => gate.then(() => digest(...args));
	}`)
	path := filepath.Join(t.TempDir(), "minutes")
	testkit.Must(0, os.WriteFile(path, []byte("x"), 0o600))
	v.MustElement("#picker").MustSetFiles(path)
	v.Sees("minutes")
	for count, button := range []string{"#send", "#abort"} {
		v.MustElement(button).MustHover()
		testkit.Must(0, v.Mouse.Click(proto.InputMouseButtonLeft, count+1))
	}
	v.MustEval(`() => openGate()`)
	v.Sees("Saved.")
	n.expectTips(alice, "the tip", "minutes: x")
}

func TestThePageSaysWhoAndWhere(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t, alice, bob)
	n.call(200, "POST /api/letters", textLetter("hello"))
	testkit.Must(0, n.threadOf(alice).Reply(t.Context(), "1", []byte("call me")))
	n.acknowledge(1)
	first := func() bool { return testkit.Must(n.inbox.Replies(t.Context(), n.stream(), 0, 0))[0].Taken }
	testkit.Eventually(t, "the reply is received", first)
	testkit.Must(0, n.threadOf(alice).ReplyFile(t.Context(), "2", "form", strings.NewReader("when?")))
	v.visit(n, "You, to all the reporters")
	v.Sees("again in the folder " + testkit.Must(os.Getwd()) + ".")
	v.Sees("Its name and sender show once it is saved")
	v.Press("Save the replies")
	v.Sees("It is on this computer")
	testkit.Must(0, os.Remove(filesWith(n.server.folder, "when?")[0]))
	if v.Sees("Save the replies"); v.Shows("#thread", "Its name and sender") {
		t.Error("it promises the name and sender that it shows")
	}

	testkit.Must(0, n.inbox.Withdraw(t.Context(), n.stream(), testkit.Must(n.inbox.Replies(t.Context(), n.stream(), 0, 0))[0].Ref))
	n.restart()
	v.visit(n, "The newsroom has deleted this reply")
	v.Expect(".reply h2", "A deleted reply")
}
