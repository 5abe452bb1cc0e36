package page

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/invitation"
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

// invite has the next run begin with an invitation that no newsroom key has signed.
func (n *newsroom) invite(reporters ...seal.Card) {
	later := invitation.Invitation{Inbox: n.cfg.Conversation.Invitation.Inbox(), Reporters: reporters, Authorities: []network.Authority{{Key: n.inbox.Key(), Address: "127.0.0.1:1"}}}
	text, _, err := later.Encode()
	n.cfg.Conversation.Invitation = testkit.Must(lanternpost.ParseInvitation(testkit.Must(text, err)))
}

func TestACodenameIsWarnedOfARepeatFromAnEarlierVisit(t *testing.T) {
	t.Parallel()
	for name, letter := range map[string]string{"a text": `{"key":%q,"text":"tip"}`, "a file": formOf(`{"key":%q,"files":["a"]}`, "1")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNewsroom(t, alice)
			words := n.beginCodename()
			warns := func(key string) bool {
				_, answer := n.request("POST /api/letters", strings.NewReader(fmt.Sprintf(letter, key)), "Content-Type", kindOf(letter))
				return strings.Contains(string(answer), "under a new key")
			}
			warns("first")
			n.invite(bob.Card())
			n.comeBack(words)
			if !warns("first") {
				t.Error("bob cannot open the repeat, and nothing says so")
			}
			n.expectTips(bob)
			if once, again := warns("second"), warns("second"); once || again {
				t.Error("a letter of this visit got a warning")
			}
		})
	}
}

func TestThePageWarnsOfARepeatThatACommandDelivers(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	n.call(200, "POST /api/letters", `{"key":"key","text":"tip"}`)
	n.invite(bob.Card())
	n.cfg.Conversation.NewReporters = true
	n.restart()
	testkit.Must(0, n.server.sending.suspend(func() error {
		n.call(202, "POST /api/letters?wait=false", `{"key":"key","text":"tip"}`)
		n.call(202, "POST /api/letters?wait=false", textLetter("new"))
		return n.command().Flush(t.Context())
	}))
	n.awaitStatuses("saved", "saved")
	if letters := n.server.board.since(0).Entries; letters[0].Warning == "" || letters[1].Warning != "" {
		t.Errorf("the repeat has the warning %q, and the new letter %q", letters[0].Warning, letters[1].Warning)
	}
}
