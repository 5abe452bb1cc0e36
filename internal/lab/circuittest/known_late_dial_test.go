//go:build knownbugs

package circuittest

import (
	"testing"
	"time"

	"lanternpost/internal/lab/memnet"
	"lanternpost/internal/transport/cell"
)

// The test of another entry comes due after 10 s, but is not made for 2.5 s more. The client's timer fires all that time.
func TestKnownBugLateDialSpins(t *testing.T) {
	t.Parallel()
	Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
		n.playEntry(n.Nodes[0], func(*playedCircuit, *cell.Cell, bool) bool { return false })
		session, _ := n.newSession()
		address, start := n.Host(echoStream), time.Now()
		n.Wire.Filter(func(memnet.Packet) bool { return time.Since(start) > 3*time.Second })
		echo(t, dial(t, session, address), 100, nil)
		if took := time.Since(start); took > 11*time.Second {
			t.Errorf("the dial took %v", took)
		}
	})
}
