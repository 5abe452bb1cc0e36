package weights

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"lanternpost/internal/testkit"
)

func TestNoWeightOutgrowsTheLimitByPassingThroughZero(t *testing.T) {
	returns := 0
	for seed := range uint64(20) {
		rng, n := rand.New(rand.NewPCG(seed, 0)), newNetwork().crowd(24, 100)
		type past struct{ weight, epoch float64 }
		last := map[[2]int]past{}
		for epoch := range 60 {
			for range 2 {
				switch r := n.relays[rng.IntN(len(n.relays))]; rng.IntN(4) {
				case 0:
					r.kbit = 1000 << rng.IntN(10)
				case 1:
					r.down = epoch > 0 && !r.down
				default:
					r.WillEnter, r.WillExit = r.ID[0]%3 == 1 && rng.IntN(2) == 0, r.ID[0]%3 == 2 && rng.IntN(3) > 0
				}
			}
			n.run(t, 1)
			for _, r := range n.doc.Relays {
				for position, weight := range []uint32{r.EndWeight, r.MiddleWeight} {
					if weight == 0 {
						continue
					}
					key, now := [2]int{int(r.ID[0]), position}, past{float64(weight), float64(epoch)}
					if was, known := last[key]; known && now.epoch > was.epoch+1 {
						if returns++; now.weight > min(was.weight*math.Pow(1.25, now.epoch-was.epoch), max(was.weight, StarterWeight)) {
							t.Fatalf("seed %d: a weight went from %+v through zero to %+v", seed, was, now)
						}
					}
					last[key] = now
				}
			}
		}
	}
	if returns < 100 {
		t.Errorf("only %d weights returned from zero", returns)
	}
}

// The seventh release made the fixture from eventfulHistory.
func TestAStateOfVersion6IsSharedUntilRestartsAreKept(t *testing.T) {
	stored, n := testkit.Must(os.ReadFile("testdata/state-v6")), newNetwork()
	n.params.BeforeRestarts = true
	if eventfulHistory(t, n); stored[0] != 6 || !bytes.Equal(testkit.Must(n.state.MarshalBinary()), stored) {
		t.Fatal("the earlier rules make another state than the seventh release did")
	}
	var read State
	if err := read.UnmarshalBinary(stored); err != nil || !slices.Equal(read.Records, n.state.Records) {
		t.Fatalf("it was read as %+v (%v)", read, err)
	}
	for _, before := range []bool{false, true} { // the new rules stay in force
		n.params.BeforeRestarts = before
		n.run(t, 1)
		encoded := testkit.Must(n.state.MarshalBinary())
		if err := read.UnmarshalBinary(encoded); err != nil || encoded[0] != 7 || !slices.Equal(read.Records, n.state.Records) {
			t.Fatalf("version %d was read as %+v (%v)", encoded[0], read, err)
		}
	}
}
