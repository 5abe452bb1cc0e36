package authority

import (
	"context"
	"slices"
	"testing"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

// hailingProber hears every relay through an entry, even one that is down for all else that it tries.
type hailingProber struct{ *testNetwork }

func (hailingProber) Hail(context.Context, consensus.Relay, consensus.Relay) error { return nil }

func TestAnEntryThatOnlyTheAuthoritiesCannotReachKeepsItsUsers(t *testing.T) {
	n := newNetwork(t, 1)
	m, entry := n.members[0], n.relays[0]
	m.prober = hailingProber{n}
	n.startWith(slices.Clone(n.relays[1:testRelays]))
	n.found()
	n.advance(1)
	id, highestFloor := entry.identity.ID(), weights.Kbit(entry.capacity.Load())*6/10
	entry.capacity.Store(0)
	m.hurry()
	for range 100 { // five drills come well before that
		doc := n.advance(1)
		switch line := doc.Lookup(id); {
		case line == nil: // until a hail is answered
		case line.Side != consensus.Entry || line.EndWeight == 0 || path.Leaves(doc, highestFloor, line):
			t.Fatalf("in epoch %d its users leave %+v", doc.Epoch, line)
		case line.CapacityKbit == weights.LeastCapacityKbit:
			return
		}
	}
	t.Error("it keeps a capacity that it does not prove")
}
