package weights

import (
	"math/big"
	"slices"

	"lanternpost/internal/directory/consensus"
)

// With the reserves, headroom raises a witness's share of the exits by at most 1000/(1000-headroomPerMille).
// In a small network the reserves alone do that, and there is no headroom.
const headroomPerMille = 80

// mostBurstKbit bounds the search for the burst that the exits can leave room for.
const mostBurstKbit = 1 << 15

// leaveHeadroom moves weight from small exits to large ones that are named witnesses, and keeps the total.
// What an exit draws varies by about the square root of its load, so a small one must run emptier to be full as seldom.
// No other exit gains, since it may serve only probes. Entries get no headroom: their clients stay when a line
// shrinks, so a large one must not run fuller. journal/balance.md has the measurements.
func leaveHeadroom(offers []Offer) {
	for {
		moved := slices.Clone(offers)
		if !moveToWitnesses(onSide(moved, consensus.Exit)) {
			return
		}
		// What a share cap took back from a witness would raise all the others' shares, so that one gets nothing.
		capped, fits := slices.Clone(moved), true
		Cap(capped)
		for i := range offers {
			if moved[i].End > max(offers[i].End, capped[i].End) {
				offers[i].mayGain, fits = false, false
			}
		}
		if fits {
			copy(offers, moved)
			return
		}
	}
}

// moveToWitnesses reports whether there was any weight to move. It raises only the exits that may gain.
func moveToWitnesses(exits []*Offer) bool {
	var total, reserved uint64
	for _, o := range exits {
		total, reserved = total+o.End, reserved+o.reserved
	}
	lowered := consensus.MulDiv(total+reserved, 1000-headroomPerMille, 1000)
	if lowered >= total || !slices.ContainsFunc(exits, func(o *Offer) bool { return o.mayGain && o.End > 0 }) {
		return false
	}
	loads := make([]uint64, len(exits))
	lower := func(burstKbit uint64) (sum uint64) {
		for i, o := range exits {
			loads[i] = o.End - min(headroom(o.Usable, burstKbit), o.End/4*3)
			if !o.mayGain {
				loads[i] = min(loads[i], consensus.MulDiv(o.End, lowered, total))
			}
			sum += loads[i]
		}
		return sum
	}
	var burstKbit uint64
	for bit := uint64(mostBurstKbit / 2); bit > 0; bit /= 2 {
		if lower(burstKbit+bit) >= lowered {
			burstKbit += bit
		}
	}
	sum := max(lower(burstKbit), lowered)
	for i, o := range exits {
		end := consensus.MulDiv(loads[i], total, sum)
		o.End, o.Usable = end, o.Usable-o.End+end
	}
	return true
}

// headroom returns what a capacity leaves free beside the load w for which w + sqrt(burst*w) fills it.
func headroom(capacity, burstKbit uint64) uint64 {
	root := new(big.Int).SetUint64(burstKbit * (burstKbit + 4*capacity/1000))
	return (root.Sqrt(root).Uint64() - burstKbit) / 2 * 1000
}
