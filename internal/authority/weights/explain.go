package weights

import (
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// Standing tells an operator why a relay has the weight that it has.
type Standing struct {
	Known, Listed bool
	Side          consensus.Side
	Slow          bool // serves as a middle only, for its low capacity
	MeasuredKbit  uint32
	CapacityKbit  uint32
	Weight        uint32 // in all positions
	FullWeight    uint32
	HeldBy        string // one of the HeldBy constants, or empty
	EpochsToFull  int    // at the least
}

// What can hold a relay's weight back.
const (
	HeldByGrowth  = "the growth limit"
	HeldByService = "failed service probes"
	HeldByCap     = "a share cap"
	HeldByClaim   = "its own bandwidth setting"
)

// Explain returns a relay's standing in the state's epoch.
func (s State) Explain(id keys.ID) Standing {
	r := s.Lookup(id)
	if r == nil {
		return Standing{}
	}
	standing := Standing{
		Known: true, Listed: r.ListedEpoch == s.Epoch, Side: r.Side, Slow: r.Slow,
		MeasuredKbit: r.MeasuredKbit, CapacityKbit: r.CapacityKbit, FullWeight: r.FullEnd + r.FullMiddle,
		EpochsToFull: max(epochsToGrow(r.EndWeight, r.FullEnd), epochsToGrow(r.MiddleWeight, r.FullMiddle)),
	}
	if !standing.Listed {
		return standing
	}
	standing.Weight = r.EndWeight + r.MiddleWeight
	switch {
	case r.Service.CeilingKbit > 0:
		standing.HeldBy = HeldByService
	case standing.EpochsToFull > 0:
		standing.HeldBy = HeldByGrowth
	case r.Capped:
		standing.HeldBy = HeldByCap
	case r.Claimed:
		standing.HeldBy = HeldByClaim
	}
	return standing
}

func epochsToGrow(weight, full uint32) (epochs int) {
	if weight == 0 && full > 0 {
		weight, epochs = startingWeight(full), 1
	}
	for weight = max(weight, leastWeight); weight < full && !near(weight, full, weightSlack); epochs++ {
		weight = grown(weight)
	}
	return epochs
}
