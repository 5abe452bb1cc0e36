package weights

import (
	"cmp"
	"slices"

	"lanternpost/internal/directory/consensus"
)

// DefaultTierTargets are the tiers' shares of middle traffic, slowest first.
var DefaultTierTargets = [consensus.MaxTiers]uint16{150, 200, 280, 370}

// movePercent is how much of a tier's weight may move out in one epoch. More
// would raise the odds of those left behind towards the growth limit.
const movePercent = 8

// A move to a lighter tier costs a relay weight, since its odds of a leg may not jump. It
// must keep keptOnMovePercent. Only a tier of manyRelays, where each is a small loss to the
// network, gives them up at any cost.
const keptOnMovePercent, manyRelays = 80, 64

// No relay moves into a tier that has overfullPercent of its target, or that is fullerTimes
// as full as its own. The way back would cost it most of its weight, and it could go round
// like that for ever.
const overfullPercent, fullerTimes = 150, 2

// CutTiers sorts the middles into tiers by capacity, so that each tier's weight
// is as near its target as whole relays allow, and no tier is needlessly empty.
func CutTiers(relays []consensus.Relay, targets [consensus.MaxTiers]uint16) {
	var middles []*consensus.Relay
	var weightLeft uint64
	for i := range relays {
		if relays[i].MiddleWeight > 0 {
			middles = append(middles, &relays[i])
			weightLeft += uint64(relays[i].MiddleWeight)
		}
	}
	slices.SortStableFunc(middles, func(a, b *consensus.Relay) int { return cmp.Compare(b.CapacityKbit, a.CapacityKbit) })
	for tier := min(len(middles), consensus.MaxTiers) - 1; tier >= 0; tier-- {
		var targetsLeft, filled uint64
		for _, target := range targets[:tier+1] {
			targetsLeft += uint64(target)
		}
		goal := weightLeft * uint64(targets[tier]) / targetsLeft
		for len(middles) > tier && (filled == 0 || filled+uint64(middles[0].MiddleWeight)/2 <= goal) {
			middles[0].Tier = uint8(tier)
			filled += uint64(middles[0].MiddleWeight)
			middles = middles[1:]
		}
		weightLeft -= filled
	}
}

// holdTiers takes back most moves that a fresh cut would make, since a move
// changes a relay's odds. One stands if the relay is far outside its old tier's
// range, or if it evens out the tiers.
func holdTiers(steps []consensus.Step, relays []consensus.Relay, targets [consensus.MaxTiers]uint16) {
	var slowest, fastest [consensus.MaxTiers]uint64
	var filled, count consensus.Totals
	for i, s := range steps {
		if s.New == 0 {
			continue
		}
		capacity := uint64(relays[i].CapacityKbit)
		slowest[s.NewTier] = min(cmp.Or(slowest[s.NewTier], capacity), capacity)
		fastest[s.NewTier] = max(fastest[s.NewTier], capacity)
		if s.Stays() {
			filled[s.OldTier] += uint64(s.New)
			count[s.OldTier]++
		}
	}
	before, total := consensus.GrowthOf(steps).Remaining, filled.Sum()
	percentFull := func(tier uint8) uint64 { return consensus.MulDiv(filled[tier], 100*1000, total*uint64(targets[tier])) }
	var moved consensus.Totals
	for i := range steps {
		s := &steps[i]
		if !s.Stays() || s.NewTier == s.OldTier {
			continue
		}
		from, to, capacity := s.OldTier, s.NewTier, uint64(relays[i].CapacityKbit)
		far := capacity*5 < slowest[from]*4 || capacity*4 > fastest[from]*5
		evens := percentFull(from) >= 100 && percentFull(to) < 100 && (percentFull(from) >= 110 || percentFull(to) < 95)
		tooFull := percentFull(to) >= overfullPercent || percentFull(to) > fullerTimes*percentFull(from)
		room := before[to] > 0 && !tooFull && (moved[from]+uint64(s.Old))*100 <= before[from]*movePercent
		kept := consensus.MulDiv(filled[to], 100*consensus.GrowthNum, before[from]*consensus.GrowthDen)
		if !room || !far && !evens || kept < keptOnMovePercent && count[from] < manyRelays {
			s.NewTier = from
			continue
		}
		moved[from] += uint64(s.Old)
		filled[from] -= uint64(s.New)
		filled[to] += uint64(s.New)
	}
}
