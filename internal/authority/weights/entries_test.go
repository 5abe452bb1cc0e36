package weights

import (
	"os"
	"slices"
	"testing"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

func (n *testNetwork) entries() []*testRelay {
	return slices.DeleteFunc(slices.Clone(n.relays), func(r *testRelay) bool { return !r.WillEnter })
}

func (n *testNetwork) entryShare(r *testRelay) float64 {
	return float64(n.doc.Lookup(r.ID).EndWeight) / float64(n.doc.Pools().Entries.Total())
}

var floods = map[string]func(*testRelay){
	"reads low":     func(r *testRelay) { r.kbit = 1 },
	"fails service": func(r *testRelay) { r.failed = 1000 },
	"seems slow":    func(r *testRelay) { r.kbit = 15_000 },
}

// flooded returns a network that could spare some entries, and floods a few of them.
func flooded(t *testing.T, relays, count int, flood func(*testRelay)) (n *testNetwork, victim *testRelay, share float64) {
	n = newNetwork().crowd(relays, 20)
	for range relays / 9 {
		n.add(20, true, false)
	}
	n.run(t, 24)
	victim, share = n.relays[0], n.entryShare(n.relays[0])
	for _, r := range n.entries()[:count] {
		flood(r)
	}
	return n, victim, share
}

func TestNoFloodMovesAnEntrysClients(t *testing.T) {
	for name, flood := range floods {
		for _, size := range [][2]int{{3, 1}, {9, 1}, {9, 2}, {90, 10}} {
			n, victim, _ := flooded(t, size[0], size[1], flood)
			for epoch := range 150 {
				n.run(t, 1)
				if n.entryShare(victim) == 0 {
					t.Fatalf("%s, %v: no entry weight in epoch %d", name, size, epoch)
				}
			}
		}
	}
}

func TestAShortFloodDoesNotOutlastItself(t *testing.T) {
	for _, size := range [][2]int{{9, 1}, {90, 10}} {
		n, victim, share := flooded(t, size[0], size[1], floods["fails service"])
		n.run(t, mostCredit/cutCost-1)
		during := n.entryShare(victim)
		for _, r := range n.entries() {
			r.failed = 0
		}
		n.run(t, 6)
		if during < share/3 || n.entryShare(victim) < 0.9*share {
			t.Errorf("%v: its share was %.3f, then %.3f, and afterwards %.3f", size, share, during, n.entryShare(victim))
		}
	}
}

// The release wrote both files. In them the first relay is an entry without weight, the
// second has a ceiling, and the third has left.
func TestAStateOfVersion2StillOpens(t *testing.T) {
	n := newNetwork().crowd(30, 50)
	n.doc = testkit.Must(consensus.Decode(testkit.Must(os.ReadFile("testdata/document-v1"))))
	if err := n.state.UnmarshalBinary(testkit.Must(os.ReadFile("testdata/state-v2"))); err != nil {
		t.Fatal(err)
	}
	records := n.state.Records
	if n.state.Epoch != 5 || len(records) != 30 || records[1].Service.CeilingKbit == 0 || records[2].ListedEpoch != 2 || records[3].EntryShare == 0 {
		t.Fatalf("got %+v", n.state)
	}
	for _, line := range n.doc.Relays {
		r := n.state.Lookup(line.ID)
		if r.Side != line.Side || r.CapacityKbit != line.CapacityKbit || r.EndWeight != line.EndWeight || r.MiddleWeight != line.MiddleWeight {
			t.Fatalf("%+v has the record %+v", line, r)
		}
	}
	n.run(t, 30)
	for _, r := range n.relays[:3] {
		if n.weight(r) < 45_000 {
			t.Errorf("after the upgrade, a relay is stuck at %+v", n.state.Explain(r.ID))
		}
	}
}
