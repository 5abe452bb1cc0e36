package circuittest

import (
	"flag"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

var (
	secondSamples = flag.Int("second-samples", 0, "users for whom TestWhatTheSecondEntryCosts measures")
)

// Each relay is 10 to 75 ms away from the others.
func TestWhatTheSecondEntryCosts(t *testing.T) {
	if *secondSamples == 0 {
		t.Skip("a measurement: set -second-samples")
	}
	for _, fault := range []string{"dies", "serves only probes", "none"} {
		var waits []time.Duration
		var bytes, strangers atomic.Int64
		for sample := range *secondSamples {
			specs, rng := append(withPlayedEntry(), slices.Repeat([]Spec{{Side: consensus.Entry, Mbit: 20}}, 9)...), rand.New(rand.NewPCG(uint64(sample), 0))
			for i := range specs {
				specs[i].Delay = time.Duration(10+rng.IntN(66)) * time.Millisecond
			}
			specs[0].Absent = fault == "serves only probes"
			Simulate(t, specs, func(t *testing.T, n *Network) {
				var stalls atomic.Bool
				if specs[0].Absent {
					n.playEntry(n.Nodes[0], func(*playedCircuit, *cell.Cell, bool) bool { return !stalls.Load() })
				}
				s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
				s.send(t, time.Minute)
				time.Sleep(40 * time.Second)
				n.Wire.Filter(func(p memnet.Packet) bool {
					if !n.isRelay(p.From) || !n.isRelay(p.To) {
						bytes.Add(int64(len(p.Data) + 28))
					}
					return true
				})
				switch stalls.Store(true); fault {
				case "dies":
					n.Nodes[0].Cut()
				case "none":
					time.Sleep(time.Hour)
				}
				began := time.Now()
				if !s.send(t, time.Minute) {
					t.Errorf("the first entry's fault: %s; the message of user %d was not saved", fault, sample)
				}
				waits = append(waits, time.Since(began))
				for _, node := range n.Nodes[1:] {
					if node.Side == consensus.Entry && node.Stats().BytesIn > 0 {
						strangers.Add(1)
					}
				}
			})
		}
		slices.Sort(waits)
		t.Logf("the first entry's fault: %s; median %v, longest %v; %d bytes and %.1f other entries for each user",
			fault, waits[len(waits)/2], slices.Max(waits), bytes.Load()/int64(len(waits)), float64(strangers.Load())/float64(len(waits)))
	}
}

func (n *Network) isRelay(addr netip.AddrPort) bool {
	return slices.ContainsFunc(n.Nodes, func(node *Node) bool { return node.Listed.Addr == addr })
}
