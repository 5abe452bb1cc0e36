package survey

import (
	"cmp"
	"slices"
)

// A relay is doubted unless its strict readings lately reached provedPart of its size,
// and its long-term size is establishedPart of it. That takes a newcomer three weeks.
const provedPart, establishedPart = 0.8, 0.5

// doubt is above 0 for a relay that is doubted at this size. One that most of its witnesses
// fail comes before the young, so that a crowd of newcomers cannot become all of them.
func (c *capacity) doubt(size float64) float64 {
	if !c.peaked || size == 0 {
		return 1
	}
	doubt := 1 - min(c.strict.mean()/provedPart, c.longTerm/establishedPart)/size
	if doubt > 0 {
		doubt += (1 - min(1, c.enough.mean()/size)) / (1 - provedPart)
	}
	return doubt
}

// mostDoubted marks the relays that are not to witness each other. They
// are at most half of the drill, so that the rest can face them.
func (d *Drill) mostDoubted() (doubted []bool) {
	doubts, order := make([]float64, len(d.relays)), make([]int, len(d.relays))
	for i, r := range d.relays {
		doubts[i], order[i] = r.doubt(d.bases[i]), i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(doubts[b], doubts[a]) })
	doubted, left := make([]bool, len(order)), sum(d.sizes)/2
	for _, i := range order {
		doubted[i], left = doubts[i] > 0 && left > 0, left-d.sizes[i]
	}
	return doubted
}
