package page

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/invitation"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

// inviteUnder restarts the page with an invitation that has a masthead of alice and bob.
func (n *newsroom) inviteUnder(editor *seal.NewsroomKey) seal.Masthead {
	first := testkit.Must(editor.Sign(seal.Cards{alice.Card(), bob.Card()}, seal.Stamp{}, time.Now(), time.Hour))
	invited := invitation.Invitation{Inbox: n.cfg.Conversation.Invitation.Inbox(), Reporters: first.Reporters, Stamp: first.Stamp, Authorities: []network.Authority{{Key: n.inbox.Key(), Address: "127.0.0.1:1"}}}
	text, _, err := invited.Encode()
	n.cfg.Conversation.Invitation = testkit.Must(lanternpost.ParseInvitation(testkit.Must(text, err)))
	n.restart()
	return first
}

func TestThePageTellsOfARevokedKey(t *testing.T) {
	t.Parallel()
	v, n, editor := newVisitor(t), newNewsroom(t), seal.NewNewsroomKey()
	first := n.inviteUnder(editor)
	n.call(200, "POST /api/open", "{}")
	n.call(200, "POST /api/letters", textLetter("for both"))
	v.visit(n, "Saved.")
	v.MustElement("#for").MustSelect("alice")

	second := testkit.Must(editor.Sign(seal.Cards{bob.Card()}, first.Stamp, time.Now(), time.Hour))
	testkit.Must(0, n.inbox.SetMasthead(t.Context(), second.Text()))
	v.Sees("revoked the earlier key of alice")
	if v.Shows("#for", "alice") || !v.MustEval(`() => !document.getElementById("choice").hidden && document.getElementById("for").selectedIndex === 0`).Bool() {
		t.Error("a draft for alice could go to another without a new choice")
	}
	n.call(200, "POST /api/letters", textLetter("for bob"))
	n.awaitStatuses(statusSaved, statusSaved)
	n.expectTips(alice, "for both")
	n.expectTips(bob, "for both", "for bob")
}

// A published invitation outlasts a revocation.
func TestAFirstLetterLearnsOfARevokedKeyBeforeItIsSealed(t *testing.T) {
	t.Parallel()
	v, n, editor := newVisitor(t), newNewsroom(t), seal.NewNewsroomKey()
	second := testkit.Must(editor.Sign(seal.Cards{bob.Card()}, n.inviteUnder(editor).Stamp, time.Now(), time.Hour))
	testkit.Must(0, n.inbox.SetMasthead(t.Context(), second.Text()))
	n.server.learningPatience = testkit.Patience
	n.beginCodename()
	v.visit(n, "Who is it for?")
	large := filepath.Join(t.TempDir(), "large.bin") // so that the refusal comes during its upload
	testkit.Must(0, os.WriteFile(large, make([]byte, 4<<20), 0o600))
	v.MustElement("#picker").MustSetFiles(large)
	v.Write("text", "a tip")
	v.MustElement("#for").MustSelect("All the reporters")
	v.Press("send")
	v.Sees("Nothing was sent, since the newsroom has changed its reporters")
	v.Sees("It has revoked the earlier key of alice")
	v.Press("Remove")
	v.MustElement("#for").MustSelect("All the reporters")
	v.Press("send")
	v.Sees("Saved.")
	n.expectTips(alice)
	n.expectTips(bob, "a tip")
}

func TestThePageSaysHowToSendWhatWasSealedForARevokedKey(t *testing.T) {
	t.Parallel()
	v, n, editor := newVisitor(t), newNewsroom(t), seal.NewNewsroomKey()
	second := testkit.Must(editor.Sign(seal.Cards{bob.Card()}, n.inviteUnder(editor).Stamp, time.Now(), time.Hour))
	testkit.Must(0, n.inbox.SetMasthead(t.Context(), second.Text()))
	testkit.Must(0, n.inbox.Close()) // so that the letter is queued before the news comes
	n.server.learningPatience = time.Millisecond
	n.beginCodename()
	n.call(202, "POST /api/letters?wait=false", textLetter("a tip"))
	n.startInbox(n.dir)
	n.await("the page knows the reporters", func(v view) bool { return len(v.Reporters) == 1 })
	v.visit(n, "can never be sent")
	v.Press("Stop sending")
	v.Sees("Stopped.")
	v.Press("Write it again")
	v.Press("send")
	v.Sees("Saved.")
	n.expectTips(alice)
	n.expectTips(bob, "a tip")
}
