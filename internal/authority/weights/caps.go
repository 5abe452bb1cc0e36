package weights

import "lanternpost/internal/directory/consensus"

// shareCap bounds what one relay, family or subnet may hold of a position: the
// larger of perMille, and timesEven times an even share. The second spares small
// networks, which cannot do without their few fast relays.
type shareCap struct {
	group               func(index int, o *Offer) uint32 // 0 = none
	perMille, timesEven uint64
}

var shareCaps = []shareCap{
	{func(index int, _ *Offer) uint32 { return uint32(index + 1) }, 50, 30},
	{func(_ int, o *Offer) uint32 { return o.Family }, 200, 60},
	{func(_ int, o *Offer) uint32 { return o.Subnet }, 250, 60},
	{func(_ int, o *Offer) uint32 { return o.Subnet6 }, 250, 60},
}

const capRounds = 8

// Cap lowers allocated offers to the share caps. What it takes stays unused.
func Cap(offers []Offer) {
	for _, position := range []consensus.Side{consensus.Entry, consensus.MiddleOnly, consensus.Exit} {
		// One cap's cut lowers the total, and with it the others' limits.
		for round, cut := 0, true; cut && round < capRounds; round++ {
			cut = false
			for _, c := range shareCaps {
				cut = c.apply(offers, position) || cut
			}
		}
	}
}

func (o *Offer) in(position consensus.Side) *uint64 {
	switch position {
	case consensus.MiddleOnly:
		return &o.Middle
	case o.Side:
		return &o.End
	default:
		return nil
	}
}

func (c shareCap) apply(offers []Offer, position consensus.Side) (cut bool) {
	groups := map[uint32]uint64{}
	var total, loners uint64
	for i := range offers {
		if amount := offers[i].in(position); amount != nil && *amount > 0 {
			total += *amount
			if group := c.group(i, &offers[i]); group != 0 {
				groups[group] += *amount
			} else {
				loners++
			}
		}
	}
	perMille := max(c.perMille, 1000*c.timesEven/max(1, loners+uint64(len(groups))))

	// Capping lowers the total, and so the limit, until no further group is over it.
	limit := total * perMille / 1000
	for capped := uint64(0); ; {
		over, rest := uint64(0), total
		for _, amount := range groups {
			if amount > limit {
				over++
				rest -= amount
			}
		}
		if over <= capped || over*perMille >= 1000 {
			break
		}
		capped, limit = over, rest*perMille/(1000-over*perMille)
	}
	for i := range offers {
		amount, held := offers[i].in(position), groups[c.group(i, &offers[i])]
		if amount != nil && held > limit {
			*amount = consensus.MulDiv(*amount, limit, held)
			cut = true
		}
	}
	return cut
}
