package circuittest

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/lab/memnet"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// Each link of one hop loses the packet with its leg's build, and repairs it after the first cells have passed.
func TestCellsThatOvertakeTheirBuildAreNotLost(t *testing.T) {
	t.Parallel()
	for round := range 20 { // Some meet a relay's sweep.
		build := []string{"Create", "Join"}[round%2]
		Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
			opened := time.Now()
			n.dialHosted(t) // opens the links
			time.Sleep(time.Until(opened.Add(link.SweepPeriod - time.Duration(round)*5*time.Millisecond)))
			entry, exit := n.Nodes[0].Listed.Addr, n.Nodes[1].Listed.Addr
			var lost sync.Map
			n.Wire.Filter(func(p memnet.Packet) bool {
				toMiddle := slices.ContainsFunc(n.Nodes[2:], func(m *Node) bool { return m.Listed.Addr == p.To })
				if build == "Create" && p.From == entry && toMiddle || build == "Join" && p.To == exit {
					_, again := lost.LoadOrStore([2]netip.AddrPort{p.From, p.To}, true)
					return again
				}
				return true
			})
			s, _ := n.newSession()
			began := time.Now()
			if echo(t, dial(t, s, n.Host(echoStream)), 2500, nil); time.Since(began) > 500*time.Millisecond {
				t.Errorf("a lost %s cost %v", build, time.Since(began))
			}
		})
	}
}

// The entry holds each middle's answer until the exit's has passed, as a link that repairs it would.
func TestCellsThatOvertakeTheirLegsKeyAreNotLost(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[0].Absent = true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		n.playEntry(n.Nodes[0], func(circuit *playedCircuit, c *cell.Cell, _ bool) bool {
			if deliver := circuit.deliver; c.Kind == cell.Created {
				time.AfterFunc(300*time.Millisecond, func() { circuit.entry.do(deliver) })
			}
			return c.Kind != cell.Created
		})
		s, _ := n.newSession()
		began := time.Now()
		if echo(t, dial(t, s, n.Host(echoStream)), 2500, nil); time.Since(began) > 800*time.Millisecond {
			t.Errorf("the echo took %v", time.Since(began))
		}
	})
}

func TestARelayKeepsFewCellsOfUnknownLegsAndNotForLong(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[0].Absent = true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		middle, id := n.Nodes[2], uint32(0)
		p := n.puppetTo(middle, n.Nodes[0].identity)
		p.repeat(20*time.Millisecond, 2*time.Second, func() {
			for range 10 {
				id++
				p.send(cell.Data, id)
			}
		})
		time.Sleep(500 * time.Millisecond)
		held := middle.Stats().CellBytes
		if time.Sleep(10 * time.Second); held == 0 || held > 100*cell.Footprint || middle.Stats().CellBytes > 0 {
			t.Errorf("it held %d bytes, and then %d", held, middle.Stats().CellBytes)
		}
	})
}
