package authority

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost/internal/authority/engine"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/lab/testkit"
)

// showingProber has the relays that are up show one header.
type showingProber struct {
	*testNetwork
	cut    atomic.Bool
	header []byte
}

func (p *showingProber) Reach(ctx context.Context, id keys.ID, addr netip.AddrPort) ([]byte, error) {
	if p.cut.Load() {
		return nil, errors.New("cut off")
	}
	_, err := p.testNetwork.Reach(ctx, id, addr)
	return p.header, err
}

// emptyNetwork returns a stopped authority whose last two consensuses list no relay.
func emptyNetwork(t *testing.T) (*testNetwork, *testMember) {
	n := startNetwork(t, 1)
	for _, r := range n.relays[:testRelays] {
		r.descriptor.Leaving, r.descriptor.Revision = true, directory.NewRevision()
	}
	n.publishFounders()
	n.until("an empty consensus", func(doc *consensus.Document) bool { return len(doc.Relays) == 0 })
	n.advance(1)
	n.members[0].stop()
	return n, n.members[0]
}

// startWithoutDescriptors starts an authority as on a disk of the third release. No relay calls in.
func (n *testNetwork) startWithoutDescriptors(m *testMember, header []byte) *authority {
	prober := &showingProber{testNetwork: n, header: header}
	prober.cut.Store(true)
	m.prober = prober
	n.start(m)
	a := m.running.Load()
	a.registry.mu.Lock()
	defer a.registry.mu.Unlock()
	clear(a.registry.relays)
	prober.cut.Store(false)
	return a
}

func TestTheRelaysThatWereListedLastVouchForAnEmptyConsensus(t *testing.T) {
	n, m := emptyNetwork(t)
	n.startWithoutDescriptors(m, n.tracker.NewestHeader())
	n.advance(3)
}

func TestTheRelaysThatWereListedLastStopADiskThatWentBackToAnEmptyConsensus(t *testing.T) {
	n, m := emptyNetwork(t)
	a := n.startWithoutDescriptors(m, laterHeader(m.seat.Identity))
	testkit.Eventually(t, "it to learn of the later epoch", func() bool { return strings.Contains(text(a.checkHistory()), "was signed") })
}

func TestFormerRelaysVouchOnlyWithMostOfTheCapacityAndNoUnknownHistory(t *testing.T) {
	n, m := emptyNetwork(t)
	a := n.startWithoutDescriptors(m, laterHeader(keys.Generate()))
	former := a.archive.relaysBefore(m.epoch())
	if len(former) == 0 || a.surveyor.mostVouch(t.Context(), former) || !errors.Is(a.checkHistory(), engine.ErrUnconfirmed) {
		t.Errorf("%d relays of an unknown history: %v", len(former), a.checkHistory())
	}
	m.stop()
	for _, r := range n.relays[1:] {
		r.capacity.Store(0)
	}
	if a = n.startWithoutDescriptors(m, nil); a.surveyor.mostVouch(t.Context(), n.seen[1].Relays) {
		t.Errorf("one relay of %d vouches", testRelays)
	}
}
