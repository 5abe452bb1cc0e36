package authority

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/testkit"
)

// startWithNewcomers founds a network, and has seats ready for so many more authorities.
func startWithNewcomers(t *testing.T, founders, more int, epoch time.Duration) (n *testNetwork, newcomers []*testMember, entries []Member) {
	n = newNetwork(t, founders)
	n.charter.Epoch = config.Duration(epoch)
	for _, m := range n.members {
		check(t, n.charter.Save(m.seat.Dir))
	}
	for range more {
		m := &testMember{seat: newSeat(t), stop: func() {}}
		n.members, entries = append(n.members, m), append(entries, testkit.Must(Init(m.seat)))
	}
	n.start(n.members[:founders]...)
	n.found()
	return n, n.members[founders:], entries
}

// restart starts each member anew, with the network's charter.
func (n *testNetwork) restart(members ...*testMember) {
	for _, m := range members {
		m.stop()
		check(n.t, n.charter.Save(m.seat.Dir))
		n.start(m)
	}
}

// votes waits until status calls a change finished.
func (n *testNetwork) votes(m *testMember) {
	n.t.Helper()
	m.hurry()
	testkit.Eventually(n.t, "it to vote", func() bool { return n.status(m).Summary() == "voting" })
}

// The epoch is long enough for the engine to rest, so no vote soon follows the handover.
func TestANewAuthorityThatIsCalledVotingCanStandInForAnother(t *testing.T) {
	n, newcomers, entries := startWithNewcomers(t, 4, 1, 6*time.Second)
	n.charter.Members[3] = entries[0]
	n.restart(newcomers[0])
	n.restart(n.members[:3]...)
	testkit.Eventually(t, "it to count", func() bool { return n.status(newcomers[0]).Voting() })
	stopAll(n.members[2:4]...)
	epoch := max(n.members[0].epoch(), n.members[2].epoch())
	n.until("the next epoch", func(doc *consensus.Document) bool { return doc.Epoch > epoch })
}

func TestAnOutgoingAuthorityMakesUpTheQuorumOfItsReplacement(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]struct{ founders, staying int }{"one of four down": {4, 2}, "of three": {3, 2}} {
		t.Run(name, func(t *testing.T) {
			n, newcomers, entries := startWithNewcomers(t, size.founders, 1, testEpoch)
			outgoing := n.members[size.founders-1]
			stopAll(n.members[size.staying : size.founders-1]...)
			n.charter.Members[size.founders-1] = entries[0]
			n.restart(newcomers[0])
			n.restart(n.members[:size.staying]...)
			n.advance(3)
			n.says(newcomers[0], "waiting for the members to take it in")
			n.problem("")

			n.restart(outgoing)
			n.votes(newcomers[0])
			outgoing.hurry()
			n.says(outgoing, "retired")
			outgoing.stop()
			n.advance(2)
		})
	}
}

func TestAStrangerDoesNotStartWithACharterThatLeavesItOut(t *testing.T) {
	n, seat := newNetwork(t, 1), newSeat(t)
	testkit.Must(Init(seat))
	check(t, n.charter.Save(seat.Dir))
	if _, _, err := testkit.Must(Load(filepath.Join(seat.Dir, ConfigFile))).Open(); !strings.Contains(text(err), "does not list") {
		t.Errorf("it gave %v", err)
	}
}

func TestMembersThatCannotTakeOverAreNotHandedTheNetwork(t *testing.T) {
	n, newcomers, entries := startWithNewcomers(t, 1, 3, testEpoch)
	founder := n.members[0]
	n.charter.Members = append(n.charter.Members, entries...)
	n.restart(n.members...)
	n.says(founder, "change fewer at a time")
	n.advance(3)
	n.problem("")

	stopAll(newcomers...)
	n.charter.Members = n.charter.Members[:2]
	n.restart(founder)
	n.says(founder, "start the rest")
	n.advance(2)
	n.restart(newcomers[0])
	n.votes(newcomers[0])

	n.charter.Members = append(n.charter.Members, entries[1:]...)
	n.restart(n.members...)
	n.votes(newcomers[2])
	n.needed(newcomers[2], founder)
}

func TestTheOnlyAuthorityIsReplacedInTwoSteps(t *testing.T) {
	n, newcomers, entries := startWithNewcomers(t, 1, 1, testEpoch)
	n.charter.Members = append(n.charter.Members, entries...)
	n.restart(n.members...)
	n.votes(newcomers[0])
	n.charter.Members = entries
	n.restart(n.members...)
	n.votes(newcomers[0])
	n.members[0].stop()
	n.advance(2)
}

func TestSevenAuthoritiesBecomeFourWithTwoDown(t *testing.T) {
	n, _, _ := startWithNewcomers(t, 7, 0, testEpoch)
	stopAll(n.members[0], n.members[6])
	n.charter.Members = n.charter.Members[:4]
	n.restart(n.members[1:6]...)
	n.votes(n.members[1])
	stopAll(n.members[4:6]...)
	n.advance(2)
}

func TestAMemberWithTheOldCharterWorksWithTheNewOne(t *testing.T) {
	n, newcomers, entries := startWithNewcomers(t, 4, 1, testEpoch)
	n.charter.Members[3] = entries[0]
	n.restart(newcomers[0], n.members[0], n.members[1], n.members[3])
	n.votes(newcomers[0])
	stopAll(n.members[0], n.members[3])
	n.advance(3)
}

func TestWitnessesAreHeldToTheirShareWheneverTheyChange(t *testing.T) {
	n := newNetwork(t, 4)
	n.charter.PrivateNetwork = false
	for i, r := range n.relays[:testRelays] {
		r.descriptor.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, byte(1 + i)}), 1)
		n.charter.Witnesses = append(n.charter.Witnesses, r.identity.ID())
	}
	for _, m := range n.members {
		check(t, n.charter.Save(m.seat.Dir))
	}
	n.start(n.members...)
	n.found()
	all, m := n.charter.Witnesses, n.members[0]
	testkit.Eventually(t, "it to have the consensus", func() bool { return m.epoch() > 0 })
	state := *m.running.Load().agreed.value().State
	for name, change := range map[string]struct {
		from, to []keys.ID
		refused  bool
	}{
		"to one": {all, all[:1], true}, "to mistyped keys": {all, []keys.ID{{1}}, true}, "to most": {all, all[3:], false},
		"outgrown": {all[:2], all[:2], false}, "outgrown, and added to": {all[:2], all[:3], false}, "outgrown, and cut": {all[:2], all[:1], true},
	} {
		state.Terms.Witnesses = change.from
		if err := (Rules{Witnesses: change.to}).checkWitnesses(&state); (err != nil) != change.refused {
			t.Errorf("%s: %v", name, err)
		}
	}

	// One with an empty disk cannot tell at its start.
	m.stop()
	check(t, os.RemoveAll(m.stateDir()))
	n.charter.Witnesses = all[:1]
	n.restart(m)
	n.says(m, "need half")
	a := m.running.Load()
	if terms, _ := a.wantedTerms(a.agreed.value().State); len(terms.Witnesses) != len(all) {
		t.Errorf("it votes for %d witnesses", len(terms.Witnesses))
	}
}

func TestAnAuthorityWhosePeerPortIsBlockedDoesNotCountAsVoting(t *testing.T) {
	n := startNetwork(t, 4)
	deaf, nowhere := n.members[3], testkit.ServerAddress()
	deaf.stop()
	for _, m := range n.members[:3] {
		n.detours.Store(m.seat.Address+" "+deaf.seat.PeerAddress, nowhere)
		n.detours.Store(deaf.seat.Address+" "+m.seat.PeerAddress, nowhere)
	}
	n.start(deaf)
	n.says(deaf, "check the peer ports")
	n.reports(n.members[0], "spare_authorities 0")
	n.detours.Clear()
	n.reports(n.members[0], "spare_authorities 1")
	n.needed(deaf, n.members[0])
}

func TestANewAuthorityGetsAnAddressThoughTheChartersDiffer(t *testing.T) {
	n, newcomers, entries := startWithNewcomers(t, 4, 1, testEpoch)
	const inner = "inner.example:1"
	n.members[3].stop()
	n.charter.Members[3] = entries[0]
	n.restart(newcomers[0], n.members[0])
	n.charter.Members[3].Address = inner
	for _, m := range n.members[1:3] {
		n.detours.Store(m.seat.Address+" "+inner, entries[0].Address)
		n.restart(m)
	}
	n.until("its address", func(doc *consensus.Document) bool {
		return doc.Roster(consensus.Roster{}).Lookup(entries[0].Key).Address == entries[0].Address
	})
}

func TestANewNetworksFileKeepsNothingOfAnEarlierOnes(t *testing.T) {
	n, dir := newNetwork(t, 1), t.TempDir()
	path, lost := filepath.Join(dir, NetworkFile), keys.Generate().ID()
	check(t, network.File{
		Authorities: []consensus.Authority{{ID: lost, Address: "lost.example:1"}}, Epoch: 35,
		Entries: []consensus.Relay{{ID: lost, Addr: netip.MustParseAddrPort("192.0.2.1:1")}},
	}.Save(path))
	check(t, ChangeCharter(t.Context(), dir, func(*Charter) (Charter, error) { return n.charter, nil }))
	if file := testkit.Must(network.Read(path)); file.Epoch != 0 || len(file.Entries) != 0 || file.Authorities[0] != n.charter.Authorities()[0] {
		t.Errorf("it wrote %+v", file)
	}
}
