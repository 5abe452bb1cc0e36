package page

import (
	"crypto/rand"
	"fmt"
	"net"
	"strings"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

func TestACodenameFinishesAHalfSentLetter(t *testing.T) {
	t.Parallel()
	large := strings.Repeat("x", 300_000)
	letter := func(key, text string) string {
		return formOf(fmt.Sprintf(`{"key":%q,"text":%q,"files":["a","b"]}`, key, text), "1", large)
	}
	for name, retyped := range map[string][]string{"the same text": nil, "another text": {"the tip"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNewsroom(t, alice)
			testkit.Must(0, n.inbox.Close())
			small := testkit.Must(inbox.Open(t.Context(), inbox.Config{Dir: n.dir, Quota: 200_000}))
			testkit.StartServing(testkit.Must(net.Listen("tcp", n.place)), small.Serve)
			defer small.Close()
			n.inbox = small
			words := n.beginCodename()
			n.request("POST /api/letters", strings.NewReader(letter("first visit", "tip")), "Content-Type", formType)
			n.await("the second file is refused", func(v view) bool {
				return len(v.Problems) > 0 && len(v.Entries) > 0 && v.Entries[0].Files[0].Number != 0
			})
			n.expectTips(alice, "tip", "a: 1")
			n.restart()
			testkit.Must(0, small.Close())
			n.startInbox(n.dir)

			n.comeBack(words)
			text, want := append(retyped, "tip")[0], append(append([]string{"tip", "a: 1"}, retyped...), "b: "+large)
			for range 2 { // as when Send is pressed again
				n.call(200, "POST /api/letters", letter("second visit", text))
				n.expectTips(alice, want...)
			}

			n.comeBack(words) // nothing is left of a letter that is whole, so its like is new, in this visit and the next
			for range 2 {
				n.call(200, "POST /api/letters", letter(rand.Text(), text))
				want = append(want, text, "a: 1", "b: "+large)
				n.expectTips(alice, want...)
			}
		})
	}
}
