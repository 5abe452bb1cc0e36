package page

import (
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestASecondTabJoinsTheFirst(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), newNewsroom(t)
	n.beginCodename()
	n.call(200, "POST /api/letters", textLetter("the tip"))
	v.visit(n, "Saved.")
	second := v.Browser().MustPage(n.server.URL())
	testkit.Eventually(t, "it shows the conversation", func() bool {
		text, err := second.Eval(`() => document.body.innerText`)
		return err == nil && strings.Contains(text.Value.Str(), "the tip")
	})
}

func TestACodenameIsShownNoNumbersThatItsCountsCouldBelie(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), newNewsroom(t)
	n.beginCodename()
	n.call(200, "POST /api/letters", textLetter("the tip"))
	if v.visit(n, "Saved."); v.Shows("#thread", "message 1") {
		t.Error("its letter has a number")
	}
}

func TestTheWrongInvitationCanBeReplaced(t *testing.T) {
	t.Parallel()
	v, n, other := newVisitor(t), begun(t, alice), newNewsroom(t, alice)
	n.call(200, "POST /api/letters", textLetter("the tip"))
	n.call(409, "DELETE /api/invitation", "")
	n.cfg.Conversation.Invitation = nil
	n.restart()
	v.visit(n, "Which newsroom?")
	resume := func(invitation, outcome string) {
		v.Write("invitation", invitation)
		v.Press("Continue")
		v.Sees("already holds a conversation")
		v.Press("Go on with it")
		v.Sees(outcome)
	}
	resume(other.invitation, "is with another newsroom")
	v.Press("Use another invitation")
	v.Sees("Which newsroom?")
	resume(n.invitation, "Write to the newsroom")
}

func TestABanIsToldOnceAndPlainly(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t, alice)
	n.call(200, "POST /api/letters", textLetter("the tip"))
	testkit.Must(0, n.inbox.Ban(t.Context(), n.stream(), true))
	n.call(202, "POST /api/letters", textLetter("more"))
	v.visit(n, "It may have arrived before the newsroom blocked")
	if text := v.MustElement("body").MustText(); strings.Count(text, "Keep your own copy") != 1 || strings.Contains(text, "try again") || strings.Contains(text, "keep Lanternpost running") {
		t.Errorf("it says %s", text)
	}
}
