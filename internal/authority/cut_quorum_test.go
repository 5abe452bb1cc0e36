package authority

import (
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/lab/testkit"
)

// Three authorities hear each other and one relay, and neither the fourth nor the other relays.
func TestACutOffQuorumKeepsTheOthersListedForAWhile(t *testing.T) {
	n := newNetwork(t, 4)
	inside, prober := n.members[:3], &cutProber{testNetwork: n, spared: n.relays[0].identity.ID()}
	for _, m := range inside {
		m.prober = prober
	}
	n.start(n.members...)
	n.found()
	n.members[3].frozen.set(true)
	defer n.members[3].frozen.set(false)
	prober.cut.Store(true)
	cutAt := time.Now()
	for _, m := range inside {
		m.hurry()
	}
	for _, m := range inside {
		testkit.Eventually(t, "a relay to be given up", func() bool { return m.running.Load().status().Reachable < testRelays })
		if waited := time.Since(cutAt); waited < cutAbsences*testAbsence {
			t.Fatalf("it gave a relay up after %v", waited)
		}
	}
	n.until("the silent relays to go", func(doc *consensus.Document) bool { return len(doc.Relays) == 1 })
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
