package page

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/invitation"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

func (n *newsroom) acknowledgeLoss() {
	n.Helper()
	v := n.await("a loss is shown", func(v view) bool { return v.Loss != nil })
	losses := n.losses()
	n.call(200, "POST /api/losses/"+strconv.FormatUint(v.Loss.ID, 10)+"/seen", "")
	testkit.Eventually(n, "the loss is passed", func() bool { return n.losses() > losses })
}

func (n *newsroom) losses() uint32 {
	n.server.looking.Lock()
	defer n.server.looking.Unlock()
	return n.server.losses
}

// twoComputers share a codename, under which the first has sent a text.
func twoComputers(t *testing.T) (first, second *newsroom) {
	first = newNewsroom(t)
	words := first.beginCodename()
	first.call(200, "POST /api/letters", textLetter("one"))
	other := *first
	other.start()
	other.call(200, "POST /api/codename/return", wordsBody(words))
	return first, &other
}

// hearsOfOthers has a reply bring a computer the other's texts.
func (n *newsroom) hearsOfOthers(texts uint64) {
	testkit.Must(n.inbox.Reply(n.Context(), n.stream(), []byte("thanks"), ""))
	testkit.Eventually(n, "it knows the other's text", func() bool {
		file := n.server.opened.Another()
		testkit.Must(0, file.Reload())
		had, _, _ := file.Had()
		return had == texts
	})
}

func TestALetterTakesNoNumberThatALossHasNamed(t *testing.T) {
	t.Parallel()
	office, home := twoComputers(t)
	restore := office.backUp()
	home.call(200, "POST /api/letters", textLetter("two"))
	home.stop()
	office.hearsOfOthers(2)
	restore()
	office.acknowledgeLoss()
	if e := office.call(200, "POST /api/letters", textLetter("three")); e.Message != 3 {
		t.Errorf("it is message %d", e.Message)
	}
}

func TestALetterIsNotCalledLostForAnotherComputersOfTheSameNumber(t *testing.T) {
	t.Parallel()
	office := newNewsroom(t)
	words := office.beginCodename()
	office.call(200, "POST /api/letters", textLetter("one"))
	toOne := office.backUp()
	own := office.call(200, "POST /api/letters", textLetter("two"))
	toTwo := office.backUp()
	toOne()
	office.acknowledgeLoss()
	home := *office
	home.start()
	home.call(200, "POST /api/codename/return", wordsBody(words))
	home.call(200, "POST /api/letters", textLetter("another two"))
	home.stop()
	office.hearsOfOthers(2)
	toTwo()
	office.acknowledgeLoss()
	office.await("its own letter is back", func(v view) bool { return v.find(own.Letter, "").Status == statusSaved })
}

func TestARepeatIsNotCalledSavedBeforeTheInboxHasAnswered(t *testing.T) {
	t.Parallel()
	n, tip := begun(t), textLetter("tip")
	n.call(200, "POST /api/letters", tip)
	testkit.Must(0, n.inbox.Close())
	n.call(202, "POST /api/letters?wait=false", tip)
	n.startInbox(n.dir)
	n.awaitStatuses(statusSaved)
}

func TestAFirstLetterOutlastsAReloadWhileTheInboxIsDown(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), newNewsroom(t)
	n.inviteUnder(seal.NewNewsroomKey())
	n.server.learningPatience = time.Hour
	testkit.Must(0, n.inbox.Close())
	n.beginCodename()
	v.visit(n, "Who is it for?")
	large := filepath.Join(t.TempDir(), "large.bin")
	testkit.Must(0, os.WriteFile(large, make([]byte, 12<<20), 0o600))
	v.MustElement("#picker").MustSetFiles(large)
	v.Write("text", "a tip")
	v.MustElement("#for").MustSelect("All the reporters")
	v.Press("send")
	testkit.Eventually(t, "it is queued", func() bool { return len(testkit.Must(n.server.talk.Outbox())) == 1 })
	v.reloadWithDraft()
	v.Sees("It is not saved yet")
	n.startInbox(n.dir)
	v.Sees("Saved.")
	n.expectTips(alice, "a tip", "large.bin: "+strings.Repeat("\x00", 12<<20))
}

func (v visitor) reloadWithDraft() {
	asked, answer := v.MustHandleDialog()
	go func() { asked(); answer(true, "") }()
	v.MustReload()
}

func TestAReloadSaysThatALetterWasNotTaken(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t)
	v.visit(n, "Your message")
	v.MustEval(`() => { XMLHttpRequest.prototype.send = () => {} }`) // as if its upload were slow
	v.Write("text", "a tip")
	v.Press("send")
	v.Sees("Getting it ready")
	v.reloadWithDraft()
	v.Sees("Your last message was not sent")
}

func TestLeavingSaysThatACodenameWithNothingSavedMayNotWork(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), newNewsroom(t)
	testkit.Must(0, n.inbox.Close())
	n.beginCodename()
	n.call(202, "POST /api/letters?wait=false", textLetter("a tip"))
	v.visit(n, "It is not saved yet")
	v.Press("forget")
	v.Sees("will be dropped")
	v.Press("Stop and leave")
	v.Sees("your codename may not work")
	v.Sees("was not saved yet")
	if v.Shows("body", "brings you back") || n.server.Unsaved() != 1 {
		t.Errorf("%d are called unsaved, and the page says %s", n.server.Unsaved(), v.MustElement("body").MustText())
	}
}

func TestALetterKeepsItsReadersOnceAReporterIsAdded(t *testing.T) {
	t.Parallel()
	v, n, editor := newVisitor(t), newNewsroom(t), seal.NewNewsroomKey()
	first := n.inviteUnder(editor)
	n.call(200, "POST /api/open", "{}")
	n.call(200, "POST /api/letters", textLetter("a tip"))
	v.visit(n, "to all the reporters")
	more := append(first.Reporters, testkit.Must(seal.NewKey("carol")).Card())
	testkit.Must(0, n.inbox.SetMasthead(t.Context(), testkit.Must(editor.Sign(more, first.Stamp, time.Now(), time.Hour)).Text()))
	v.Sees("You, to alice and bob")
	v.MustElement("#for").MustSelect("carol")
	v.Sees("can pass on what they can read")
}

func TestThePageAsksBeforeALetterLeavesUnderAnOverdueMasthead(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), newNewsroom(t)
	overdue := testkit.Must(seal.NewNewsroomKey().Sign(seal.Cards{alice.Card()}, seal.Stamp{}, time.Now(), -time.Hour))
	invited := invitation.Invitation{Inbox: n.cfg.Conversation.Invitation.Inbox(), Reporters: overdue.Reporters, Stamp: overdue.Stamp, Authorities: []network.Authority{{Key: n.inbox.Key(), Address: "127.0.0.1:1"}}}
	text, _, err := invited.Encode()
	n.cfg.Conversation.Invitation = testkit.Must(lanternpost.ParseInvitation(testkit.Must(text, err)))
	n.restart()
	n.beginCodename()
	n.call(202, "POST /api/letters", textLetter("a tip"))
	v.visit(n, "may hide a stolen key")
	n.expectTips(alice)
	v.Press("Send all the same")
	v.Sees("Saved.")
	n.expectTips(alice, "a tip")
}

func TestNoLauncherOutlastsTheUseOfAnotherLink(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	testkit.Must(n.server.Launcher(n.home))
	_, ticket, _ := strings.Cut(n.server.Link(), "#")
	if status, answer := n.request("POST /api/token", nil, "Ticket", ticket); status != 200 {
		t.Fatalf("%d %s", status, answer)
	}
	n.expectEmptyHome()
}

func TestACodenamesDownloadLeavesNoFigureAtTheInbox(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t, alice)
	n.beginCodename()
	n.call(200, "POST /api/letters", textLetter("tip"))
	testkit.Must(0, n.threadOf(alice).ReplyFile(t.Context(), "1", "form", strings.NewReader(string(testkit.Random(3_000_000)))))
	v := n.await("the reply is listed", func(v view) bool { return v.reply(1) != nil })
	if status, _ := n.request("GET /api/replies/"+v.reply(1).Reply+"/file", nil); status != 200 {
		t.Fatal(status)
	}
	if reply := testkit.Must(n.inbox.Replies(t.Context(), n.stream(), 0, 0))[0]; reply.Fetched != 0 {
		t.Errorf("the inbox has %+v", reply)
	}
}

func TestACodenameIsToldOfARestoreBetweenItsVisits(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), newNewsroom(t)
	toEmpty, words := n.backUp(), n.beginCodename()
	n.call(200, "POST /api/letters", textLetter("one"))
	toOne := n.backUp()
	if v := n.comeBack(words); v.WentBack != "" {
		t.Errorf("it is told %q", v.WentBack)
	}
	n.call(200, "POST /api/letters", textLetter("two"))
	n.stop()
	toOne()
	n.comeBack(words)
	v.visit(n, "the inbox went back to a copy from about")
	n.stop()
	toEmpty()
	n.start()
	n.refuses("POST /api/codename/return", words, "the inbox went back to")
}
