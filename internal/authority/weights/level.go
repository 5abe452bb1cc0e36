package weights

import "lanternpost/internal/directory/consensus"

// An entry's former capacity counts for at most formerPercent of what it has now.
const aheadPercent, formerPercent = 105, 175

// levelEntries keeps each entry's part of its former capacity within aheadPercent of the part that all entries have kept.
func levelEntries(members []member, offers []Offer) {
	now := func(i int) uint64 { return 1000 * uint64(members[i].coveredKbit()) }
	former := func(i int) uint64 {
		return min(max(members[i].Shedding.Capacity, offers[i].Capacity), now(i)*formerPercent/100)
	}
	var kept, had uint64
	for i := range offers {
		if o := &offers[i]; o.Serves() == consensus.Entry && o.End > 0 {
			kept, had = kept+now(i), had+former(i)
		}
	}
	for i := range offers {
		if o := &offers[i]; o.Serves() == consensus.Entry && o.End > 0 {
			o.End = min(o.End, consensus.MulDiv(o.End, consensus.MulDiv(former(i), kept*aheadPercent/100, had), now(i)))
		}
	}
}
