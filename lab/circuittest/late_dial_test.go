package circuittest

import (
	"testing"
	"time"

	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

// A silence at the start lengthens the expected answer, which must not put off the test of another entry that is due after 10 s.
func TestALateDialTriesAnotherEntryOnTime(t *testing.T) {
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
