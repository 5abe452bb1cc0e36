package circuittest

import (
	"slices"
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
)

// unlistExit passes so many epochs without the first exit that no tracker knows it.
func (n *Network) unlistExit() {
	for range 3 {
		doc := n.edited(2, time.Now(), func(*consensus.Relay) {})
		doc.Relays = slices.DeleteFunc(doc.Relays, func(r consensus.Relay) bool { return r.ID == n.Nodes[1].Listed.ID })
		n.handTo(n.Directory, doc)
		time.Sleep(10 * time.Second)
	}
}

func TestACircuitOutlivesItsExitsListing(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		conn := n.dialHosted(t)
		n.unlistExit()
		n.Nodes[0].Restart()
		echo(t, conn, 3000, nil)
	})
}
