package page

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

var secondFile = strings.Repeat("x", 300_000)

func letterWithTwoFiles(key, text string) string {
	return formOf(fmt.Sprintf(`{"key":%q,"text":%q,"files":["a","b"]}`, key, text), "1", secondFile)
}

// halfSent ends a codename's program once the text and the first file of a letter have arrived, and comes back under its words.
func halfSent(t *testing.T) (n *newsroom, words string) {
	n = newNewsroom(t, alice)
	testkit.Must(0, n.inbox.Close())
	small := testkit.Must(inbox.Open(t.Context(), inbox.Config{Dir: n.dir, Quota: 200_000}))
	testkit.StartServing(testkit.Must(net.Listen("tcp", n.place)), small.Serve)
	defer small.Close()
	n.inbox = small
	words = n.beginCodename()
	n.request("POST /api/letters", strings.NewReader(letterWithTwoFiles("first visit", "tip")), "Content-Type", formType)
	n.await("the second file is refused", func(v view) bool {
		return len(v.Problems) > 0 && len(v.Entries) > 0 && v.Entries[0].Files[0].Number != 0
	})
	n.expectTips(alice, "tip", "a: 1")
	n.restart()
	testkit.Must(0, small.Close())
	n.startInbox(n.dir)
	n.comeBack(words)
	return n, words
}

func TestACodenamesNewLetterBringsAFileThatWasDeleted(t *testing.T) {
	t.Parallel()
	n, _ := halfSent(t)
	file := testkit.Must(n.inbox.ReadStream(t.Context(), n.stream(), inbox.Ref{}, 0))[1]
	testkit.Must(0, n.inbox.Delete(t.Context(), file.Ref))
	n.call(200, "POST /api/letters", letterWithTwoFiles("second visit", "once more"))
	n.expectTips(alice, "tip", "once more", "a: 1", "b: "+secondFile)
}

func TestACodenamesKeyHoldsAfterAHalfSentLetter(t *testing.T) {
	t.Parallel()
	n, words := halfSent(t)
	count := func() int { return len(testkit.Must(n.inbox.ReadStream(t.Context(), n.stream(), inbox.Ref{}, 0))) }
	n.call(200, "POST /api/letters", letterWithTwoFiles("second visit", "tip"))
	before := count()
	n.comeBack(words)
	n.call(200, "POST /api/letters", letterWithTwoFiles("second visit", "tip"))
	if after := count(); after != before {
		t.Errorf("a repeat under one key has taken the inbox from %d parts to %d", before, after)
	}
}
