package weights

import (
	"testing"

	"pgregory.net/rapid"

	"lanternpost/internal/directory/consensus"
)

// exitGains founds the network with and without its witnesses, and returns what naming them does to each exit's share.
func (n *testNetwork) exitGains(t failer) map[*testRelay]float64 {
	unnamed := *n
	unnamed.params.Witnesses = nil
	unnamed.run(t, 1)
	n.run(t, 1)
	share := func(doc *consensus.Document, r *testRelay) float64 {
		return float64(doc.Lookup(r.ID).Weight(consensus.Exit)) / float64(doc.Pools().Exits.Total())
	}
	gains := map[*testRelay]float64{}
	for _, r := range n.relays {
		if before := share(unnamed.doc, r); before > 0 {
			gains[r] = share(n.doc, r) / before
		}
	}
	return gains
}

func TestSmallExitsLeaveHeadroomToLargeWitnesses(t *testing.T) {
	n := newNetwork().crowd(300, 30)
	n.add(10_000, false, false)
	for range 25 {
		n.add(300, true, false)
		n.params.Witnesses = append(n.params.Witnesses, n.add(300, false, true).ID)
	}
	witness, large, medium, small := n.relays[len(n.relays)-1], n.add(300, false, true), n.add(80, false, true), n.relays[1]
	gains := n.exitGains(t)
	if gains[witness] < 1.02 || gains[large] < 0.99 || gains[large] > 1.001 || gains[medium] > 0.99 || gains[small] > gains[medium]-0.03 {
		t.Errorf("a witness gained %.3f, its like %.3f, a medium exit %.3f and a small one %.3f", gains[witness], gains[large], gains[medium], gains[small])
	}
	if held := n.state.Explain(small.ID).HeldBy; held != HeldByReserve {
		t.Errorf("the small exit is held by %q", held)
	}
}

func TestHeadroomRaisesOnlyWitnessesAndThoseLittle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n, named := newNetwork().crowd(rapid.IntRange(3, 400).Draw(t, "crowd"), rapid.Float64Range(5, 100).Draw(t, "their size")), map[*testRelay]bool{}
		for _, mbit := range rapid.SliceOfN(rapid.Float64Range(5, 2000), 1, 40).Draw(t, "exits") {
			r := n.add(mbit, false, true)
			if named[r] = rapid.Bool().Draw(t, "named"); named[r] {
				n.params.Witnesses = append(n.params.Witnesses, r.ID)
			}
		}
		for r, gain := range n.exitGains(t) {
			if gain > 1.1 || gain > 1.005 && !named[r] { // weights are rounded
				t.Fatalf("an exit of %d kbit/s gained %.3f (a witness: %v)", r.kbit, gain, named[r])
			}
		}
	})
}
