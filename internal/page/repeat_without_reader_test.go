package page

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

func TestThePageWarnsOfARepeatThatMayHaveNoReader(t *testing.T) {
	t.Parallel()
	for name, letter := range map[string]string{"a text": `{"key":%q,"text":"tip"}`, "a file": formOf(`{"key":%q,"files":["a"]}`, "1")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, editor, carol := newNewsroom(t), seal.NewNewsroomKey(), testkit.Must(seal.NewKey("carol"))
			second := testkit.Must(editor.Sign(seal.Cards{carol.Card()}, n.inviteUnder(editor).Stamp, time.Now(), time.Hour))
			warns := func(key string) bool {
				_, answer := n.request("POST /api/letters", strings.NewReader(fmt.Sprintf(letter, key)), "Content-Type", kindOf(letter))
				if !strings.Contains(string(answer), `"status":"saved"`) {
					t.Fatalf("the answer is %s", answer)
				}
				return strings.Contains(string(answer), "under a new key")
			}
			n.call(200, "POST /api/open", "{}")
			if once, again := warns("first"), warns("first"); once || again {
				t.Error("a letter that has its readers got a warning")
			}
			testkit.Must(0, n.inbox.SetMasthead(t.Context(), second.Text()))
			n.await("the page knows the reporters", func(v view) bool { return len(v.Reporters) == 1 })
			n.restart()
			if !warns("first") {
				t.Error("carol cannot open the repeat, and nothing says so")
			}
			n.expectTips(carol)
			if warns("second") {
				t.Error("a new letter got a warning")
			}
		})
	}
}
