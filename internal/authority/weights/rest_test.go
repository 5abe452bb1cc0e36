package weights

import (
	"os"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/lab/testkit"
)

const graceEpochs = int(mostGrace / time.Hour)

func (n *testNetwork) entries() []*testRelay {
	return slices.DeleteFunc(slices.Clone(n.relays), func(r *testRelay) bool { return !r.WillEnter })
}

func (n *testNetwork) entryShare(r *testRelay) float64 {
	return float64(n.doc.Lookup(r.ID).EndWeight) / float64(n.doc.Pools().Entries.Total())
}

func TestACrowdedEntryRestsAndComesBack(t *testing.T) {
	n := newNetwork().crowd(60, 50)
	r := n.relays[0]
	n.run(t, 2)
	r.kbit = 40_000
	if n.run(t, 5); n.doc.Lookup(r.ID).EndWeight == 0 {
		t.Fatal("a small fall sent its clients away")
	}
	n.run(t, 30)
	r.kbit = 25_000
	if n.run(t, graceEpochs-1); n.doc.Lookup(r.ID).EndWeight == 0 {
		t.Fatal("it had no grace")
	}
	n.run(t, 1)
	for range restEpochs {
		if line := n.doc.Lookup(r.ID); line.EndWeight > 0 || line.Side != consensus.Entry || n.state.Explain(r.ID).HeldBy != HeldByRest {
			t.Fatalf("it should rest, but is %+v", line)
		}
		n.run(t, 1)
	}
	if n.run(t, 10); !near(n.doc.Lookup(r.ID).EndWeight, 25_000, 10) {
		t.Errorf("it came back as %+v", n.doc.Lookup(r.ID))
	}
}

func TestTheOnlyEntryNeverRests(t *testing.T) {
	n := newNetwork().crowd(3, 100)
	n.run(t, 2)
	n.relays[0].kbit = 1000
	for range 20 {
		if n.run(t, 1); n.doc.Pools().Entries.Total() == 0 {
			t.Fatal("the network has no entry")
		}
	}
}

func TestAnEntryThatNeverServedRestsAtOnce(t *testing.T) {
	n := newNetwork().crowd(60, 50)
	r := n.relays[0]
	r.failed = 900
	if n.run(t, 3); n.doc.Lookup(r.ID).EndWeight > 0 {
		t.Errorf("it is %+v", n.doc.Lookup(r.ID))
	}
}

func TestAFloodWithinTheGraceMovesNoClient(t *testing.T) {
	for name, flood := range map[string]func(*testRelay){
		"reads low":     func(r *testRelay) { r.kbit /= 50 },
		"fails service": func(r *testRelay) { r.failed = 1000 },
		"seems slow":    func(r *testRelay) { r.kbit = r.kbit * 3 / 4 },
	} {
		for _, size := range []struct{ relays, flooded int }{{9, 1}, {9, 2}, {90, 10}} {
			for _, epoch := range []time.Duration{time.Hour, 5 * time.Second} {
				n := newNetwork().crowd(size.relays, 20)
				for range size.relays / 9 {
					n.add(20, true, false) // so that the side could spare some
				}
				n.params.EpochLength = epoch
				n.run(t, 2*graceEpochs)
				r := n.relays[0]
				calm, share := *r, n.entryShare(r)
				for _, r := range n.entries()[:size.flooded] {
					flood(r)
				}
				for range graceEpochs - 2 {
					if n.run(t, 1); n.entryShare(r) < 0.6*share {
						t.Fatalf("%s, %v, %v: its share fell from %.3f to %.3f", name, size, epoch, share, n.entryShare(r))
					}
				}
				for _, r := range n.entries() {
					r.kbit, r.failed = calm.kbit, 0
				}
				if n.run(t, 8); n.entryShare(r) < 0.9*share {
					t.Errorf("%s, %v, %v: afterwards its share is %.3f, not %.3f", name, size, epoch, n.entryShare(r), share)
				}
			}
		}
	}
}

func TestEndlessFloodsMoveARationedPartOfTheClients(t *testing.T) {
	const epochs, floodEpochs = 360, 18
	n := newNetwork().crowd(150, 50)
	n.run(t, 2) // the first document has no clients yet
	var moved uint64
	for epoch := range epochs {
		for i, r := range n.entries() {
			if r.failed = 0; i%5 == epoch/floodEpochs%5 {
				r.failed = 1000
			}
		}
		before := n.state
		n.run(t, 1)
		var weight uint32
		for _, r := range n.entries() {
			if weight += n.doc.Lookup(r.ID).EndWeight; n.doc.Lookup(r.ID).EndWeight == 0 && before.Lookup(r.ID).EndWeight > 0 {
				moved += before.Lookup(r.ID).EntryShare
			}
		}
		if weight < 50*50_000/3 {
			t.Fatalf("in epoch %d the entries have only %d of weight", epoch, weight)
		}
	}
	if most := restBurst + epochs*(restRate/n.params.entryLifetime()); moved < restBurst || moved > most {
		t.Errorf("%.3f of the clients moved, and the ration is %.3f", float64(moved)/Whole, float64(most)/Whole)
	}
}

func TestOnlyOneOfThreeEntriesRests(t *testing.T) {
	n := newNetwork().crowd(9, 50)
	n.run(t, 1)
	rested := map[*testRelay]bool{}
	for _, r := range n.entries() {
		r.kbit = 1000
		for range 30 {
			if n.run(t, 1); n.doc.Lookup(r.ID).Weight(consensus.Entry) == 0 {
				rested[r] = true
			}
		}
		r.kbit = 50_000
	}
	if len(rested) != 1 {
		t.Errorf("%d rested", len(rested))
	}
}

func TestAStateOfVersion1StillOpens(t *testing.T) {
	var s State
	if err := s.UnmarshalBinary(testkit.Must(os.ReadFile("testdata/state-v1"))); err != nil {
		t.Fatal(err)
	}
	n := newNetwork().crowd(3, 100)
	if n.run(t, 1); s.Epoch != 1 || !slices.Equal(s.Records, n.state.Records) {
		t.Errorf("got %+v, want %+v", s, n.state)
	}
}
