package page

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/proto"

	"lanternpost"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/browser"
)

// visitor has a narrow screen, and no mouse but to drop files.
type visitor struct {
	*browser.Tab
	t *testing.T
}

func newVisitor(t *testing.T) visitor {
	v := visitor{browser.New(t), t}
	v.MustSetViewport(320, 640, 1, false)
	return v
}

// filesWith finds words in UTF-8 or UTF-16.
func filesWith(dir, word string) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		if err == nil && file.Type().IsRegular() {
			if content, _ := os.ReadFile(path); bytes.Contains(bytes.ReplaceAll(content, []byte{0}, nil), []byte(word)) {
				paths = append(paths, path)
			}
		}
		return nil
	})
	return paths
}

func TestASourceNeedsOnlyAKeyboardAndLeavesNothingInTheBrowser(t *testing.T) {
	t.Parallel()
	const passphrase, tip, answer = "otter lamp gravel", "The board knew in March.\n<b>I have</b> the minutes.", `Who else was there? <img src="/x" onerror="alert(1)">`
	v, n, documents := newVisitor(t), newNewsroom(t, alice, bob), t.TempDir()
	minutes, ledger, content := filepath.Join(documents, "board-minutes.pdf"), filepath.Join(documents, "ledger \"é\".csv"), string(testkit.Random(3_000_000))
	testkit.Must(0, errors.Join(os.WriteFile(minutes, []byte(content), 0o600), os.WriteFile(ledger, []byte("1,2\n"), 0o600)))
	origins := []string{n.server.URL() + "/", "file://" + n.home, "data:"}

	v.MustNavigate("file://" + testkit.Must(n.server.Launcher(n.home)))
	v.Sees(n.cfg.Conversation.Invitation.Fingerprint())
	n.expectEmptyHome()
	v.Write("chosen", passphrase)
	v.Press("Continue")
	v.Sees("not the same")
	v.Look("new")
	v.Write("repeated", passphrase)
	v.Press("Continue")
	v.Sees("Who is it for?")
	v.Press("send")
	v.Sees("Write a message or add a file")

	v.Write("text", tip)
	v.Press("send")
	v.Sees("Choose who it is for first")
	for _, readers := range []string{"alice and bob", "alice"} {
		v.Keyboard.MustType(input.ArrowDown)
		v.Sees("Only " + readers + " can open")
	}
	choose := v.MustHandleFileDialog()
	v.Press("drop")
	choose(ledger, minutes)
	v.Sees("3 MB")
	v.Press("Remove")
	for path, outcome := range map[string]string{documents: "A folder cannot be sent", ledger: "4 bytes"} {
		for _, step := range []proto.InputDispatchDragEventType{"dragEnter", "dragOver", "drop"} {
			testkit.Must(0, proto.InputDispatchDragEvent{Type: step, X: 100, Y: 100, Data: &proto.InputDragData{Items: []*proto.InputDragDataItem{}, Files: []string{path}, DragOperationsMask: 1}}.Call(v))
		}
		v.Sees(outcome)
	}
	v.Sees("carry their author’s name")
	v.Look("draft")
	testkit.Must(0, n.inbox.Close())
	v.Press("send")
	v.Sees("Waiting for the newsroom’s inbox to answer")
	v.Holds("nothing is called saved", `!document.body.innerText.includes("Saved")`)
	v.Holds("its status is in sight", `(box => box.top > 0 && box.bottom < innerHeight)(document.querySelector(".status").getBoundingClientRect())`)
	v.Look("waiting")
	n.startInbox(n.dir)
	v.Sees("Saved.")
	n.expectTips(alice, tip, "board-minutes.pdf: "+content, "ledger \"é\".csv: 1,2\n")
	n.expectTips(bob)

	thread := n.threadOf(alice)
	testkit.Must(0, errors.Join(thread.Reply(t.Context(), "1", []byte(answer)), thread.ReplyFile(t.Context(), "2", "our-questions.txt", strings.NewReader("when?"))))
	testkit.Must(n.inbox.Reply(t.Context(), n.stream(), []byte("meet me"), ""))
	v.readsOnTo("this reply is not shown")
	v.MustReload()
	v.Sees(answer)
	v.Press("Save the replies")
	v.Sees("It is on this computer")
	if saved := filesWith(n.server.folder, "when?"); len(saved) != 1 || !v.Shows("#thread", saved[0]) || v.Shows("body", "meet me") {
		t.Errorf("the reply's file is in %q, and the page says %s", saved, v.MustElement("body").MustText())
	}
	v.Holds("text stays text", `!document.querySelector("#thread :is(b, img)")`)
	v.Holds("no field is checked or remembered", `[...document.querySelectorAll("input, textarea, select")].every(e => !e.spellcheck && e.autocomplete == "off" && e.type != "password")`)
	v.Holds("only the token is stored", `location.hash + document.cookie + localStorage.length + Object.keys(sessionStorage) == "0token"`)
	v.Look("replies")

	n.restart()
	v.Sees("lost touch")
	origins = append(origins, n.server.URL()+"/")
	v.Open(n.server.Link())
	v.Sees("This conversation is locked")
	for _, try := range [][2]string{{"wrong", "not the passphrase"}, {passphrase, answer}} {
		v.Write("passphrase", try[0])
		v.Keyboard.MustType(input.Enter)
		v.Sees(try[1])
	}
	v.Write("text", "an unsent draft")
	requests, complaints := v.Heard()
	for _, url := range requests {
		if !slices.ContainsFunc(origins, func(origin string) bool { return strings.HasPrefix(url, origin) }) {
			t.Errorf("the page asked for %s", url)
		}
	}
	for _, complaint := range complaints {
		if !strings.HasPrefix(complaint, "Failed to load resource") { // as with the wrong passphrase
			t.Errorf("the browser says: %s", complaint)
		}
	}
	profile := v.Quit()
	if filesWith(filepath.Join(profile, "Default", "History"), n.server.URL()) == nil {
		t.Error("the browser has kept no history to search")
	} else if filesWith(filepath.Join(profile, "Default", "History"), n.server.Token()) != nil {
		t.Error("the history has the token")
	}
	for _, word := range []string{passphrase, "board knew", "else was there", "board-minutes", "our-questions", "unsent draft", "Lanternpost"} {
		if found := filesWith(profile, word); found != nil {
			t.Errorf("%q is in %q", word, found)
		}
	}
}

func TestThePageShowsALossAndForgetsEverything(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t)
	n.call(200, "POST /api/letters", textLetter("I work in accounts."))
	restore := n.backUp()
	v.Open(n.server.Link())
	v.Sees("whoever runs the newsroom’s inbox can read")
	v.Write("text", "The audit was changed.")
	v.Press("send")
	v.Sees("message 2")
	restore()
	v.Sees("It has lost 1 message (number 2)")
	v.Expect(".lost", "The audit was changed.")
	v.Look("loss")
	v.Press("I have read this")
	testkit.Eventually(t, "the text box has the focus", func() bool { return v.MustEval(`() => document.activeElement.id == "text"`).Bool() })
	v.Press("Write it again")
	v.Press("send")
	if again := n.awaitStatuses("saved", "lost", "saved").Entries[2]; again.Text != "The audit was changed." {
		t.Errorf("it has sent %+v", again)
	}

	testkit.Must(0, n.inbox.Close())
	letter := n.call(202, "POST /api/letters?wait=false", formOf(`{"key":"k","files":["audit.zip"]}`, strings.Repeat("x", 5000)))
	n.server.board.tellProgress(lanternpost.Progress{Letter: letter.Letter, Name: "audit.zip", Done: 2000, Size: 5000})
	v.Sees("audit.zip: 2 kB of 5 kB")
	v.Look("progress")
	v.Press("Stop sending")
	v.Sees("Stopped.")

	v.Press("forget")
	v.Holds("the safe answer has the focus", `document.activeElement.id == "keep"`)
	v.Look("forget")
	v.Press("Erase it")
	v.Sees("The conversation is forgotten")
	v.Holds("nothing is left", `!/audit/.test(document.body.textContent) && sessionStorage.length == 0`)
	v.Look("forgotten")
	n.expectEmptyHome()
}

func TestAnotherSiteAndAUsedLinkGetNothing(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t)
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("<p>Another site")) }))
	defer other.Close()
	v.Open(other.URL)
	v.Holds("all its requests fail", fmt.Sprintf(`Promise.allSettled([
		fetch("%[1]s/api/forget", {method: "POST", headers: {Authorization: "Bearer %[2]s"}}), fetch("%[1]s/page.js", {mode: "no-cors"}),
	]).then(all => all.every(one => one.status == "rejected"))`, n.server.URL(), n.server.Token()))
	n.call(200, "POST /api/fetch", "")

	link := n.server.Link()
	n.request("POST /api/token", nil, "Ticket", link[strings.Index(link, "#")+1:])
	v.Open(link)
	v.Sees("This link no longer works")
	v.MustNavigate(n.server.Link())
	v.Sees("Your message")
}

func TestASecondTabFollowsToTheEnd(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t, alice)
	v.Open(n.server.Link())
	v.Sees("Your message")
	v.MustEval(`() => { document.getElementById("text").value = "\ud83d\ude00 and half of one: \ud83d" }`)
	v.Press("send")
	v.Sees("Saved.")
	n.expectTips(alice, "\U0001f600 and half of one: \ufffd")
	n.call(200, "POST /api/forget", "")
	v.Sees("The conversation is forgotten")
	n.call(200, "GET /api/state", "") // as from a tab that is slower
}

func TestADraftOutlastsANewPassphraseButNotForgetting(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t)
	v.MustNavigate("file://" + testkit.Must(n.server.Launcher(n.home)))
	v.Sees("Your message")
	n.call(200, "POST /api/letters", textLetter("an earlier tip"))
	v.Sees("an earlier tip")
	v.Write("text", "half a thought")
	command := n.command()
	testkit.Must(0, command.SetPassphrase("five words"))
	v.Sees("can no longer open")
	v.Holds("no text is on show", `!document.body.textContent.includes("an earlier tip") && !document.body.innerText.includes("half a")`)
	v.Keyboard.MustType(input.Tab, input.Enter)
	v.Sees("half a thought")
	testkit.Must(0, command.Forget())
	v.Sees("Not everything is erased yet")
	v.Holds("the draft is gone", `!document.body.textContent.includes("half a")`)
}

func TestAClosedPageSaysThatALetterIsNotSaved(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t)
	testkit.Must(0, n.inbox.Close())
	n.call(202, "POST /api/letters?wait=false", textLetter("a waiting tip"))
	v.MustNavigate("file://" + testkit.Must(n.server.Launcher(n.home)))
	v.Sees("a waiting tip")
	testkit.Must(0, n.command().SetPassphrase("five words"))
	v.Sees("can no longer open")
	v.Holds("it warns", `document.body.innerText.includes("was not saved yet")`)
}
