package sim

import (
	"math"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/directory/consensus"
	"lanternpost/lab/sim/spec"
)

// Positions holds one number for each position.
type Positions struct {
	Entry  float64 `json:"entry"`
	Middle float64 `json:"middle"`
	Exit   float64 `json:"exit"`
}

// DividePositions returns the capacity that each position gets from relays of
// one file, before share caps, in that file's unit.
func DividePositions(relays []spec.Relay) Positions {
	offers := make([]weights.Offer, len(relays))
	for i, r := range relays {
		rate := uint64(math.Round(r.Capacity * r.Unit))
		offers[i] = weights.Offer{Capacity: rate, Usable: rate, WillEnter: r.Entry, WillExit: r.Exit}
	}
	weights.Allocate(offers, 0)
	var sums [consensus.Exit + 1]uint64
	for _, o := range offers {
		sums[o.Side] += o.End
		sums[consensus.MiddleOnly] += o.Middle
	}
	inUnits := func(side consensus.Side) float64 { return float64(sums[side]) / relays[0].Unit }
	return Positions{inUnits(consensus.Entry), inUnits(consensus.MiddleOnly), inUnits(consensus.Exit)}
}
