package authority

import (
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/testkit"
)

// newPublicNetwork has relays at public addresses, which only the test's prober answers for. Its founding waits for no number of relays.
func newPublicNetwork(t *testing.T) *testNetwork {
	n := newNetwork(t, 1)
	n.charter.PrivateNetwork, n.charter.FoundingLimit = false, config.Duration(time.Millisecond)
	for i, r := range n.relays {
		r.descriptor.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, byte(1 + i)}), 1)
	}
	return n
}

// startWith starts the one authority with a charter that names these relays.
func (n *testNetwork) startWith(witnesses []*testRelay) {
	n.charter.Witnesses = []keys.ID{}
	for _, r := range witnesses {
		n.charter.Witnesses = append(n.charter.Witnesses, r.identity.ID())
	}
	check(n.t, n.charter.Save(n.members[0].seat.Dir))
	n.start(n.members...)
	// The drills begin once the witnesses are reached, and would found the network without the others.
	others := slices.DeleteFunc(slices.Clone(n.relays[:testRelays]), func(r *testRelay) bool { return slices.Contains(witnesses, r) })
	for _, r := range others {
		n.publish(r)
	}
	testkit.Eventually(n.t, "the others to be reached", func() bool { return n.members[0].running.Load().status().Reachable >= len(others) })
	n.publishFounders()
}

// waitsFor checks that the authority has reached every founder, gives this cause, and vouches for no capacity.
func (n *testNetwork) waitsFor(cause string) {
	n.t.Helper()
	testkit.Eventually(n.t, cause, func() bool {
		status := n.status(n.members[0])
		return status.Reachable == testRelays && strings.Contains(status.Summary(), cause)
	})
	time.Sleep(2 * n.charter.notice(testRelays, true)) // in which it could hold a drill, and vote
	if status := n.status(n.members[0]); status.Epoch != 0 || status.Measured != 0 {
		n.t.Fatalf("it went on: %+v", status)
	}
}

func TestAPublicNetworkIsFoundedOnlyWithItsWitnesses(t *testing.T) {
	n := newPublicNetwork(t)
	n.startWith(nil)
	n.waitsFor("authority witness KEY")
	n.members[0].stop()

	late := n.relays[testRelays]
	n.startWith(n.relays[6:])
	n.waitsFor(late.identity.ID().String())
	n.publish(late)
	n.tracker = n.follow()
	if doc := n.advance(1); len(doc.Relays) != len(n.relays) {
		t.Errorf("%d relays are listed", len(doc.Relays))
	}
}

func TestAPrivateNetworkNeedsWitnessesUnlessItIsATest(t *testing.T) {
	n := newNetwork(t, 1)
	n.charter.TestNetwork = false
	n.startWith(nil)
	n.waitsFor("--test-network")
	n.members[0].stop()

	n.charter.TestNetwork = true
	n.startWith(nil)
	n.tracker = n.follow()
	n.advance(1)
	n.members[0].stop()

	n.charter.TestNetwork = false // as in the charter of a network that an earlier release founded
	n.startWith(nil)
	n.advance(2)
}

func TestAFoundingWaitsIfItsWitnessesAreTooFew(t *testing.T) {
	n := newPublicNetwork(t)
	n.startWith(n.relays[9:testRelays])
	n.waitsFor("too few")
}

// Earlier releases' charters name no witnesses, and their private networks may list public addresses.
func TestANetworkThatStrangersCanJoinGoesOnOnlyWithWitnesses(t *testing.T) {
	n := newPublicNetwork(t)
	n.startWith(n.relays[:testRelays])
	n.tracker = n.follow()
	n.advance(1)
	n.members[0].stop()
	named := n.charter.Witnesses
	for _, private := range []bool{false, true} {
		n.charter.Witnesses, n.charter.PrivateNetwork = nil, private
		check(t, n.charter.Save(n.members[0].seat.Dir))
		cfg := testkit.Must(Load(filepath.Join(n.members[0].seat.Dir, ConfigFile)))
		if err := Run(testkit.Context(t), cfg, Hooks{Prober: n}); err == nil || !strings.Contains(err.Error(), "authority witness KEY") {
			t.Errorf("with private_network = %v: %v", private, err)
		}
	}

	upgraded := *n.members[0].running.Load().agreed.value().State
	upgraded.Terms.Witnesses = nil
	if few, all := (Rules{Witnesses: named[:2]}).checkWitnesses(&upgraded), (Rules{Witnesses: named}).checkWitnesses(&upgraded); few == nil || all != nil {
		t.Errorf("two first witnesses give %v, and all give %v", few, all)
	}
	n.charter.PrivateNetwork = false
	n.startWith(n.relays[:testRelays])
	if doc := n.advance(2); len(doc.Relays) != testRelays {
		t.Errorf("%d relays are listed", len(doc.Relays))
	}
}

func TestNoStrangerCanJoinAPrivateNetworkThatNamesNoWitnesses(t *testing.T) {
	n := newNetwork(t, 1)
	n.start(n.members...)
	stranger := n.relays[0]
	stranger.descriptor.Addr = netip.MustParseAddrPort("203.0.113.1:1")
	err := directory.Publish(testkit.Context(t), n.charter.Authorities(), stranger.identity, stranger.descriptor, nil)
	if err == nil || !strings.Contains(err.Error(), "name witnesses") {
		t.Errorf("publishing gave %v", err)
	}
	if n.charter.Witnesses = []keys.ID{n.relays[1].identity.ID()}; n.charter.admit(stranger.descriptor) != nil {
		t.Error("it is refused beside witnesses too")
	}
}
