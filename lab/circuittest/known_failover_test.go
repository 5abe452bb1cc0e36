//go:build knownbugs

package circuittest

import (
	"slices"
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

// The first entry and all its stand-ins are dead, and the consensus still lists them. Most entries run.
func TestKnownBugEntriesRunOut(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(40), func(t *testing.T, n *Network) {
		conn := n.dialHosted(t)
		_ = conn.SetDeadline(time.Time{})
		first := conn.Path().Entry
		for _, node := range n.Nodes {
			if node.Listed.ID == first.ID || slices.Contains(n.standInsOf(first.ID), node.Listed.Addr) {
				node.Cut()
			}
		}
		echo(t, conn, 300, nil)
	})
}

// The exit's whole host falls silent. That looks just like the cut in TestNoSilenceShorterThanTheLeaseEndsACircuit.
func TestKnownBugDeadExitHangsMinutes(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		conn := n.dialHosted(t)
		n.Nodes[1].Cut()
		_, _ = conn.Write([]byte("hello"))
		if time.Sleep(time.Minute); conn.Err() == nil {
			t.Error("a minute after its exit's death, the connection has not ended")
		}
	})
}

// Entries are middles too. Eight of twelve die in turn, and the stand-ins that are left are the circuit's own middles.
func TestKnownBugEntriesRunOutSoonerInASmallNetwork(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(12), func(t *testing.T, n *Network) {
		entries := 0
		n.handTo(n.Directory, n.edited(2, time.Now(), func(r *consensus.Relay) {
			if r.Side == consensus.Entry {
				r.MiddleWeight, r.Tier = 100*r.EndWeight, uint8(entries%consensus.MaxTiers)
				entries++
			}
		}))
		conn := n.dialHosted(t)
		_ = conn.SetDeadline(time.Time{})
		for range path.StandInPlaces {
			n.Node(conn.Path().Entry.ID).Cut()
			echo(t, conn, 300, nil)
			time.Sleep(9 * time.Second)
		}
	})
}
