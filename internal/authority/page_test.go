package authority

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/testkit"
)

func TestAnAuthorityServesTheNetworkPage(t *testing.T) {
	n := startNetwork(t, 4)
	address, relay := n.members[0].seat.Address, n.relays[0].identity.ID().String()
	for path, want := range map[string]string{"/": ">signed<", "/relays": relay, "/relay/" + relay: "<dt>Reachable<dd>yes"} {
		testkit.Eventually(t, want+" at "+path, func() bool {
			body, _ := get(t, address, path)
			return strings.Contains(string(body), want)
		})
	}
	if _, err := get(t, address, "/relay/"+keys.ID{}.String()); err == nil {
		t.Error("it shows a relay that it has never heard of")
	}
}

func TestAuthoritiesSayWhichRelaysAreSilentOrUnlisted(t *testing.T) {
	n := startNetwork(t, 4)
	dead, newcomer, authorities := n.relays[1], n.relays[testRelays], n.charter.Authorities()
	newcomer.capacity.Store(0)
	n.publish(newcomer)
	testkit.Eventually(t, "the newcomer alone to be found", func() bool {
		found := directory.FindUnlisted(t.Context(), authorities, "127.0.0.1:")
		return len(found) == 1 && found[0].ID == newcomer.identity.ID()
	})
	if found, silent := directory.FindUnlisted(t.Context(), authorities, "198."), directory.Silent(t.Context(), authorities); len(found)+len(silent) > 0 {
		t.Errorf("found %v, and %v are silent", found, silent)
	}
	n.members[3].stop()
	dead.capacity.Store(0)
	testkit.Eventually(t, "its silence", func() bool {
		return slices.Equal(directory.Silent(t.Context(), authorities), []keys.ID{dead.identity.ID()})
	})
}

// fatalProber has a relay die between its handshake and the test of its port.
type fatalProber struct{ *testNetwork }

func (p fatalProber) TryPort(_ context.Context, id keys.ID, _ Port) error {
	p.byID[id].capacity.Store(0)
	return errors.New("refused")
}

func TestADeadRelayIsNotToldToOpenAPort(t *testing.T) {
	n := newNetwork(t, 1)
	n.start(n.members...)
	a, firewalled, killed := n.members[0].running.Load(), n.relays[0], n.relays[3]
	firewalled.ports = map[Port]error{{"tcp", firewalled.descriptor.Addr}: errors.New("closed")}
	n.publish(firewalled)
	n.publish(killed)
	testkit.Eventually(t, "the advice", func() bool {
		return len(a.standing(firewalled.identity.ID()).Faults) == 1 && a.standing(killed.identity.ID()).Reachable == 1
	})
	firewalled.capacity.Store(0)
	for _, r := range []*testRelay{firewalled, killed} {
		held, _ := a.registry.lookup(r.identity.ID())
		newSurveyor(a, Hooks{Prober: fatalProber{n}}).greet(t.Context(), held.Candidate())
		if faults := a.standing(r.identity.ID()).Faults; len(faults) > 0 {
			t.Errorf("a dead relay is told %q", faults)
		}
	}
}
