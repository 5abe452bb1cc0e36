package survey

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lanternpost/internal/authority/weights"
)

// claimant is a relay of 20 Mbit/s among addHonest's.
const claimant = 19

// afterClaim has the claimant say 9 Mbit/s for one vote, and returns its capacity in that epoch and the next two.
func (b *bench) afterClaim() (kbit []uint32) {
	for _, rate := range []int64{9e6, 0, 0} {
		b.candidates[claimant].Carries = rate
		b.Update(b.candidates, b.doc)
		kbit = append(kbit, b.run(1).doc.Lookup(b.candidates[claimant].ID).CapacityKbit)
	}
	return kbit
}

func TestAClaimThatADrillBearsOutLasts(t *testing.T) {
	b := newBench(t).addHonest(100).nameFastest().found().run(12)
	*b.links[b.candidates[claimant].ID] /= 2
	if kbit := b.afterClaim(); slices.Max(kbit) > 10_000 || slices.Min(kbit) < 8_000 {
		t.Errorf("a line of 10 Mbit/s was given %d kbit/s", kbit)
	}
}

func TestAClaimThatADrillDisprovesCostsOneEpoch(t *testing.T) {
	b := newBench(t).addHonest(100).nameFastest().found().run(12)
	if kbit := b.afterClaim(); kbit[0] != 9_000 || kbit[1] < 18_000 {
		t.Errorf("a line of 20 Mbit/s was given %d kbit/s", kbit)
	}
}

func TestNoClaimRaisesAVoteOrUnlistsARelay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var r subject
		for _, kbit := range rapid.SliceOfN(rapid.Float64Range(1000, 10_000), 1, 60).Draw(t, "readings") {
			r.readings.add(kbit)
			before := r.readings.level()
			r.Carries = rapid.Int64Range(0, 20e6).Draw(t, "claim")
			r.readings.heed(&r.Candidate)
			if vote := new(Survey).vote(&r); max(vote, r.readings.level()) > before || vote+0.5 < weights.LeastCapacityKbit {
				t.Fatalf("an estimate of %.0f became %.0f, and a vote of %.0f", before, r.readings.level(), vote)
			}
		}
	})
}
