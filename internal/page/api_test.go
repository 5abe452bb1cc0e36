package page

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

const withFiles = `{"key":"k","text":"hello","for":"alice","files":["a","a","empty"]}`

func TestARepeatedCallDoublesNoLetter(t *testing.T) {
	t.Parallel()
	n, form := begun(t, alice, bob), formOf(withFiles, "one", "two", "")
	var calls sync.WaitGroup
	for range 6 {
		calls.Go(func() {
			if e := n.call(200, "POST /api/letters", form); fmt.Sprint(e.Status, e.Message, e.Files) != "saved1 [{a 3 1 } {a 3 2 } {empty 0 3 }]" {
				t.Errorf("the receipt is %+v", e)
			}
		})
	}
	calls.Wait()
	n.awaitStatuses("saved")
	n.restart()
	n.call(200, "POST /api/letters", form)
	n.call(200, "POST /api/letters", textLetter("hello"))
	n.expectTips(alice, "hello", "a: one", "a: two", "empty: ", "hello")
	n.expectTips(bob, "hello")
}

func TestALetterIsSavedOnlyWithItsReceipts(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	testkit.Must(0, n.inbox.Close())
	regretted := textLetter("regretted")
	first := n.call(202, "POST /api/letters?wait=false", regretted)
	n.call(202, "POST /api/letters?wait=false", formOf(withFiles, "one", "two", ""))
	n.restart()
	n.await("the holdup", func(v view) bool { return v.Awaits == lanternpost.AwaitsInbox })
	n.call(200, "DELETE /api/letters/"+first.Letter, "")
	n.call(404, "DELETE /api/letters/"+first.Letter, "")
	second := n.awaitStatuses("cancelled", "queued").Entries[1].Letter
	for _, saved := range []lanternpost.Saved{{Message: 1}, {File: 1, Name: "a", Size: 3}, {File: 1, Name: "a", Size: 3}, {File: 3, Name: "empty"}} {
		saved.Letter = second
		if testkit.Must(0, n.server.takeReceipt(saved)); n.server.Unsaved() != 1 {
			t.Fatalf("it counts as saved after %+v", saved)
		}
	}
	n.restart()
	n.startInbox(n.dir)
	n.awaitStatuses("saved")
	n.call(200, "POST /api/letters", regretted)
	n.expectTips(alice, "hello", "a: one", "a: two", "empty: ", "regretted")
}

func TestALossIsShownUntilItIsAcknowledged(t *testing.T) {
	t.Parallel()
	n, lost := begun(t, alice), formOf(`{"key":"k","text":"lost","files":["a"]}`, "one")
	n.call(200, "POST /api/letters", textLetter("kept"))
	restore := n.backUp()
	n.call(200, "POST /api/letters", lost)
	restore()
	n.awaitStatuses("saved", "lost")
	n.restart()
	n.call(202, "POST /api/letters", textLetter("next"))
	told := n.await("the loss", func(v view) bool { return v.Loss != nil }).Loss
	if got := fmt.Sprint(told.Messages, told.Files); got != "{[[2 2]] []} {[[1 1]] []}" {
		t.Errorf("the loss is %s", got)
	}
	n.call(404, fmt.Sprintf("POST /api/losses/%d/seen", told.ID+1), "")
	n.call(200, fmt.Sprintf("POST /api/losses/%d/seen", told.ID), "")
	n.call(200, "POST /api/letters", lost)
	n.expectTips(alice, "kept", "next", "lost", "a: one")
}

func TestAReplyStaysNewUntilItIsSeen(t *testing.T) {
	t.Parallel()
	n := begun(t)
	n.call(200, "POST /api/letters", textLetter("hello"))
	for _, body := range []string{"first \xff", "second"} {
		testkit.Must(n.inbox.Reply(t.Context(), n.stream(), []byte(body), ""))
	}
	n.awaitStatuses("saved", "new")
	n.restart()
	if e := n.awaitStatuses("new").Entries[0]; string(e.Body) != "first \xff" || e.Text != "first \ufffd" {
		t.Errorf("the reply is %+v", e)
	}
	n.acknowledge(1)
	n.awaitStatuses("seen", "new")
	n.restart()
	n.awaitStatuses("seen", "new")
}

func TestNoPartOfABadLetterIsQueued(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	bad := []string{
		`{"text":"no key"}`, `{"key":"k"}`, `{"key":"k","text":"x","to":"alice"}`, `{"key":"k","text":"x","for":"carol"}`, "{\"key\":\"k\",\"text\":\"\xff\"}",
		withFiles, formOf(withFiles, "1", "2"), formOf(withFiles, "1", "2", "3", "4"), formOf(textLetter("x"), "unnamed"),
		formOf(`{"key":"k","files":["`+strings.Repeat("n", 256)+`"]}`, "x"),
	}
	whole := formOf(`{"key":"k","files":["a","b"]}`, "first", "second")
	for cut := range len(whole) {
		bad = append(bad, whole[:cut])
	}
	for _, body := range bad {
		n.call(400, "POST /api/letters", body)
	}
	n.call(413, "POST /api/letters", textLetter(strings.Repeat("x", lanternpost.MaxMessageSize)))
	n.stop()
	n.expectEmptyHome()
}

func FuzzUpload(f *testing.F) {
	f.Add(formOf(withFiles, "one", "two", ""))
	f.Fuzz(func(t *testing.T, body string) {
		u, err := readUpload(formType, strings.NewReader(body))
		for i := 0; err == nil && i < len(u.Files); i++ {
			var content []byte
			if content, err = io.ReadAll(u.Files[i].Content); err == nil && (!strings.Contains(body, string(content)) || u.files[i].Size != int64(len(content))) {
				t.Errorf("file %d is %q, of %d bytes", i, content, u.files[i].Size)
			}
		}
		if err != nil && !errors.Is(err, errMalformed) {
			t.Error(err)
		}
	})
}

func TestOnlyThePageItselfReachesTheAPI(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	port := strings.TrimPrefix(n.server.URL(), "http://127.0.0.1")
	_, ticket, _ := strings.Cut(n.server.Link(), "#")
	expect := func(want int, line string, headers ...string) {
		t.Helper()
		if status, answer := n.request(line, nil, headers...); status != want || strings.Contains(string(answer), n.server.Token()) != (want == 200 && line != "GET /") {
			t.Errorf("%s with %q gave %d %.100s", line, headers, status, answer)
		}
	}
	for pattern := range n.server.calls() {
		line := regexp.MustCompile(`\{.*\}`).ReplaceAllString(pattern, "1")
		for _, wrong := range []string{"", "Bearer ", "Bearer " + ticket} {
			expect(401, line, "Authorization", wrong)
		}
		for _, foreign := range [][]string{{"Host", "rebound.example" + port}, {"Origin", "http://127.0.0.1:1"}, {"Origin", "null"}, {"Sec-Fetch-Site", "same-site"}} {
			expect(403, line, foreign...)
			expect(403, "GET /", foreign...)
			expect(403, "POST /api/token", append(foreign, "Ticket", ticket)...)
		}
	}
	expect(200, "GET /", "Authorization", "")
	expect(401, "POST /api/token")
	expect(200, "POST /api/token", "Ticket", ticket)
	expect(401, "POST /api/token", "Ticket", ticket)
}

func TestALockedConversationShowsNothingAndCanBeForgotten(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t, alice)
	n.call(400, "POST /api/open", `{"passphrase":"  "}`)
	n.call(200, "POST /api/open", `{"passphrase":" five words "}`)
	n.call(409, "POST /api/open", `{}`)
	n.call(200, "POST /api/letters", textLetter("hello"))
	n.cfg.Passphrase = "five words"
	n.restart()
	n.call(200, "POST /api/fetch", "")
	n.cfg.Passphrase = ""
	n.restart()
	n.call(403, "POST /api/open", `{}`)
	n.call(409, "POST /api/letters", textLetter("hello"))
	n.call(200, "POST /api/forget", "")
	n.expectEmptyHome()
}

func TestAFileStreamsToDiskAndForgettingDoesNotWaitForIt(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	endless, feed := io.Pipe()
	var calls sync.WaitGroup
	defer calls.Wait()
	defer feed.Close()
	start := formOf(`{"key":"k","files":["a"]}`, strings.Repeat("x", 5<<20))[:5<<20]
	calls.Go(func() {
		n.request("POST /api/letters", io.MultiReader(strings.NewReader(start), endless), "Content-Type", formType)
	})
	testkit.Eventually(t, "the start is on disk", func() bool {
		copies := testkit.Must(filepath.Glob(n.home + "/.*.note"))
		return copies != nil && testkit.Must(os.Stat(copies[0])).Size() > 2<<20
	})
	own := filepath.Join(n.server.folder, "notes.txt")
	testkit.Must(0, errors.Join(os.Mkdir(n.server.folder, 0o700), os.WriteFile(own, nil, 0o600), os.WriteFile(filepath.Join(n.server.folder, "reply-1-0123abcd-form"), []byte("x"), 0o600)))
	n.call(200, "POST /api/forget", "")
	testkit.Must(0, os.Remove(own))
	n.call(200, "POST /api/forget", "")
	n.stop()
	n.expectEmptyHome()
}

func TestTheBoardDropsOnlyWhatIsSettled(t *testing.T) {
	for _, text := range []string{"", strings.Repeat("x", 1<<20)} {
		v := view{Entries: []entry{{Letter: "l", Status: statusQueued}, {Reply: "1", Status: statusNew}}}
		for number := range uint64(2 * mostEntries) {
			v.takeReply(entry{Reply: fmt.Sprint(number + 2), Status: statusSeen, Text: text})
		}
		if len(v.Entries) > mostEntries || (len(v.Entries)-2)*len(text) > mostBytes || v.find("l", "") == nil || v.find("", "1") == nil {
			t.Errorf("it has %d entries of %d bytes", len(v.Entries), len(text))
		}
	}
}

func TestThePageNeedsNoServersCode(t *testing.T) {
	imports := testkit.Must(exec.Command("go", "list", "-deps", ".").Output())
	if found := regexp.MustCompile(`lanternpost/(inbox|internal/(relay|authority|lab))\S*`).FindAll(imports, -1); found != nil {
		t.Errorf("it imports %s", found)
	}
}
