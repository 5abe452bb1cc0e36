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
	"lanternpost/internal/testkit"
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

// restartAlone starts an authority that knows of no relay, and then has the founders call in and show a header.
func (n *testNetwork) restartAlone(m *testMember, header []byte) *authority {
	prober := &showingProber{testNetwork: n, header: header}
	prober.cut.Store(true)
	m.prober = prober
	n.start(m)
	a := m.running.Load()
	a.registry.mu.Lock()
	clear(a.registry.relays)
	a.registry.mu.Unlock()
	if err := a.checkHistory(); !errors.Is(err, engine.ErrUnconfirmed) {
		n.t.Errorf("before any relay has called in: %v", err)
	}
	prober.cut.Store(false)
	for _, r := range n.relays[:testRelays] {
		r.descriptor.Leaving, r.descriptor.Revision = false, directory.NewRevision()
	}
	n.publishFounders()
	return a
}

func TestRelaysThatCallInVouchForAnEmptyConsensus(t *testing.T) {
	n, m := emptyNetwork(t)
	n.restartAlone(m, n.tracker.NewestHeader())
	n.advance(3)
}

func TestRelaysThatCallInStopADiskThatWentBackToAnEmptyConsensus(t *testing.T) {
	n, m := emptyNetwork(t)
	a := n.restartAlone(m, laterHeader(m.seat.Identity))
	testkit.Eventually(t, "it to learn of the later epoch", func() bool { return strings.Contains(text(a.checkHistory()), "was signed") })
}
