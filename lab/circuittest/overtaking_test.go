package circuittest

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/lab/memnet"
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

// lateKeys is an entry's rule that holds cells of some kinds while the others pass, as a link that repairs them would.
func lateKeys(delays map[cell.Kind]time.Duration) func(*playedCircuit, *cell.Cell, bool) bool {
	return func(circuit *playedCircuit, c *cell.Cell, _ bool) bool {
		delay, deliver := delays[c.Kind], circuit.deliver
		if delay > 0 {
			time.AfterFunc(delay, func() { circuit.entry.do(deliver) })
		}
		return delay == 0
	}
}

func TestCellsThatOvertakeTheirKeysAreNotLost(t *testing.T) {
	t.Parallel()
	const late, later = 200 * time.Millisecond, 300 * time.Millisecond
	for _, delays := range []map[cell.Kind]time.Duration{
		{cell.Created: later}, {cell.Joined: later}, {cell.Created: late, cell.Joined: later}, {cell.Created: later, cell.Joined: late},
	} {
		specs := spread(Standard(20, 1))
		specs[0].Absent = true
		Simulate(t, specs, func(t *testing.T, n *Network) {
			n.playEntry(n.Nodes[0], lateKeys(delays))
			s, _ := n.newSession()
			began := time.Now()
			if echo(t, dial(t, s, n.Host(echoStream)), 2500, nil); time.Since(began) > 800*time.Millisecond {
				t.Errorf("with delays of %v, the echo took %v", delays, time.Since(began))
			}
		})
	}
}

func TestATestsAnswerThatOvertakesItsKeyMovesTheCircuit(t *testing.T) {
	t.Parallel()
	specs := append(Standard(20, 1), Spec{Side: consensus.Entry, Mbit: 20, Absent: true})
	specs[0].Absent = true
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		var dead atomic.Pointer[Node]
		pass := lateKeys(map[cell.Kind]time.Duration{cell.Created: 200 * time.Millisecond})
		for _, entry := range []*Node{n.Nodes[0], n.Nodes[len(specs)-1]} {
			n.playEntry(entry, func(circuit *playedCircuit, c *cell.Cell, forward bool) bool {
				return dead.Load() != entry && pass(circuit, c, forward)
			})
		}
		conn := n.dialHosted(t)
		dead.Store(n.Node(conn.Path().Entry.ID))
		_, _ = conn.Write([]byte{1})
		if time.Sleep(5 * time.Second); n.Node(conn.Path().Entry.ID) == dead.Load() {
			t.Error("the circuit is still at the entry that passes nothing")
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
