package desk

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-rod/rod/lib/input"

	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/browser"
)

// visit opens a page on a narrow screen.
func visit(t *testing.T, server *Server) *browser.Tab {
	tab := browser.New(t)
	testkit.Must(tab.EvalOnNewDocument(`const later = setTimeout; setTimeout = (act, wait) => wait < 10000 && later(act, wait)`)) // so that no notice fades
	tab.MustSetViewport(320, 640, 1, false)
	tab.Open(server.Link())
	return tab
}

func await(t *testing.T, tab *browser.Tab, condition string) {
	t.Helper()
	testkit.Eventually(t, condition, func() bool { return tab.MustEval("() => " + condition).Bool() })
}

func TestAReporterWorksByKeyboard(t *testing.T) {
	t.Parallel()
	const markup, disguised = `<img src=x onerror="document.title='hacked'"><b>The board knew</b>`, "../<i>minutes\u202efdp.exe"
	const unlocked = `!document.querySelector("fieldset:disabled")`
	n := newNewsroom(t)
	a, b := n.seat(alice, true), n.seat(bob, false)
	testkit.Must(0, os.WriteFile(filepath.Join(a.dir, ".reply-1"), []byte("our terms"), 0o600)) // as a killed program leaves it
	a.reopen()
	server, stop := a.serve()
	tab := visit(t, server)
	tab.Sees("No tips yet")
	s := n.newSource().send("alice", "", disguised).send("alice", markup+strings.Repeat("W", 300))
	server.lookAgain()
	tab.Sees("There is something new from " + s.name)
	tab.Sees("2 unread")
	tab.Holds("the title counts it", `document.title == "(1) Local page"`)
	tab.Look("list")

	tab.Press(s.name)
	tab.Sees("../<i>minutes\ufffdfdp.exe")
	tab.Sees(markup)
	tab.MustEval(`() => document.querySelector("#thread").scrollIntoView()`) // the text begins below the window
	await(t, tab, `document.title == "Local page"`)
	tab.Holds("a stranger's words stay text", `!document.querySelector("img, b, i")`)
	tab.Press("Save")
	tab.Sees("Saved as " + filepath.Join(a.dir, "files", s.name))
	if saved := testkit.Must(filepath.Glob(filepath.Join(a.dir, "files", s.name, "*"))); len(saved) != 1 || string(testkit.Must(os.ReadFile(saved[0]))) != disguised {
		t.Errorf("saved: %q", saved)
	}

	tab.Press("take")
	tab.Sees("Taken by you")
	tab.Write("text", "A mistake")
	tab.Press("send")
	tab.Sees("Waiting for the source")
	await(t, tab, unlocked)
	tab.Press("Withdraw")
	tab.Press("yes")
	await(t, tab, `!document.querySelector(".reply") && document.activeElement.id == "name"`)
	tab.Sees("The source had not confirmed it, but may have read it")
	terms := filepath.Join(t.TempDir(), "terms.txt")
	testkit.Must(0, os.WriteFile(terms, []byte("our terms"), 0o600))
	tab.Write("text", "Who else was there?")
	tab.MustElement("#picker").MustSetFiles(terms)
	tab.Sees("terms.txt")
	tab.Press("send")
	await(t, tab, `document.querySelector(".reply bdi")?.innerText == "terms.txt" && `+unlocked)
	tab.Write("note", "Bob knows the company")
	tab.Press("add-note")
	tab.Sees("Note by you")
	await(t, tab, unlocked)
	tab.Press("hand")
	tab.Look("hand-over")
	tab.Press("yes")
	tab.Sees("You handed this source to bob")
	s.expectReplies("alice: Who else was there? | alice: terms.txt")
	testkit.Must(0, b.Refresh(n.ctx))
	testkit.Must(0, b.Thread(s.id).Reply(n.ctx, "1", []byte("Bob here")))
	server.lookAgain()
	tab.Sees("Bob here")
	tab.Sees("Received")
	tab.Look("source")
	b.expect(s, disguised+" | "+markup+strings.Repeat("W", 300)+" | alice>alice | alice: Withdrew a reply. The source had not confirmed it, but may have read it under a codename. | alice: Who else was there? | terms.txt | alice: Bob knows the company | alice>bob | bob: Bob here")
	tab.Press("back")
	tab.Holds("the focus is back at the source", `document.activeElement.matches("#rows button")`)

	if requests, complaints := tab.Heard(); len(complaints) > 0 || strings.Count(strings.Join(requests, " "), "http") != strings.Count(strings.Join(requests, " "), server.URL()) {
		t.Errorf("it asked for %q, and complained of %q", requests, complaints)
	}
	stop()
	tab.Sees("lost touch")
	tab.Holds("no tip is left on the page", `!document.body.textContent.includes("board")`)
	expectNowhere(t, a.dir, "our terms", "The board knew")
}

func TestAReporterClearsJunkAtOnce(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "The board knew in March.")
	n.flood(pageOfRows+20, "Buy cheap PILLS")
	a.list()
	server, _ := a.serve()
	tab := visit(t, server)
	tab.Sees("Select all 121")
	tab.Write("search", "pills cheap")
	tab.Sees("Select all 120")
	tab.TabTo("all")
	tab.Keyboard.MustType(input.Space)
	tab.Sees("120 selected")
	tab.Press("delete-many")
	tab.Sees("Delete 120 sources?")
	tab.TabTo("also-ban")
	tab.Keyboard.MustType(input.Space)
	tab.Press("yes")
	tab.Sees("Banned and deleted 120 sources.")
	tab.Sees("Nothing matches")
	if left := a.list(); len(left) != 1 || left[0].Stream.ID != s.id || left[0].Stream.Banned {
		t.Errorf("%d sources are left", len(left))
	}
}

const pageOfRows = 100

func TestEveryCallIsGuarded(t *testing.T) {
	t.Parallel()
	server, _ := newNewsroom(t).seat(alice, true).serve()
	for pattern := range server.calls() {
		method, path, _ := strings.Cut(pattern, " ")
		for origin, want := range map[string]int{"": http.StatusUnauthorized, "http://other.test": http.StatusForbidden} {
			request := testkit.Must(http.NewRequestWithContext(t.Context(), method, server.URL()+path, nil))
			if origin != "" {
				request.Header = http.Header{"Origin": {origin}, "Authorization": {"Bearer " + server.Token()}}
			}
			answer, err := http.DefaultClient.Do(request)
			testkit.Must(0, err)
			if _ = answer.Body.Close(); answer.StatusCode != want {
				t.Errorf("%s from %q gave %d", pattern, origin, answer.StatusCode)
			}
		}
	}
}
