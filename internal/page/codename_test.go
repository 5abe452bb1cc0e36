package page

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/codename"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/invitation"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

func wordsBody(words string) string { return fmt.Sprintf(`{"words":%q}`, words) }

func (n *newsroom) drawWords() string {
	var drawn struct{ Words []string }
	_, answer := n.request("POST /api/codename", nil)
	testkit.Must(0, json.Unmarshal(answer, &drawn))
	return strings.Join(drawn.Words, " ")
}

func (n *newsroom) beginCodename() (words string) {
	words = n.drawWords()
	n.call(200, "POST /api/codename/begin", wordsBody(words))
	return words
}

// comeBack returns the state once all earlier replies are there.
func (n *newsroom) comeBack(words string) view {
	n.Helper()
	n.restart()
	n.call(200, "POST /api/codename/return", wordsBody(words))
	return n.await("it has caught up", func(v view) bool { return v.Had != nil && !v.CatchingUp })
}

func (n *newsroom) refuses(line, words, want string) {
	n.Helper()
	if _, answer := n.request(line, strings.NewReader(wordsBody(words))); !bytes.Contains(answer, []byte(want)) || n.server.board.phase() != phaseNew {
		n.Errorf("%s gave %s in the phase %s, want %s", line, answer, n.server.board.phase(), want)
	}
}

func (v view) replyTexts() (texts []string) {
	for place := 1; v.reply(place) != nil; place++ {
		texts = append(texts, v.reply(place).Text)
	}
	return texts
}

func (n *newsroom) expectVisit(v view, want had, replies ...string) {
	n.Helper()
	if *v.Had != want || !slices.Equal(v.replyTexts(), replies) {
		n.Errorf("the inbox has had %+v, with the replies %q, want %+v and %q", *v.Had, v.replyTexts(), want, replies)
	}
}

func TestACodenameReturnsToAllItsRepliesAndWritesNothing(t *testing.T) {
	t.Parallel()
	n, content := newNewsroom(t, alice), string(testkit.Random(1_500_000))
	words, first := n.beginCodename(), formOf(`{"key":"k","text":"tip","files":["a","a"]}`, "1", content)
	n.call(200, "POST /api/letters", first)
	n.call(200, "POST /api/letters", textLetter("yes"))
	thread := n.threadOf(alice)
	testkit.Must(0, errors.Join(thread.Reply(t.Context(), "1", []byte("who?")), thread.ReplyFile(t.Context(), "2", "é/form", strings.NewReader(content))))
	for _, e := range n.awaitStatuses(statusSaved, statusSaved, statusNew, statusNew).Entries[2:] {
		n.call(200, "POST /api/replies/"+e.Reply+"/seen", "")
	}
	for range 2 {
		v := n.comeBack(strings.ToUpper(words))
		n.expectVisit(v, had{2, 2}, "who?", "")
		if status, file := n.request("GET /api/replies/"+v.reply(2).Reply+"/file", nil); status != 200 || string(file) != content {
			t.Errorf("the file gave %d %.100q", status, file)
		}
		n.await("its sender shows", func(v view) bool { return v.reply(2).From == "alice" && v.reply(2).Files[0].Name == "é/form" })
		n.call(409, "POST /api/replies/"+v.reply(2).Reply+"/fetch", "")
		n.call(409, "POST /api/fetch", "")
		n.call(404, "GET /api/replies/"+v.reply(1).Reply+"/file", "")
		n.call(200, "POST /api/letters", first) // as by a program that is in doubt
		n.expectEmptyHome()
	}
	n.call(200, "POST /api/letters", textLetter("yes"))
	n.expectTips(alice, "tip", "a: 1", "a: "+content, "yes", "yes")

	testkit.Must(0, n.inbox.DeleteStream(t.Context(), n.stream())) // which takes every reply that counts as received
	n.expectVisit(n.comeBack(words), had{3, 2}, "who?", "")
	for _, reply := range testkit.Must(n.inbox.Replies(t.Context(), n.stream(), 0, 0)) {
		if fmt.Sprint(reply.Fate) != "waiting" {
			t.Errorf("a reply is %v", reply.Fate)
		}
	}
}

func TestWrongWordsSaySoAndBeginNothing(t *testing.T) {
	t.Parallel()
	const begin, comeBack = "POST /api/codename/begin", "POST /api/codename/return"
	n, other := newNewsroom(t), strings.Join(codename.Draw().Words(), " ")
	n.refuses(begin, other, "wrong_words")
	n.refuses(comeBack, other, "wrong_words")
	n.refuses(comeBack, "one two", "mistyped")
	unused := n.beginCodename()
	n.restart()
	n.refuses(begin, unused, "wrong_words")
	n.refuses(comeBack, unused, "nothing that you sent under them was saved")
	if streams := testkit.Must(n.inbox.Streams(t.Context(), inbox.StreamID{}, 0)); len(streams) > 0 {
		t.Errorf("the inbox has %+v", streams)
	}

	words := n.beginCodename()
	n.call(200, "POST /api/letters", textLetter("tip"))
	stream := n.stream()
	n.restart()
	testkit.Must(0, n.inbox.Ban(t.Context(), stream, true))
	n.refuses(comeBack, words, "has blocked this conversation")
	testkit.Must(0, errors.Join(n.inbox.Ban(t.Context(), stream, false), n.inbox.Close()))
	n.server.rejoinPatience = time.Second
	n.refuses(comeBack, words, `"unanswered"`)
	n.startInbox(n.dir)
	n.expectVisit(n.comeBack(words), had{1, 0})
	n.expectEmptyHome()
}

func TestTwoComputersShareACodename(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	words := n.beginCodename()
	n.call(200, "POST /api/letters", textLetter("0"))
	other := *n
	other.start()
	other.call(200, "POST /api/codename/return", wordsBody(words))
	var writing sync.WaitGroup
	want := []string{"0"}
	for i, computer := range []*newsroom{n, &other} {
		texts := strings.Fields(fmt.Sprintf("%d.1 %[1]d.2 %[1]d.3 %[1]d.4", i))
		want = append(want, texts...)
		writing.Go(func() {
			for _, text := range texts {
				computer.call(200, "POST /api/letters", textLetter(text))
			}
		})
	}
	writing.Wait()
	var got []string
	for _, m := range testkit.Must(n.inbox.ReadStream(t.Context(), n.stream(), inbox.Ref{}, 0)) {
		got = append(got, string(m.Body))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("the inbox has %q, want %q", got, want)
	}
	testkit.Must(n.inbox.Post(t.Context(), inbox.Outgoing{Stream: n.stream(), Body: []byte("both"), Erase: true}))
	for _, computer := range []*newsroom{n, &other} {
		computer.await("the reply has come", func(v view) bool { return v.reply(1) != nil && v.reply(1).Text == "both" })
	}
	n.expectVisit(n.comeBack(words), had{9, 0}, "both")
}

func TestACodenameAcrossRestores(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t, alice)
	restoreEmpty, words := n.backUp(), n.beginCodename()
	n.call(200, "POST /api/letters", textLetter("one"))
	testkit.Must(0, n.threadOf(alice).Reply(t.Context(), "1", []byte("early")))
	restoreAway, restoreVisiting := n.backUp(), n.backUp()
	n.call(200, "POST /api/letters", textLetter("two"))
	testkit.Must(0, n.threadOf(alice).Reply(t.Context(), "2", []byte("lost")))

	n.expectVisit(n.comeBack(words), had{2, 0}, "early", "lost")
	restoreVisiting()
	told := n.await("the loss of an earlier visit's message is told", func(v view) bool { return v.Loss != nil }).Loss
	if fmt.Sprint(told.Messages.Runs) != "[[2 2]]" {
		t.Errorf("it tells of %+v", told)
	}
	n.call(200, fmt.Sprintf("POST /api/losses/%d/seen", told.ID), "")
	testkit.Must(0, n.threadOf(alice).Reply(t.Context(), "3", []byte("late")))
	n.await("each reply shows once", func(v view) bool { return slices.Equal(v.replyTexts(), []string{"early", "lost", "late"}) })
	n.call(200, "POST /api/letters", textLetter("two again"))
	n.expectTips(alice, "one", "two again")
	testkit.Must(0, n.inbox.DeleteStream(t.Context(), n.stream()))
	n.expectVisit(n.comeBack(words), had{2, 0}, "early", "late")

	n.restart()
	restoreAway()
	n.expectVisit(n.comeBack(words), had{1, 0}, "early")
	n.restart()
	restoreEmpty()
	n.refuses("POST /api/codename/return", words, "or the newsroom has lost it")
}

func TestACodenameFollowsTheNewsroomKeyFromAnOldInvitation(t *testing.T) {
	t.Parallel()
	n, editor := newNewsroom(t), seal.NewNewsroomKey()
	first := testkit.Must(editor.Sign(seal.Cards{alice.Card(), bob.Card()}, seal.Stamp{}, time.Now(), time.Hour))
	invited := invitation.Invitation{Inbox: n.cfg.Conversation.Invitation.Inbox(), Reporters: first.Reporters, Stamp: first.Stamp, Authorities: []network.Authority{{Key: n.inbox.Key(), Address: "127.0.0.1:1"}}}
	text, _, err := invited.Encode()
	n.cfg.Conversation.Invitation = testkit.Must(lanternpost.ParseInvitation(testkit.Must(text, err)))
	n.restart()
	words := n.beginCodename()
	n.call(200, "POST /api/letters", textLetter("for both"))
	thief := n.threadOf(alice)
	testkit.Must(0, errors.Join(thief.Reply(t.Context(), "1", []byte("meet me")), thief.ReplyFile(t.Context(), "2", "map", strings.NewReader("here"))))
	testkit.Must(0, n.threadOf(bob).Reply(t.Context(), "3", []byte("thanks")))
	testkit.Must(0, n.inbox.SetMasthead(t.Context(), testkit.Must(editor.Sign(seal.Cards{bob.Card()}, first.Stamp, time.Now(), time.Hour)).Text()))

	n.restart()
	n.call(200, "POST /api/codename/return", wordsBody(words))
	if v := n.server.board.since(0); !slices.Equal(v.Reporters, []string{"bob"}) || !strings.Contains(v.News, "revoked the earlier key of alice") {
		t.Errorf("it opens with %q and %q", v.Reporters, v.News)
	}
	v := n.await("it has caught up", func(v view) bool { return !v.CatchingUp })
	n.expectVisit(v, had{1, 0}, "", "", "thanks")
	n.call(500, "GET /api/replies/"+v.reply(2).Reply+"/file", "")
	n.await("both are withheld", func(v view) bool { return v.reply(1).Rejected != "" && v.reply(2).Rejected != "" })
	n.call(200, "POST /api/letters", textLetter("for bob"))
	n.expectTips(alice, "for both")
	n.expectTips(bob, "for both", "for bob")
}

func TestACodenameLeavesTheFoldersConversationAlone(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.call(200, "POST /api/open", `{"passphrase":"five words"}`)
	n.call(200, "POST /api/letters", textLetter("from the file"))
	n.cfg.Conversation.Invitation, n.cfg.EraseState = nil, func() error { return errors.New("it has erased another's state") }
	invite := func() {
		n.restart()
		n.call(409, "POST /api/open", "{}")
		n.call(409, "POST /api/codename", "")
		n.call(400, "POST /api/invitation", `{"text":"hello"}`)
		for _, status := range []int{200, 409} {
			n.call(status, "POST /api/invitation", string(testkit.Must(json.Marshal(map[string]string{"text": n.invitation}))))
		}
	}
	invite()
	n.beginCodename()
	n.call(200, "POST /api/letters", textLetter("from memory"))
	n.call(200, "POST /api/forget", "")
	invite()
	n.call(403, "POST /api/open", "{}")
	n.await("it asks for the passphrase", func(v view) bool { return v.Phase == phaseLocked })
	n.call(200, "POST /api/open", `{"passphrase":"five words"}`)
}

// BenchmarkReturn times a codename's return up to its last sealed reply, through relays on loopback.
func BenchmarkReturn(b *testing.B) {
	for _, replies := range []int{3, 100, 1000} {
		b.Run(fmt.Sprint("replies=", replies), func(b *testing.B) {
			n := newNewsroom(b, alice)
			words := n.beginCodename()
			n.call(200, "POST /api/letters", textLetter("tip"))
			thread := n.threadOf(alice)
			for range replies {
				testkit.Must(0, thread.Reply(b.Context(), rand.Text(), bytes.Repeat([]byte("x"), 500)))
			}
			repeatWarm(b, func() {
				if got := len(n.comeBack(words).Entries); got != replies {
					b.Fatalf("%d replies", got)
				}
			})
		})
	}
}

func TestAFailedDownloadChangesNothingOfItsReply(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t, alice)
	n.beginCodename()
	n.call(200, "POST /api/letters", textLetter("a tip"))
	testkit.Must(0, n.threadOf(alice).ReplyFile(t.Context(), "1", "form.txt", strings.NewReader("when?")))
	offered := n.await("the file is offered", func(v view) bool { return v.reply(1) != nil })
	line := "GET /api/replies/" + offered.reply(1).Reply + "/file"
	if status, answer := n.request(line, nil); status != 200 {
		t.Fatalf("the download gave %s", answer)
	}
	testkit.Must(0, n.inbox.Ban(t.Context(), n.stream(), true))
	testkit.Eventually(t, "the ban stops a download", func() bool { status, _ := n.request(line, nil); return status != 200 })
	if e := n.server.board.since(0).reply(1); e.From != "alice" || e.Files[0].Name != "form.txt" {
		t.Errorf("the reply has become %+v", e)
	}
}
