package page

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-rod/rod/lib/proto"

	"lanternpost/internal/testkit"
)

func (v visitor) visit(n *newsroom, words string) {
	v.t.Helper()
	v.Open(n.server.Link())
	v.Sees(words)
}

// readsOnTo follows the sign of each unread reply, since later ones wait for that.
func (v visitor) readsOnTo(words string) {
	v.t.Helper()
	testkit.Eventually(v.t, "the replies say "+words, func() bool {
		v.MustEval(`() => document.querySelector("#unread:not([hidden])")?.click()`)
		return v.Shows("#thread", words)
	})
}

// hasAcknowledged lets the page draw itself, and then tells whether it has called a reply seen.
func (v visitor) hasAcknowledged() bool {
	marker := v.MustEval(`async () => {
		for (let i = 0; i < 3; i++) await new Promise(requestAnimationFrame);
		return (await fetch("/page.css?" + Math.random())).url;
	}`).Str()
	var requests []string
	testkit.Eventually(v.t, "its requests are known", func() bool { requests, _ = v.Heard(); return slices.Contains(requests, marker) })
	return slices.ContainsFunc(requests, func(url string) bool { return strings.HasSuffix(url, "/seen") })
}

func TestAReplyCountsAsReceivedOnlyOnceAllOfItWasOnScreen(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("a line\n", 60)
	for name, c := range map[string]struct{ tip, reply, before, after string }{
		"above the view":     {"hello", "Call me.", `scrollTo(0, 1e6)`, `0`},
		"below the view":     {long, "Call me.", `scrollTo(0, 0)`, `0`},
		"longer than a view": {"hello", long + "Call me.", `scrollTo(0, 150)`, `0`},
		"behind a dialog":    {"hello", "Call me.", `scrollTo(0, 250); document.getElementById("confirm").showModal()`, `document.getElementById("confirm").close()`},
	} {
		t.Run(name, func(t *testing.T) {
			v, n := newVisitor(t), begun(t)
			n.call(200, "POST /api/letters", textLetter(c.tip))
			v.visit(n, "Saved.")
			v.MustEval("() => {" + c.before + "}")
			testkit.Must(n.inbox.Reply(t.Context(), n.stream(), []byte(c.reply), ""))
			if v.Sees("Call me."); v.hasAcknowledged() {
				t.Fatal("it counts as received")
			}
			v.Holds("a sign of it is in sight", `(box => box.height > 0 && box.top >= 0 && box.bottom <= innerHeight)(document.getElementById("unread").getBoundingClientRect())`)
			v.MustScreenshot(filepath.Join(t.ArtifactDir(), "unread.png"))
			v.MustEval("() => {" + c.after + "}")
			for presses := 0; !v.hasAcknowledged(); presses++ {
				if presses == 5 {
					t.Fatal("the sign does not lead through it")
				}
				v.MustElement("#unread").MustClick()
			}
			n.awaitStatuses("saved", "seen")
		})
	}
}

func TestAReplyOutsideAZoomedViewIsNotReceived(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t)
	n.call(200, "POST /api/letters", textLetter("hello"))
	v.MustSetViewport(1000, 800, 1, false)
	v.visit(n, "Saved.")
	testkit.Must(0, proto.EmulationSetPageScaleFactor{PageScaleFactor: 4}.Call(v))
	testkit.Eventually(t, "it is zoomed", func() bool { return v.MustEval(`() => visualViewport.scale == 4`).Bool() })
	testkit.Must(n.inbox.Reply(t.Context(), n.stream(), []byte("Call me."), ""))
	if v.Sees("Call me."); v.hasAcknowledged() {
		t.Fatal("it counts as received")
	}
	v.Holds("a sign of it is in sight", `((box, view) => box.bottom <= view.offsetTop + view.height && box.right <= view.offsetLeft + view.width)(document.getElementById("unread").getBoundingClientRect(), visualViewport)`)
	testkit.Eventually(t, "the sign has led through it", func() bool { v.readsOnTo("Call me."); return v.hasAcknowledged() })
}

func TestASavedFileKeepsItsNameSenderAndPath(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t, alice)
	n.call(200, "POST /api/letters", textLetter("hello"))
	testkit.Must(0, n.threadOf(alice).ReplyFile(t.Context(), "1", "our questions.txt", strings.NewReader("when?")))
	v.visit(n, "A file")
	v.Press("Save the replies")
	v.Sees("It is on this computer")
	path := filesWith(n.server.folder, "when?")[0]
	comeBack := func() {
		t.Helper()
		n.restart()
		v.visit(n, "Your message")
		for _, words := range []string{"From alice", "our questions.txt", path} {
			v.Expect(".reply", words)
		}
		if v.Shows(".reply", "deleted") || t.Failed() {
			t.Fatalf("it says %q", v.MustElement(".reply").MustText())
		}
	}
	comeBack()
	if found := filesWith(n.server.folder, "alice"); found != nil {
		t.Errorf("the sender can be read in %q", found)
	}

	testkit.Must(0, os.Rename(path, filepath.Join(t.TempDir(), "moved")))
	v.Sees("Save the replies")
	v.Press("Save the replies")
	v.Sees("It is on this computer")
	testkit.Eventually(t, "the fetch has ended", func() bool {
		n.acknowledge(1)
		return !n.server.board.since(0).Fetching
	})
	testkit.Must(0, n.inbox.DeleteStream(t.Context(), n.stream()))
	comeBack()
	n.call(200, "POST /api/forget", "")
	n.expectEmptyHome()
}
