package desk

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/go-rod/rod/lib/proto"

	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/browser"
)

func choose(tab *browser.Tab, s *source) {
	tab.Sees(s.name)
	tab.Press(s.name)
	tab.Sees("Mark unread")
}

func attach(t *testing.T, tab *browser.Tab, name string) {
	path := filepath.Join(t.TempDir(), name)
	testkit.Must(0, os.WriteFile(path, []byte("our terms"), 0o600))
	tab.MustElement("#picker").MustSetFiles(path)
	tab.Sees("Remove")
}

// reload answers the browser's question about the draft with yes.
func reload(tab *browser.Tab) {
	tab.MustEval(`() => { Event.prototype.preventDefault = () => {} }`)
	tab.Follow(func() { testkit.Must(0, proto.PageReload{}.Call(tab)) })
}

func (s *source) isPostOf(kind string, r *http.Request) bool {
	return r.Method == http.MethodPost && strings.HasSuffix(r.URL.Path, s.ID()+"/"+kind)
}

// dieAfter has the inbox save a text or a file, and then answer nothing more.
func (s *source) dieAfter(kind string) {
	s.n.inject(func(w http.ResponseWriter, r *http.Request) bool {
		if !s.isPostOf(kind, r) {
			return false
		}
		s.n.handler.ServeHTTP(httptest.NewRecorder(), r)
		s.n.inject(func(w http.ResponseWriter, _ *http.Request) bool { return unavailable(w) })
		return unavailable(w)
	})
}

func TestAFileWhoseReceiptIsLostKeepsItsNameAndArrivesOnce(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "a tip")
	_, tab := a.visitWide(t)
	choose(tab, s)
	tab.Write("text", "Here are our terms")
	attach(t, tab, "terms.txt")
	s.dieAfter("files")
	tab.Press("send")
	tab.Sees("Trying again cannot double it")
	n.fault.Store(nil)

	reload(tab)
	choose(tab, s)
	await(t, tab, `document.querySelector(".reply bdi")?.innerText == "terms.txt"`)
	tab.Sees("Not known to be saved: terms.txt")
	tab.Look("unsent")
	attach(t, tab, "terms.txt")
	tab.Press("send")
	tab.Sees("Your reply is saved")
	s.expectReplies("alice: Here are our terms | alice: terms.txt")
}

func TestAnAnswerOutlastsAReload(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "a tip")
	_, tab := a.visitWide(t)
	choose(tab, s)
	tab.Write("text", "The contract is attached")
	attach(t, tab, "contract.pdf")
	paused, pause := make(chan struct{}), make(chan struct{})
	begin, goOn := sync.OnceFunc(func() { close(paused) }), sync.OnceFunc(func() { close(pause) })
	defer goOn()
	n.inject(func(_ http.ResponseWriter, r *http.Request) bool {
		if s.isPostOf("replies", r) {
			begin()
			<-pause
		}
		return false
	})
	tab.Press("send")
	<-paused
	reload(tab)
	choose(tab, s)
	tab.Sees("Still on its way: the text and contract.pdf.")
	goOn()
	await(t, tab, `document.querySelector(".reply bdi")?.innerText == "contract.pdf" && !document.querySelector("fieldset:disabled")`)
	s.expectReplies("alice: The contract is attached | alice: contract.pdf")
}

func TestAnAnswerThatAReloadCutsOffSendsNothingAndComesBack(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "a tip")
	_, tab := a.visitWide(t)
	choose(tab, s)
	tab.Write("text", "The contract is attached")
	path := filepath.Join(t.TempDir(), "contract.pdf")
	testkit.Must(0, os.WriteFile(path, make([]byte, 32<<20), 0o600))
	tab.MustElement("#picker").MustSetFiles(path)
	throttle := func(rate float64) {
		testkit.Must(0, proto.NetworkEmulateNetworkConditions{DownloadThroughput: -1, UploadThroughput: rate}.Call(tab))
	}
	throttle(100_000)
	tab.Press("send")
	testkit.Eventually(t, "the file is being passed on", func() bool { return len(testkit.Must(filepath.Glob(filepath.Join(a.dir, ".reply-*")))) > 0 })
	reload(tab)
	throttle(-1)
	tab.Sees("Not all of your answer to " + s.name)
	choose(tab, s)
	tab.Sees("Not sent: the text and contract.pdf.")
	tab.Holds("the text is back", `document.querySelector("#text").value == "The contract is attached"`)
	s.expectReplies("")
}

func TestAFileThatTheProgramsEndCutsOffIsShownAsNotSaved(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "a tip")
	a.list()
	server, stop := a.serve()
	tab := visit(t, server)
	choose(tab, s)
	tab.Write("text", "The contract is attached")
	attach(t, tab, "contract.pdf")
	s.dieAfter("replies")
	tab.Press("send")
	tab.Sees("Trying again cannot double it")
	stop()
	tab.Sees("lost touch")
	n.fault.Store(nil)

	a.reopen()
	a.list()
	server, _ = a.serve()
	tab.Open(server.Link())
	choose(tab, s)
	tab.Sees("You began to send contract.pdf (9 bytes). It is not saved")
}

func TestThePageAsksBeforeItSendsASecondVersion(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "a tip")
	_, tab := a.visitWide(t)
	choose(tab, s)
	tab.Write("text", "Meet me at teh station")
	s.dieAfter("replies")
	tab.Press("send")
	tab.Sees("Trying again cannot double it")
	n.fault.Store(nil)
	await(t, tab, `!document.querySelector("fieldset:disabled")`)
	tab.MustElement("#text").MustSelectAllText().MustInput("Meet me at the station")
	tab.Press("send")
	tab.Sees("The earlier version may have been saved")
	tab.Press("no")

	tab.MustElement("#text").MustSelectAllText().MustInput("Meet me at teh station")
	tab.Sees("Withdraw")
	tab.Press("Withdraw")
	tab.Press("yes")
	tab.Sees("The reply is deleted")
	tab.Press("send")
	tab.Sees("Send again, and it leaves anew")
	await(t, tab, `!document.querySelector("fieldset:disabled")`)
	tab.Press("send")
	tab.Sees("Your reply is saved")
	s.expectReplies("alice: Meet me at teh station")
}

func TestAReplyGoesToNoColleagueWhomThePageDidNotName(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, true), n.newSource().send("bob", "a tip")
	testkit.Must(0, b.Assign(n.ctx, s.id, 0, "alice"))
	server, tab := a.visitWide(t)
	choose(tab, s)
	tab.Sees("bob can read your replies")
	tab.Write("text", "Thank you")
	tab.Write("note", "A clerk")

	// The program learns of a new reader, and the page does not.
	tab.MustEval(`() => { const send = XMLHttpRequest.prototype.send, open = XMLHttpRequest.prototype.open
		XMLHttpRequest.prototype.open = function(method, url) { this.held = window.frozen && method == "GET" && /sources\/\w+($|\?)/.test(url); open.call(this, method, url) }
		XMLHttpRequest.prototype.send = function(body) { this.held ? this.onerror() : send.call(this, body) }
		window.frozen = true }`)
	testkit.Must(0, b.Assign(n.ctx, s.id, 1, "carol"))
	a.list()
	tab.Press("send")
	tab.Sees("Your reply is saved")
	tab.Press("add-note")
	tab.Sees("Your note is saved")
	s.expectReaders("alice bob")

	await(t, tab, `!document.querySelector("fieldset:disabled")`)
	tab.Write("text", "One more thing")
	tab.MustEval(`() => { window.frozen = false }`)
	server.lookAgain()
	tab.Sees("bob and carol can read your replies")
	tab.Press("send")
	tab.Sees("Let carol read this too?")
}

func TestAHandOverAsksAboutAPrivateTipAndOpensNoLaterOne(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, true), n.newSource().send("", "for all").send("alice", "for her")
	_, tab := a.visitWide(t)
	choose(tab, s)
	tab.Press("hand")
	tab.Sees("The source did not write 1 tip here for bob")
	s.send("alice", "never tell bob")
	tab.Press("Hand over anyway")
	tab.Sees("so nothing was done")
	b.expect(s, "for all | ? | ?")
}

func TestThePageWritesUnderAnOverdueMastheadOnceTheReporterAgrees(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "a tip")
	a.holdOverdueMasthead()
	_, tab := a.visitWide(t)
	tab.Sees("masthead ran out on")
	choose(tab, s)
	tab.Write("text", "At six")
	tab.Press("send")
	tab.Sees("Go on under an overdue masthead?")
	tab.Press("no")
	s.expectReplies("")
	tab.Press("send")
	tab.Press("yes")
	tab.Sees("Your reply is saved")
	s.expectReplies("alice: At six")
}

func TestADraftOutlastsAFailedRequestAndItsSource(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, true), n.newSource().send("", "a tip")
	server, tab := a.visitWide(t)
	choose(tab, s)
	tab.Write("text", "Half a thought")
	tab.MustEval(`() => { const open = XMLHttpRequest.prototype.open; window.toFail = new Set(["state", "sources"])
		XMLHttpRequest.prototype.open = function(method, url) {
			if (toFail.delete(url.split(/[/?]/)[2])) this.send = () => this.onerror()
			open.call(this, method, url)
		} }`)
	await(t, tab, `!toFail.has("state")`)
	testkit.Must(0, b.Delete(n.ctx, s.id, b.list()[0].Mark, false))
	server.lookAgain()
	tab.Sees("This source’s tips have been deleted")
	tab.Holds("the draft is within reach", `(text => text.checkVisibility() && text.value == "Half a thought")(document.querySelector("#text"))`)
}

func TestTakingNeedsOneClickAndTakingOverAWord(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, true), n.newSource().send("", "a tip")
	server, tab := a.visitWide(t)
	choose(tab, s)
	tab.MustElement("#take").MustClick()
	tab.Sees("Let go")
	for _, kind := range []proto.InputDispatchMouseEventType{proto.InputDispatchMouseEventTypeMousePressed, proto.InputDispatchMouseEventTypeMouseReleased} {
		at := tab.Mouse.Position() // the second half of a double click
		testkit.Must(0, proto.InputDispatchMouseEvent{Type: kind, X: at.X, Y: at.Y, Button: proto.InputMouseButtonLeft, ClickCount: 2}.Call(tab))
	}
	tab.Write("note", "Mine")
	tab.Press("add-note")
	tab.Sees("Note by you")
	testkit.Must(0, b.Assign(n.ctx, s.id, 1, "bob"))
	server.lookAgain()
	tab.Sees("There is something new")
	tab.Press("Take over")
	tab.Sees("bob has taken this source, and will be told")
}

func TestANewTabJoinsTheOpenOne(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "a tip")
	server, tab := a.visitWide(t)
	tab.Page = tab.Browser().MustPage(server.URL())
	tab.Sees(s.name)
}
