package desk

import (
	"strings"
	"testing"

	"github.com/go-rod/rod/lib/input"

	"lanternpost/inbox"
	"lanternpost/internal/reporter"
	"lanternpost/internal/testkit"
)

func TestThePageOffersToWithdrawTheRepliesThatWait(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, false), n.newSource().send("", "the minutes")
	testkit.Must(0, a.Thread(s.id).Reply(n.ctx, "1", []byte("meet me")))
	testkit.Must(0, b.Thread(s.id).Reply(n.ctx, "1", []byte("at noon")))
	testkit.Must(0, b.SendFile(n.ctx, s.id, &reporter.Enclosure{Key: "2", Content: strings.NewReader("a map")}))
	_, tab := a.visitWide(t)
	tab.Press(s.name)
	tab.Sees("at noon")
	tab.Press("delete")
	tab.Sees("A codename confirms no reply")
	tab.TabTo("also-withdraw")
	tab.Keyboard.MustType(input.Space)
	tab.Press("yes")
	tab.Sees("Deleted 1 source.")
	s.expectTips(0)
	s.expectReplies("")
}

func TestADeletionCountsAndSparesTheRepliesThatItsReporterCannotRead(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, false), n.newSource().send("", "for all")
	b.check(bob.Card())
	mark := a.list()[0].Mark
	testkit.Must(0, b.Thread(s.id).Reply(n.ctx, "1", []byte("his")))
	testkit.Must(0, b.SendFile(n.ctx, s.id, &reporter.Enclosure{Attachment: inbox.Attachment{Name: "map"}, Key: "2", Content: strings.NewReader("a map")}))
	claim := testkit.Must(a.Claim(n.ctx, s.id))
	expectError(t, claim.Delete(n.ctx, s.id, mark, reporter.Also{Withdraw: true}), reporter.ErrChanged)
	if listed := a.list()[0]; listed.Waiting != 2 {
		t.Errorf("the dialog would count %d replies", listed.Waiting)
	}
	expectError(t, claim.Delete(n.ctx, s.id, a.list()[0].Mark, reporter.Also{Withdraw: true}), reporter.ErrRepliesStay)
	s.expectReplies("bob: his | bob: map")
}

func TestADeletionWithdrawsTheReplyOfAColleagueWhomItsReporterHasYetToCheck(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, false), n.newSource().send("", "for all")
	testkit.Must(0, b.Thread(s.id).Reply(n.ctx, "1", []byte("his")))
	a.Desk = reporter.NewDesk(a.Remote, alice)
	mark, claim := a.list()[0].Mark, testkit.Must(a.Claim(n.ctx, s.id))
	testkit.Must(0, claim.Delete(n.ctx, s.id, mark, reporter.Also{Withdraw: true}))
	s.expectReplies("")
}

func TestADeletionSaysWhichRepliesItMayNotWithdraw(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, false), n.newSource().send("", "for both")
	testkit.Must(0, a.Thread(s.id).Reply(n.ctx, "1", []byte("hers")))
	testkit.Must(0, b.Thread(s.id).Reply(n.ctx, "1", []byte("his")))
	s.send("bob", "for him")
	mark, claim := a.list()[0].Mark, testkit.Must(a.Claim(n.ctx, s.id))
	expectError(t, claim.Delete(n.ctx, s.id, mark, reporter.Also{Withdraw: true}), reporter.ErrRepliesStay)
	s.expectTips(1)
	s.expectReplies("bob: his")
}
