package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func (r *restorable) remote() (*inbox.Remote, inbox.StreamID) {
	remote := testkit.Must(inbox.Connect(testkit.Must(inbox.LoadConfig(filepath.Join(r.dir, "tips", inbox.ConfigFile)))))
	r.Cleanup(func() { _ = remote.Close() })
	return remote, testkit.Must(remote.Streams(r.Context(), inbox.StreamID{}, 1))[0].ID
}

// held returns the texts and file names that the inbox has.
func (r *restorable) held() string {
	remote, stream := r.remote()
	contents, _ := contentsOf(testkit.Must(remote.ReadStream(r.Context(), stream, inbox.Ref{}, 0)))
	return strings.Join(contents, " ")
}

func (r *restorable) expectHeld(want string) {
	if r.Helper(); r.held() != want {
		r.Errorf("the inbox has %q, want %q", r.held(), want)
	}
}

func (r *restorable) expectAllTaken() {
	r.Helper()
	remote, stream := r.remote()
	for _, reply := range testkit.Must(remote.Replies(r.Context(), stream, 0, 0)) {
		if !reply.Taken {
			r.Fatalf("the source has reply %d, and the inbox still waits", reply.Number)
		}
	}
}

func TestASourceAcrossARestore(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*restorable){
		"it can tell what to send again":                           testWhatToSendAgain,
		"a program can tell what to send again":                    testLossInJSON,
		"a loss beyond the recent list is told":                    testLongLoss,
		"another copy's files have numbers of their own":           testLongLossOfACopy,
		"another copy's part of a long loss is told":               testLongLossOfBothCopies,
		"a long loss of files casts no doubt on messages":          testLongLossOfFilesAlone,
		"a file that has come back is not called gone":             testLongLossAfterAnother,
		"what comes back and goes again is told again":             testLossOfWhatCameBack,
		"a loss of nothing that was sent stops nothing":            testHarmlessLoss,
		"a waiting command tells of another's message":             testLossBesideAWait,
		"a repeat delivers its lost text once":                     testLostTextOfARepeat,
		"a text that was lost without a receipt arrives":           testLostTextWithoutAReceipt,
		"no reply is shown as new twice":                           testRepliesComeOnce,
		"a file that was saved long ago shows as received":         testFileSavedLongAgo,
		"a reply that was never shown has no number":               testSkippedReply,
		"another copy's text in an unfinished one's place is told": testAdoptedText,
		"another copy's lost file is told":                         testAnotherCopysFile,
		"a file that was deleted in mid-download comes back":       testFileDeletedInMidDownload,
		"a saved file shows as received":                           func(r *restorable) { testFetchedFile(r, false) },
		"a file that was saved later shows as received":            func(r *restorable) { testFetchedFile(r, true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newRestorable(t))
		})
	}
}

func testWhatToSendAgain(r *restorable) {
	for _, name := range []string{"a", "b", "c"} {
		r.write(name, []byte(name))
	}
	r.run(`It is file 1\.`, "send", "--file", "a")
	r.backUp()
	r.run(`^Saved: your message\. It is message 2\.\nSaved: b \(1 B\)\. It is file 2\.\n$`, "send", "two", "--file", "b")
	r.run(`It is message 3\.`, "send", "three")
	r.restore()
	r.fails(`Send again messages 2 to 3\.\nSend again file 2\.\nNothing else is gone that this copy of the conversation has seen saved, unless`, "send", "four")

	// No number comes twice, though the inbox gives this file the place of the lost one.
	r.run(`It is message 4\..*It is file 3\.`, "send", "four", "--file", "c")
	r.expectHeld("one a four c")
	r.restore()
	r.fails(`Send again message 4\.\nSend again file 3\.\n`, "replies")
}

func testLossInJSON(r *restorable) {
	r.backUp()
	r.run("Saved", "send", "two", "--file", "big")
	r.restore()
	out, err := r.command("replies", "--json").Output()
	if want := `{"event":"lost","files":[[1,1]],"messages":[[2,2]]}` + "\n"; err == nil || string(out) != want {
		r.Errorf("%v: %s", err, out)
	}
}

// manyPages is more than the recent list holds.
const manyPages = message.MaxRecent + 2

// runWithPages adds the files of some numbers to a send.
func (r *restorable) runWithPages(first, end int, send ...string) {
	for i := first; i < end; i++ {
		r.write(fmt.Sprint("page", i), []byte{1})
		send = append(send, "--file", fmt.Sprint("page", i))
	}
	r.run("Saved", send...)
}

func testLongLoss(r *restorable) {
	r.backUp()
	r.runWithPages(0, manyPages, "send", "two")
	r.restore()
	r.fails(`Send again message 2\.\nSend again files 1 to 130\.\nNothing else`, "replies")
	r.run("^No new replies", "replies")
}

// fillRecentList leaves the source unable to ask about anything that it has sent so far.
func (r *restorable) fillRecentList() {
	remote, stream := r.remote()
	replies, call := make([]inbox.Outgoing, message.MaxRecent), testkit.Random(8)
	for i := range replies {
		replies[i] = inbox.Outgoing{Stream: stream, Body: []byte("text"), Key: fmt.Sprintf("%x %d", call, i)}
	}
	testkit.Must(remote.ReplyAll(r.Context(), replies))
	r.run("text", "replies")
}

func (r *restorable) sendFiles(names ...string) {
	for _, name := range names {
		r.write(name, []byte(name))
		r.run("Saved", "send", "--file", name)
	}
}

func testLongLossOfACopy(r *restorable) {
	r.sendFiles("kept")
	r.backUp()
	own := r.read("conversation.toml")
	r.sendFiles("theirs")
	r.write("conversation.toml", own)
	r.sendFiles("lost")
	r.fillRecentList()
	r.restore()
	r.fails(`: files 2 to 3\.\nSend again files 2 to 3\.\nNothing else`, "replies")
}

func testLongLossOfBothCopies(r *restorable) {
	r.backUp()
	own := r.read("conversation.toml")
	r.run("Saved", "send", "theirs", "--file", "big")
	r.write("conversation.toml", own)
	// The receipts of one send might all come at once, and leave message 1 in the recent list.
	r.runWithPages(0, manyPages/2, "send")
	r.runWithPages(manyPages/2, manyPages, "send")
	r.restore()
	r.fails(`"files":\[\[1,131\]\],"messages":\[\[2,2\]\]}`, "replies", "--json")
}

func testLongLossOfFilesAlone(r *restorable) {
	r.backUp()
	own := r.read("conversation.toml")
	r.run("Saved", "send", "--file", "big")
	r.write("conversation.toml", own)
	r.runWithPages(0, manyPages, "send")
	r.restore()
	r.fails(`"files":\[\[1,131\]\],"messages":\[\]}`, "replies", "--json")
}

func testLongLossAfterAnother(r *restorable) {
	r.backUp()
	r.sendFiles("first", "second")
	r.copyStore("tips/store", "rival")
	r.restore()
	r.fails(`files 1 to 2`, "replies")
	r.sendFiles("third")
	r.backUp()
	r.copyStore("rival", "tips/store")
	r.fails(`got back what it had lost: files 1 to 2\..*Send again file 3\.\nNothing else`, "replies")
	r.fillRecentList()
	r.restore()
	r.expectHeld("one third")
	r.fails(`got back what it had lost: file 3\..*: files 1 to 2\.\nSend again files 1 to 2\.\nNothing else`, "replies")
	r.run(`^No new replies`, "replies")
}

func testLossOfWhatCameBack(r *restorable) {
	r.backUp()
	r.run("Saved", "send", "two")
	r.copyStore("tips/store", "later")
	r.restore()
	r.fails("message 2", "replies")
	r.copyStore("later", "tips/store")
	r.run(`got back what it had lost: message 2\..*Saved`, "send", "three")
	r.restore()
	r.fails(`: messages 2 to 3\.\nSend again messages 2 to 3\.\nNothing else`, "replies")
	r.run(`^No new replies`, "replies")
}

// wentBack is said once of a restore that has taken nothing which the conversation has seen saved.
const wentBack = `On [^\n]* the inbox went back to [^\n]*\n`

func testHarmlessLoss(r *restorable) {
	for _, args := range [][]string{{"replies"}, {"send", "--file", "big"}, {"send", "two"}} {
		r.backUp()
		r.run("is saved", "inbox", "reply", r.stream, "thanks")
		r.run("thanks", "replies")
		r.restore()
		r.run(`^`+wentBack+`(No new replies|(big: [^\n]*\n)*Saved)`, args...)
	}
	r.expectHeld("one big two")
}

func testLossBesideAWait(r *restorable) {
	r.backUp()
	r.run("is saved", "inbox", "reply", r.stream, "Send the rest.")
	r.run("the rest", "replies")
	_, rest := r.startWaiting("replies", "--wait")
	r.run("Saved", "send", "the rest")
	r.restore()
	if said := rest(); !strings.Contains(said, "Send again message 2.") {
		r.Errorf("it said: %s", said)
	}
}

func testLostTextOfARepeat(r *restorable) {
	r.backUp()
	send := []string{"send", "two", "--file", "big"}
	r.startStalled(send...)()
	r.restore()
	r.fails("message 2", send...)
	r.run(`^Saved: your message\. It is message 3\..*Saved: big`, send...)
	r.expectHeld("one two big")
}

// The older file is what a command leaves that dies just before its receipt.
func testLostTextWithoutAReceipt(r *restorable) {
	r.backUp()
	var older []byte
	r.restart(func() {
		r.fails("no progress", "send", "--timeout", "100ms", "two")
		older = r.read("conversation.toml")
	})
	r.run("It is message 2", "send", "two")
	r.write("conversation.toml", older)
	r.run("No new replies", "replies")
	r.restore()
	r.fails(`: message 2\.\nSend again message 2\.`, "send", "three")
	r.run("It is message 3", "send", "three")
	r.run("It is message 4", "send", "two")
	r.expectHeld("one three two")
}

func testRepliesComeOnce(r *restorable) {
	// The source never gets this reply, whose number then goes to another.
	r.copyStore("tips/store", "empty")
	r.run("is saved", "inbox", "reply", r.stream, "the rival")
	r.copyStore("tips/store", "rival")
	r.copyStore("empty", "tips/store")

	const many = message.MaxRecent + 40
	post := func(numbers ...int) {
		remote, stream := r.remote()
		var replies []inbox.Outgoing
		for _, n := range numbers {
			replies = append(replies, inbox.Outgoing{Stream: stream, Body: fmt.Append(nil, "text ", n), Key: fmt.Sprint(n)})
		}
		testkit.Must(remote.ReplyAll(r.Context(), replies))
	}
	for n := range many {
		post(n + 1)
	}
	r.backUp()
	all := "^" + wentBack
	for n := range many {
		all += fmt.Sprintf(`Reply \w{8}:\n  \| text %d\n\n`, n+1)
	}
	r.run(all+"$", "replies")
	post(many + 1)
	r.run(fmt.Sprintf(`^Reply \w{8}:\n  \| text %d\n`, many+1), "replies")
	r.restore()
	post(many+2, many+1)
	r.run(fmt.Sprintf(`^`+wentBack+`Reply \w{8}:\n  \| text %d\n\n$`, many+2), "replies")
	r.expectAllTaken()
	r.run(fmt.Sprintf(`^Reply \w{8}:\n  \| text 1\n.*Reply \w{8}:\n  \| text %d\n\nReply \w{8}:\n  \| text %d\n\nNo new`, many+2, many+1), "replies", "--all")

	r.copyStore("rival", "tips/store")
	post(1)
	r.run(`^`+wentBack+`Reply \w{8}:\n  \| the rival\n\n$`, "replies")
	r.expectAllTaken()

	r.run("Saved", "send", "two")
	r.restore()
	r.fails(`Send again message 2\.\nNothing else`, "replies")
	send := []string{"send", "--key", "k", "yes", "--file", "big"}
	r.startStalled(send...)()
	r.run("^No new replies", "replies")
	r.run("Saved: big", send...)
	r.expectHeld("one yes big")
}

func testFetchedFile(r *restorable, later bool) {
	r.run("is saved", "inbox", "reply", r.stream, "--file", "big")
	r.backUp()
	if later {
		r.run("To save it", "replies")
	}
	r.run("Saved as", "replies", "--all", "--into", "saved")
	r.restore()
	r.run("No new replies", "replies")
	r.expectAllTaken()
}

func testFileSavedLongAgo(r *restorable) {
	r.run("is saved", "inbox", "reply", r.stream, "--file", "big")
	r.backUp()
	r.run("Saved as", "replies", "--into", "saved")
	r.fillRecentList()
	r.restore()
	r.run("^"+wentBack+"No new replies", "replies")
	r.expectAllTaken()
}

func testSkippedReply(r *restorable) {
	post := func(text string) inbox.Ref {
		remote, stream := r.remote()
		return testkit.Must(remote.Post(r.Context(), inbox.Outgoing{Stream: stream, Body: []byte(text), Key: text}))
	}
	r.backUp()
	post("noon")
	r.run("noon", "replies")
	r.restore()
	remote, stream := r.remote()
	r.check(remote.Withdraw(r.Context(), stream, post("typo")))
	post("noon")
	r.run("No new replies", "replies")
	r.run(`^Reply \w{8}:\n  \| noon\n\nNo new`, "replies", "--all")
}

func testAdoptedText(r *restorable) {
	r.backUp()
	r.restart(func() { r.fails("no progress", "send", "--timeout", "100ms", "unfinished") })
	older := r.read("conversation.toml")
	r.run("It is message 2", "send", "two")
	r.write("conversation.toml", older)
	r.run("No new replies", "replies")
	r.restore()
	r.fails(`Send again message 2\.`, "replies")
}

func testAnotherCopysFile(r *restorable) {
	r.backUp()
	older := r.read("conversation.toml")
	r.run("It is file 1", "send", "--file", "big")
	r.write("conversation.toml", older)
	r.run("No new replies", "replies")
	r.restore()
	older = r.read("conversation.toml")
	r.fails(`Send again file 1\.`, "replies")
	r.write("conversation.toml", older)
	r.fails(`"files":\[\[1,1\]\]`, "replies", "--json")
}

func testFileDeletedInMidDownload(r *restorable) {
	ref := r.run(`ref is (\S+)\.`, "inbox", "reply", r.stream, "--file", "big")[1]
	r.backUp()
	r.across(r.command("replies", "--into", "saved"), func() {
		r.run("", "inbox", "withdraw", r.stream, ref)
		r.restart(func() {})
	})
	r.restore()
	r.run(`Reply \w{8}:.*big`, "replies")
}

func TestAnEarlierConversationIsNotConvertedBeforeItsInboxAnswers(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	earlier := testkit.Must(os.ReadFile("../../internal/conversation/testdata/version1.toml"))
	r.write("conversation.toml", earlier)
	if r.fails("error", "send", "--timeout", "2s", "tip"); string(r.read("conversation.toml")) != string(earlier) {
		t.Error("the earlier release can no longer read it")
	}
}
