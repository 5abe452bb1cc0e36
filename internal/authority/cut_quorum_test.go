package authority

import (
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// cutQuorum founds a network, and has three of its four authorities hear only one relay from then on.
func cutQuorum(t *testing.T, hearsTheFourth bool) (n *testNetwork, inside []*testMember, cutAt time.Time) {
	n = newNetwork(t, 4)
	inside = n.members[:3]
	prober := &cutProber{testNetwork: n, spared: n.relays[0].identity.ID()}
	for _, m := range inside {
		m.prober = prober
	}
	n.start(n.members...)
	n.found()
	n.members[3].frozen.set(!hearsTheFourth)
	t.Cleanup(func() { n.members[3].frozen.set(false) })
	cutAt = time.Now()
	prober.cut.Store(true)
	for _, m := range inside {
		m.hurry()
	}
	return n, inside, cutAt
}

func TestACutOffQuorumKeepsTheOthersListedUntilItsOperatorsGiveThemUp(t *testing.T) {
	t.Parallel()
	for name, hearsTheFourth := range map[string]bool{"one authority is beyond the cut": false, "no authority is": true} {
		t.Run(name, func(t *testing.T) {
			n, inside, cutAt := cutQuorum(t, hearsTheFourth)
			for time.Since(cutAt) < 48*testAbsence {
				n.advance(1)
			}
			for epoch, doc := range n.seen {
				if len(doc.Relays) != testRelays {
					t.Fatalf("epoch %d lists %d of %d relays", epoch, len(doc.Relays), testRelays)
				}
			}
			for _, m := range inside {
				if reachable := m.running.Load().status().Reachable; reachable != testRelays {
					t.Fatalf("it would vote for %d relays", reachable)
				}
				n.says(m, "forget-silent")
			}
			for _, m := range inside {
				testkit.Must(m.operator().ForgetSilent())
			}
			n.until("the silent relays to go", func(doc *consensus.Document) bool { return len(doc.Relays) == 1 })
		})
	}
}

func TestADeadRelayIsNotWaitedForWhileMostAnswer(t *testing.T) {
	g, doc, start := newRegistry(time.Hour), &consensus.Document{}, time.Now()
	for i := range 3 {
		relay := &registered{reachable: true}
		relay.ID[0] = byte(i)
		g.relays[relay.ID], doc.Relays = relay, append(doc.Relays, consensus.Relay{ID: relay.ID, CapacityKbit: 1000})
	}
	dead := g.relays[doc.Relays[0].ID]
	g.checked(dead.Candidate(), failed, start)
	for _, other := range doc.Relays[1:] {
		if !g.mayBeBeyondACut(dead.ID, doc, start.Add(time.Minute)) {
			t.Error("it is blamed before most have answered")
		}
		g.checked(g.relays[other.ID].Candidate(), answered, start.Add(time.Second))
	}
	if g.mayBeBeyondACut(dead.ID, doc, start.Add(time.Minute)) {
		t.Error("it is waited for, though most have answered")
	}
}

func TestARelayThatAloneIsSilentIsNotWaitedForHoweverLarge(t *testing.T) {
	g, doc, start := newRegistry(time.Hour), &consensus.Document{}, time.Now()
	for i, capacity := range []uint32{9000, 1000, 1000} {
		relay := &registered{reachable: true, answeredAt: start.Add(time.Second)}
		relay.ID[0] = byte(i)
		g.relays[relay.ID], doc.Relays = relay, append(doc.Relays, consensus.Relay{ID: relay.ID, CapacityKbit: capacity})
	}
	dead := g.relays[doc.Relays[0].ID]
	dead.answeredAt, dead.failingSince = time.Time{}, start
	if g.mayBeBeyondACut(dead.ID, doc, start.Add(time.Minute)) {
		t.Error("it is waited for, though all others have answered")
	}
}

func TestOnlyListedRelaysAreSaidToStayListed(t *testing.T) {
	g, doc, start := newRegistry(time.Hour), &consensus.Document{}, time.Now()
	for i := range 3 {
		relay := &registered{reachable: true, failingSince: start}
		relay.ID[0] = byte(i)
		g.relays[relay.ID], doc.Relays = relay, []consensus.Relay{{ID: relay.ID}}
	}
	if overdue := g.overdue(doc, start.Add(time.Hour)); overdue != 1 {
		t.Errorf("%d silent relays stay listed, of 1", overdue)
	}
}
