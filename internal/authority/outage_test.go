package authority

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// testAbsence stands in for a registry's, to keep outages short.
const testAbsence = 400 * time.Millisecond

// cutProber reaches only the spared relay while it is cut.
type cutProber struct {
	*testNetwork
	cut    atomic.Bool
	spared keys.ID
}

func (p *cutProber) Reach(ctx context.Context, id keys.ID, addr netip.AddrPort) ([]byte, error) {
	if p.cut.Load() && id != p.spared {
		return nil, errors.New("cut off")
	}
	return p.testNetwork.Reach(ctx, id, addr)
}

// hurry has a running authority try every relay now, and often from then on.
func (m *testMember) hurry() {
	g := m.running.Load().registry
	g.mu.Lock()
	defer g.mu.Unlock()
	g.checkEvery, g.absence = testAbsence/2, testAbsence
	for _, held := range g.relays {
		held.checkAt = time.Now()
	}
	g.nudge()
}

// failedFor waits until an authority has failed to reach a relay for several absences.
func (n *testNetwork) failedFor(m *testMember, r *testRelay) {
	n.t.Helper()
	testkit.Eventually(n.t, "handshakes to fail", func() bool {
		held, _ := m.running.Load().registry.lookup(r.identity.ID())
		return !held.failingSince.IsZero() && time.Since(held.failingSince) > 8*testAbsence
	})
}

func TestAnAuthorityBlamesNoRelayForItsOwnOutage(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ frozen, neighbour bool }{
		"cut off from all": {frozen: true}, "without UDP": {}, "cut off with one relay": {frozen: true, neighbour: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4)
			away, prober := n.members[:3], &cutProber{testNetwork: n}
			if fault.neighbour {
				prober.spared = n.relays[0].identity.ID()
			}
			for _, m := range away {
				m.prober = prober
			}
			n.start(n.members...)
			n.found()
			prober.cut.Store(true)
			for _, m := range away {
				m.frozen.set(fault.frozen)
			}
			for _, m := range away {
				m.hurry()
			}
			for _, m := range away {
				n.failedFor(m, n.relays[1])
				if reachable := m.running.Load().status().Reachable; reachable != testRelays {
					t.Errorf("it would vote for %d relays", reachable)
				}
			}
			prober.cut.Store(false)
			for _, m := range away {
				m.frozen.set(false)
			}
			n.advance(3)
			for epoch, doc := range n.seen {
				if len(doc.Relays) != testRelays {
					t.Errorf("epoch %d lists %d relays", epoch, len(doc.Relays))
				}
			}
		})
	}
}

func TestRelaysThatAreReallyGoneAreUnlistedUntilTheyReturn(t *testing.T) {
	n := startNetwork(t, 4)
	gone := n.relays[3:testRelays]
	for _, r := range gone {
		r.capacity.Store(0)
	}
	for _, m := range n.members {
		m.hurry()
	}
	for _, m := range n.members {
		for _, r := range gone {
			n.failedFor(m, r)
		}
		testkit.Must(m.operator().ForgetSilent())
	}
	n.until("most relays to go", func(doc *consensus.Document) bool { return len(doc.Relays) == testRelays-len(gone) })
	for _, r := range gone {
		r.capacity.Store(r.descriptor.Bandwidth)
	}
	n.until("their return", func(doc *consensus.Document) bool {
		return !slices.ContainsFunc(gone, func(r *testRelay) bool { return doc.Lookup(r.identity.ID()) == nil })
	})
}
