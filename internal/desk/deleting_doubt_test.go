package desk

import (
	"testing"

	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

func (s *seat) delete(of *source) error {
	s.list()
	return s.Delete(s.n.ctx, of.id, s.Source(of.id).Mark, false)
}

// knowOnly gives the reporter a new folder, which has never had any other card.
func (s *seat) knowOnly(cards ...seal.Card) {
	s.dir = s.n.TempDir()
	s.check(cards...)
}

func TestADeletionPassesNoTakeOfANewColleague(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, c, s := n.seat(alice, true), n.seat(carol, false), n.newSource().send("", "the minutes")
	a.knowOnly(cards[:2]...)
	testkit.Must(0, c.Assign(n.ctx, s.id, 0, "carol"))
	expectError(t, a.delete(s), reporter.ErrStrangersTake)
	s.expectTips(1)
	testkit.Must(0, c.Assign(n.ctx, s.id, 1, ""))
	expectError(t, a.delete(s), nil)
}

func TestANewColleagueSeesAClaim(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, c, s := n.seat(alice, true), n.seat(carol, false), n.newSource().send("", "the minutes")
	a.knowOnly(cards[:2]...)
	testkit.Must(0, n.sign(a.dir, cards...))
	testkit.Must(a.Claim(n.ctx, s.id))
	expectError(t, c.Assign(n.ctx, s.id, 0, "carol"), reporter.ErrOvertaken)
}

func TestADeletionPassesNoTakeFromAPrivateTip(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, false), n.newSource().send("bob", "first word").send("", "junk")
	expectError(t, a.delete(s), nil) // there is no note that she cannot open
	testkit.Must(0, b.Assign(n.ctx, s.id, 0, "bob"))
	s.send("", "the minutes")
	expectError(t, a.delete(s), reporter.ErrMayBeTaken)
	s.expectTips(2)

	testkit.Must(0, a.Assign(n.ctx, s.id, 0, "alice"))
	expectOwner(t, "alice", b)
	expectError(t, a.delete(s), nil)
}

func TestATakeThatIsRefusedIsNotInForce(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b := n.seat(alice, true), n.seat(bob, false)
	for nth, met := int32(1), true; met; nth++ {
		s := n.newSource().send("", "lottery")
		a.list()
		var taken error
		met = n.interleave(nth, func() { taken = b.Assign(n.ctx, s.id, 0, "bob") }, func() { _ = a.Delete(n.ctx, s.id, a.Source(s.id).Mark, false) })
		s.send("", "more news")
		for _, seat := range []*seat{a, b} {
			if seat.list(); (seat.Source(s.id).TakenBy == "bob") != (taken == nil) {
				t.Errorf("at call %d the Take gave %v, and %s is told that %q has the source", nth, taken, seat.Name(), seat.Source(s.id).TakenBy)
			}
		}
	}
}
