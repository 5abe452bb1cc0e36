package authority

import (
	"net/netip"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost/internal/base/config"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// By its old disk, the witnesses that the others have since agreed on have too little of the capacity.
func TestAnAuthorityThatMissedAChangeOfWitnessesStartsWithTheCharterInForce(t *testing.T) {
	n := newNetwork(t, 4)
	for _, r := range n.relays[:testRelays] {
		n.charter.Witnesses = append(n.charter.Witnesses, r.identity.ID())
	}
	for _, m := range n.members {
		check(t, n.charter.Save(m.seat.Dir))
	}
	n.start(n.members...)
	n.found()
	late, running := n.members[3], n.members[:3]
	testkit.Eventually(t, "it to have the consensus", func() bool { return late.epoch() > 0 })
	late.stop()
	for _, r := range n.relays[3:testRelays] {
		r.capacity.Store(0)
	}
	for _, m := range running {
		m.hurry()
	}
	n.until("most witnesses to go", func(doc *consensus.Document) bool { return len(doc.Relays) == 3 })
	n.advance(1)
	n.charter.Witnesses = n.charter.Witnesses[:3]
	for _, m := range running {
		n.restart(m)
	}
	n.votes(running[0])
	n.restart(late)
	n.votes(late)
}

func TestARetiredAuthorityStartsForAsLongAsRelaysMayNeedIt(t *testing.T) {
	n, _, _ := startWithNewcomers(t, 2, 0, testEpoch)
	n.charter.Members = n.charter.Members[:1]
	n.restart(n.members...)
	n.votes(n.members[0])
	for range 3 {
		n.restart(n.members[1])
		n.members[1].hurry()
		n.says(n.members[1], "retired")
	}
}

func TestStatusDoesNotCallAMoveFinishedBeforeItIsAgreed(t *testing.T) {
	n := startNetwork(t, 4)
	n.advance(2)
	mover := n.members[0]
	mover.stop()
	mover.seat.Address = testkit.ServerAddress()
	n.charter.Members[0].Address = mover.seat.Address
	path := filepath.Join(mover.seat.Dir, ConfigFile)
	cfg := testkit.Must(Load(path))
	cfg.Listen = mover.seat.Address
	check(t, config.Write(path, cfg))
	stopAll(n.members...)
	n.restart(n.members...)
	testkit.Eventually(t, "status to call the move finished", func() bool {
		for _, m := range n.members {
			m.hurry()
		}
		return slices.ContainsFunc(n.charter.CallRoll(testkit.Context(t)), func(a Answer) bool { return a.Status.Summary() == "voting" })
	})
	if got := n.tracker.Authorities(); !slices.Contains(got, n.charter.Authorities()[0]) {
		t.Errorf("relays know only %v", got)
	}
}

func TestTheOnlyAuthorityBlamesNoRelayWhenItsMachineIsCutOff(t *testing.T) {
	n := newNetwork(t, 1)
	for i, r := range n.relays[1:testRelays] {
		r.descriptor.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 9, byte(1 + i)}), 1)
	}
	m, prober := n.members[0], &cutProber{testNetwork: n, spared: n.relays[0].identity.ID()}
	m.prober = prober
	n.start(m)
	n.found()
	prober.cut.Store(true)
	m.hurry()
	n.failedFor(m, n.relays[1])
	if reachable := m.running.Load().status().Reachable; reachable != testRelays {
		t.Errorf("it would vote for %d relays", reachable)
	}

	prober.cut.Store(false)
	n.relays[1].capacity.Store(0)
	n.until("a dead relay to go", func(doc *consensus.Document) bool { return doc.Lookup(n.relays[1].identity.ID()) == nil })
}
