package survey

import (
	"cmp"
	"slices"

	"lanternpost/internal/weights"
)

const (
	// MaxBatch bounds how many relays are measured at once.
	MaxBatch = 1024
	// fillPercent of the prober's bandwidth is planned for.
	fillPercent = 85
)

// An order puts next to each other relays that may share a link, so that they
// land in one batch. Relays that do share one then deliver its capacity only once.
type order func(a, b *subject) int

var sweepOrders = []order{byAddress, byCapacity, byFamilyAndAge, byChance}

func byAddress(a, b *subject) int  { return a.Addr.Addr().Compare(b.Addr.Addr()) }
func byCapacity(a, b *subject) int { return cmp.Compare(a.usual, b.usual) }
func byChance(_, _ *subject) int   { return 0 }

func byFamilyAndAge(a, b *subject) int {
	return cmp.Or(slices.Compare(a.Family[:], b.Family[:]), cmp.Compare(a.firstSweep, b.firstSweep))
}

// need is the bandwidth to set aside for a relay's probe.
func (r *subject) need() int64 {
	claim := int64(weights.Kbit(r.Bandwidth)) * 1000
	if r.probes == 0 {
		return claim
	}
	return min(claim, r.reading*3/2)
}

// pack divides relays into batches that fit the prober. Relays that seem to
// share a link stay together, and all that are in doubt come side by side.
func (s *Survey) pack(relays []*subject, by order) (batches [][]*subject) {
	s.rng.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	slices.SortStableFunc(relays, by)

	var doubtful, others [][]*subject
	place := map[int]int{}
	for i, r := range relays {
		at, known := place[r.link]
		switch {
		case known:
			doubtful[at] = append(doubtful[at], r)
		case r.link != 0:
			place[r.link] = len(doubtful)
			fallthrough
		case r.suspect(s.sweeps):
			doubtful = append(doubtful, []*subject{r})
		default:
			others = append(others, relays[i:i+1])
		}
	}

	budget := s.config.Bandwidth / 100 * fillPercent
	var used int64
	fits := func(need int64, count int) bool {
		return len(batches) > 0 && used+need <= budget && len(batches[len(batches)-1])+count <= MaxBatch
	}
	for _, group := range append(doubtful, others...) {
		var need int64
		for _, r := range group {
			need += r.need()
		}
		fresh := !fits(need, len(group))
		for _, r := range group {
			if fresh || !fits(r.need(), 1) {
				batches, used, fresh = append(batches, nil), 0, false
			}
			batches[len(batches)-1] = append(batches[len(batches)-1], r)
			used += r.need()
		}
	}
	return batches
}
