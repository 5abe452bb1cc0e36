package circuittest

import (
	"testing"
	"time"

	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// An entry writes a tag into cells' precedence, and an exit looks for it behind an honest middle.
func TestAnEntryCannotTagAPrecedence(t *testing.T) {
	t.Parallel()
	exit, specs := newSpy(), Standard(20, 1)
	specs[0].Absent, specs[1].Wrap = true, exit.wrap
	Simulate(t, specs, func(t *testing.T, n *Network) {
		const tag = cell.Highest - 1
		var queue link.Queue
		n.playEntry(n.Nodes[0], func(circuit *playedCircuit, c *cell.Cell, forward bool) bool {
			if !forward || c.Kind != cell.Data {
				return true
			}
			tagged := circuit.entry.Cells.New(cell.Data, circuit.legs[0].id).Append(c.Body()[len(everyLeg):]...)
			tagged.Bulk, tagged.Precedence = true, tag
			circuit.legs[0].link.SendBulk(&queue, tagged)
			return false
		})
		conn, _ := n.dialEcho(t)
		for range 5 {
			echo(t, conn, 100, nil)
			time.Sleep(time.Second)
		}
		exit.mu.Lock()
		defer exit.mu.Unlock()
		for _, c := range exit.cells {
			if c.Precedence == tag {
				t.Fatal("the exit has read the entry's tag")
			}
		}
	})
}
