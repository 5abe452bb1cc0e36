package page

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

func TestAFileThatAnEarlierRunSavedIsReceivedOnceItIsSeen(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	n.call(200, "POST /api/letters", textLetter("hello"))
	testkit.Must(0, n.threadOf(alice).ReplyFile(t.Context(), "1", "form", strings.NewReader("when?")))
	isSaved := func(v view) bool { e := v.reply(1); return e != nil && e.Files[0].Path != "" }
	isTaken := func() bool { return testkit.Must(n.inbox.Replies(t.Context(), n.stream(), 0, 0))[0].Taken }
	n.request("POST /api/fetch", nil)
	n.await("the file is saved", isSaved)
	n.restart()
	if n.await("the file is shown again", isSaved); isTaken() {
		t.Fatal("it is received before it was seen")
	}
	n.acknowledge(1)
	testkit.Eventually(t, "the file is received", isTaken)
}

func TestASavedFileIsListedWhileTheInboxIsDown(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	n.call(200, "POST /api/letters", textLetter("hello"))
	testkit.Must(0, n.threadOf(alice).ReplyFile(t.Context(), "1", "form", strings.NewReader("when?")))
	isSaved := func(v view) bool { e := v.reply(1); return e != nil && e.Files[0].Path != "" }
	n.request("POST /api/fetch", nil)
	n.await("the file is saved", isSaved)
	testkit.Must(0, n.inbox.Close())
	n.restart()
	n.await("the file is listed", isSaved)
	n.startInbox(n.dir)
	n.await("it has yet to be seen", func(v view) bool { return isSaved(v) && v.reply(1).Status == statusNew })
	if testkit.Must(n.inbox.Replies(t.Context(), n.stream(), 0, 0))[0].Taken {
		t.Error("it is received before it was seen")
	}
}

func TestRepliesKeepTheirOrderAroundAFileThatWasListedFirst(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t, alice)
	n.call(200, "POST /api/letters", textLetter("hello"))
	testkit.Must(0, n.threadOf(alice).Reply(t.Context(), "1", []byte("fill this in")))
	testkit.Must(0, n.threadOf(alice).ReplyFile(t.Context(), "2", "form", strings.NewReader("when?")))
	n.await("the text", func(v view) bool { return v.reply(1) != nil })
	n.acknowledge(1)
	n.request("POST /api/fetch", nil)
	n.await("the file is saved", func(v view) bool { e := v.reply(2); return e != nil && e.Files[0].Path != "" })
	testkit.Must(0, n.inbox.Close())
	n.restart()
	v.visit(n, "It is on this computer")
	n.startInbox(n.dir)
	v.Sees("fill this in")
	v.Holds("the text is first", `document.querySelector(".reply").textContent.includes("fill this in")`)
	n.await("it is first in the state", func(v view) bool { return v.reply(1).Text == "fill this in" })
}

func TestFetchingDoesNotWaitForALaterReplyToBeSeen(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	n.call(200, "POST /api/letters", textLetter("hello"))
	testkit.Must(0, n.threadOf(alice).ReplyFile(t.Context(), "1", "form", strings.NewReader("when?")))
	n.await("the first file is listed", func(v view) bool { return v.reply(1) != nil })
	n.acknowledge(1)
	testkit.Must(0, n.threadOf(alice).Reply(t.Context(), "2", []byte("and another")))
	n.await("the text", func(v view) bool { return v.reply(2) != nil })
	n.acknowledge(2)
	testkit.Must(0, n.threadOf(alice).ReplyFile(t.Context(), "3", "second", strings.NewReader("where?")))
	n.await("the second file is listed", func(v view) bool { return v.reply(3) != nil })
	n.request("POST /api/fetch", nil)
	n.await("it is saved", func(v view) bool { return v.reply(3).Files[0].Path != "" })
	isTaken := func() bool { return testkit.Must(n.inbox.Replies(t.Context(), n.stream(), 0, 0))[2].Taken }
	if isTaken() {
		t.Fatal("it is received before it was seen")
	}
	n.acknowledge(3)
	testkit.Eventually(t, "the file is received", isTaken)
}

func TestAFileThatAnEarlierReleaseSavedKeepsItsLabel(t *testing.T) {
	t.Parallel()
	n := begun(t)
	n.call(200, "POST /api/letters", textLetter("hello"))
	testkit.Must(n.inbox.ReplyFile(t.Context(), n.stream(), inbox.Attachment{Name: "form", Size: 5}, strings.NewReader("when?"), ""))
	n.acknowledge(1)
	n.request("POST /api/fetch", nil)
	id := n.await("the file is saved", func(v view) bool { return !v.Fetching && v.reply(1) != nil && v.reply(1).Files[0].Path != "" }).reply(1).Reply
	n.stop()
	testkit.Must(0, os.Rename(filepath.Join(n.server.folder, ".label-"+id), filepath.Join(n.server.folder, ".label-1")))
	testkit.Must(n.inbox.Reply(t.Context(), n.server.opened.State.ID(), []byte("later"), ""))
	n.start()
	if v := n.await("both are listed", func(v view) bool { return v.reply(2) != nil }); v.reply(1).Reply != id || v.reply(1).Files[0].Path == "" {
		t.Errorf("the file is listed as %+v", v.reply(1))
	}
}

func TestAReplyThatWasNeverOnScreenIsPlainlyNewInTheNextRun(t *testing.T) {
	t.Parallel()
	n := begun(t)
	n.call(200, "POST /api/letters", textLetter("hello"))
	testkit.Must(n.inbox.Reply(t.Context(), n.stream(), []byte("thanks"), ""))
	for range 2 {
		if reply := n.await("the reply", func(v view) bool { return v.reply(1) != nil }).reply(1); reply.Status != statusNew || reply.Doubtful {
			t.Errorf("it is listed as %+v", reply)
		}
		n.restart()
	}
}

func TestOneChosenFileIsFetched(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	n.call(200, "POST /api/letters", textLetter("hello"))
	for _, name := range []string{"left", "chosen"} {
		testkit.Must(0, n.threadOf(alice).ReplyFile(t.Context(), name, name, strings.NewReader(name)))
	}
	n.acknowledge(1)
	fetch := "POST /api/replies/" + n.await("it is listed", func(v view) bool { return v.reply(2) != nil }).reply(2).Reply + "/fetch"
	n.call(400, fetch, "")
	n.call(404, "POST /api/replies/none/fetch", "")
	n.acknowledge(2)
	saved := n.call(200, fetch, "").Files[0]
	v := n.await("the state has it", func(v view) bool { return v.reply(2).Files[0] == saved })
	if saved.Name != "chosen" || string(testkit.Must(os.ReadFile(saved.Path))) != "chosen" || v.reply(1).Files[0].Path != "" {
		t.Errorf("it has saved %+v, beside %+v", saved, v.reply(1))
	}
}

func TestAReplyThatIsSeenDuringAFetchIsNotNewAgain(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	n.call(200, "POST /api/letters", textLetter("hello"))
	testkit.Must(0, n.threadOf(alice).ReplyFile(t.Context(), "1", "form", strings.NewReader("when?")))
	n.await("the file is listed", func(v view) bool { return v.reply(1) != nil })
	n.server.board.set(func(v *view) { v.Fetching = true }) // a fetch that has yet to reach the inbox

	errNotShown := errors.New("not shown")
	err := n.command().Receive(t.Context(), lanternpost.ReceiveOptions{Has: lanternpost.CannotTell}, func(reply lanternpost.Received) error {
		if !reply.Doubtful {
			t.Error("another program, or the next run after a kill, takes a reply that is on the page for one that was never shown")
		}
		return errNotShown
	})
	if !errors.Is(err, errNotShown) {
		t.Fatal(err)
	}
	n.acknowledge(1)
	n.request("POST /api/fetch", nil)
	if e := n.await("it is saved", func(v view) bool { return v.reply(1).Files[0].Path != "" }).reply(1); e.Status != statusSeen || e.Doubtful {
		t.Errorf("it is listed as %+v", e)
	}
	testkit.Eventually(t, "the file is received", func() bool { return testkit.Must(n.inbox.Replies(t.Context(), n.stream(), 0, 0))[0].Taken })
}

func TestAFileThatIsSeenJustAsItIsSavedStaysSeen(t *testing.T) {
	var v view
	v.takeReply(entry{Reply: "id", Status: statusSeen, Files: []file{{Name: "form"}}})
	v.takeReply(entry{Reply: "id", Status: statusNew, Files: []file{{Name: "form", Path: "saved"}}})
	if e := v.reply(1); e.Status != statusSeen || e.Files[0].Path != "saved" {
		t.Errorf("it is listed as %+v", e)
	}
}
