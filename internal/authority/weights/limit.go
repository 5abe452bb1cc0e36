package weights

import (
	"slices"

	"lanternpost/internal/directory/consensus"
)

const (
	// A relay starts in a position with this part of its full weight, or with up to StarterWeight.
	// It is about the least that seven epochs' growth makes whole, though the first readings were low.
	StarterWeight, startingPercent = 5000, 21
	// No weight is between 0 and leastWeight, where rounding would stall its
	// growth. A full weight is large enough to let a newcomer in beside it.
	leastWeight     = 24
	leastFullWeight = 100

	// keepPercent is how much of a position's weight must remain for the shares
	// of the unchanged relays to stay within the growth limit, with room to round.
	keepPercent = 81
	clampRounds = 200
)

func grown(weight uint32) uint32 { return weight * consensus.GrowthNum / consensus.GrowthDen }

func startingWeight(full uint32) uint32 {
	return max(full/100*startingPercent, min(full, StarterWeight))
}

// scaled returns a part of a weight, or 0 if that is too little to grow.
func scaled(weight, part, whole uint32) uint32 {
	if kept := uint32(uint64(weight) * uint64(part) / uint64(max(whole, 1))); kept >= min(weight, leastWeight) {
		return kept
	}
	return 0
}

// approach returns the next weight on the way to full. Old is the parent's, and
// last is what a returning relay had when it left. Restart counts if both are zero.
func approach(full, old, last, restart uint32) uint32 {
	switch {
	case old == 0 && last == 0:
		return restartWeight(full, restart)
	case old == 0:
		return min(full, last)
	case near(old, full, weightSlack):
		return old
	default:
		return min(full, grown(old))
	}
}

// limitGrowth changes the steps of a position's earlier relays as little as it can.
// After limitArrivals too, they pass consensus.CheckGrowth.
func limitGrowth(steps []consensus.Step) {
	if !slices.ContainsFunc(steps, consensus.Step.Stays) {
		// Those that are to go stay until arrivals can take over, with weight enough to let one in.
		for i := range steps {
			if s := &steps[i]; s.Remains() {
				s.New, s.NewTier = max(s.Old, min(grown(s.Old), leastFullWeight)), s.OldTier
			}
		}
	}
	attempt := slices.Clone(steps)
	// Holding up a relay for the position can keep its tier in use, so the tiers come second.
	slowDecline(attempt, func(consensus.Step) bool { return true })
	for tier := range uint8(consensus.MaxTiers) {
		slowDecline(attempt, func(s consensus.Step) bool { return s.OldTier == tier })
	}
	if !clamp(attempt) {
		// Going no way at all always passes, and a little way does unless many relays left.
		var part uint64
		for bit := uint64(wholeWay / 2); bit > 0; bit /= 2 {
			if withinLimits(partWay(steps, part+bit)) {
				part += bit
			}
		}
		attempt = partWay(steps, part)
	}
	copy(steps, attempt)
}

const wholeWay = 256

// partWay moves every remaining relay the same part of the way, and none to another tier.
func partWay(steps []consensus.Step, part uint64) []consensus.Step {
	steps = slices.Clone(steps)
	for i := range steps {
		if s := &steps[i]; s.Remains() {
			s.New, s.NewTier = uint32((uint64(s.Old)*(wholeWay-part)+uint64(s.New)*part)/wholeWay), s.OldTier
			s.New = max(s.New, min(s.Old, leastWeight))
		}
	}
	return steps
}

func withinLimits(steps []consensus.Step) bool {
	g := consensus.GrowthOf(steps)
	return !slices.ContainsFunc(steps, func(s consensus.Step) bool { return s.Stays() && s.New > g.Limit(s) })
}

// slowDecline holds up falling weights where they would raise the other relays'
// shares past the limit. Lowering the others would give the same shares, but
// leave every weight far from its capacity.
func slowDecline(steps []consensus.Step, among func(consensus.Step) bool) {
	const one = 1 << 30
	var best, have, remaining, old uint64 // best is the largest part of its weight that any relay keeps
	for _, s := range steps {
		if !among(s) {
			continue
		}
		old += uint64(s.Old)
		if s.Remains() {
			kept := uint64(min(s.New, s.Old))
			best = max(best, kept*one/uint64(s.Old))
			have += kept
			remaining += uint64(s.Old)
		}
	}
	most := consensus.MulDiv(remaining, best, one)
	need := min(most, consensus.MulDiv(old, best, one)*keepPercent/100)
	if have >= need {
		return
	}
	for i := range steps {
		s := &steps[i]
		if top := uint64(s.Old) * best / one; among(*s) && s.Remains() && top > uint64(s.New) {
			if s.New == 0 {
				s.NewTier = s.OldTier
			}
			s.New = max(leastWeight, s.New+uint32(consensus.MulDiv(top-uint64(s.New), need-have, most-have)))
		}
	}
}

// clamp lowers weights to their limits, which that lowers in turn. It gives up
// if they do not settle, or fall so far that a relay is lost.
func clamp(steps []consensus.Step) bool {
	wanted := consensus.GrowthOf(steps).New
	for range clampRounds {
		g, settled := consensus.GrowthOf(steps), true
		for tier, total := range g.New {
			if total < wanted[tier]/2 {
				return false
			}
		}
		for i := range steps {
			s := &steps[i]
			if !s.Stays() {
				continue
			}
			if limit := g.Limit(*s); limit < min(s.New, leastWeight) {
				return false
			} else if s.New > limit {
				s.New, settled = limit, false
			}
		}
		if settled {
			return true
		}
	}
	return false
}

// seatArrivals moves an arrival that its tier has no room for to the heaviest tier, if that has over twice the weight.
// In a small network a tier can have next to none, and the relay would need a day to grow from a quarter of that.
func seatArrivals(steps []consensus.Step) {
	g := consensus.GrowthOf(steps)
	heaviest := slices.Index(g.New[:], slices.Max(g.New[:]))
	for i := range steps {
		if s := &steps[i]; s.Old == 0 && uint64(s.New) > g.TierArrivalLimit(int(s.NewTier)) && g.New[heaviest] > 2*g.New[s.NewTier] {
			s.NewTier = uint8(heaviest)
		}
	}
}

// limitArrivals makes newcomers and returners share one capped total.
func limitArrivals(steps []consensus.Step) {
	g := consensus.GrowthOf(steps)
	for tier := range g.New {
		shrink(steps, g.TierArrivalLimit(tier), func(s consensus.Step) bool { return s.Old == 0 && int(s.NewTier) == tier })
	}
	shrink(steps, g.ArrivalLimit(), func(s consensus.Step) bool { return s.Old == 0 })
}

// shrink scales weights down to a total. If there are too many, some wait.
func shrink(steps []consensus.Step, allowed uint64, among func(consensus.Step) bool) {
	var asked uint64
	for _, s := range steps {
		if among(s) {
			asked += uint64(s.New)
		}
	}
	if asked <= allowed {
		return
	}
	left := allowed
	for i, s := range steps {
		if among(s) && s.New > 0 {
			weight := max(consensus.MulDiv(uint64(s.New), allowed, asked), leastWeight)
			if weight > left {
				weight = 0
			}
			steps[i].New, left = uint32(weight), left-weight
		}
	}
}
