package circuittest

import (
	"testing"
	"time"

	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

// An entry that was silent for a while is given three times that to answer, and three times more before it is doubted.
func TestADialTriesAnotherEntryBeforeItGivesUp(t *testing.T) {
	t.Parallel()
	Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
		n.playEntry(n.Nodes[0], func(*playedCircuit, *cell.Cell, bool) bool { return false })
		session, _ := n.newSession()
		address, silentUntil := n.Host(echoStream), time.Now().Add(2*time.Second)
		n.Wire.Filter(func(memnet.Packet) bool { return time.Now().After(silentUntil) })
		echo(t, dial(t, session, address), 100, nil)
	})
}
