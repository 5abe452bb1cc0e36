package survey

import (
	"slices"

	"lanternpost/internal/authority/weights"
)

const (
	// A relay may try for trialStep times its size, and a newcomer for all that it claims.
	// Trials are unproved witnesses, so they add at most trialShare to a drill. In a founding,
	// or while it is under the authority's own bandwidth, they may add smallTrialShare.
	trialStep                   = 2
	trialShare, smallTrialShare = 1.0 / 32, 1.0 / 4
)

// sizes returns what each reachable relay is to prove next, and how much of that is no trial.
func (s *Survey) sizes() (sizes, bases []float64) {
	n, start := len(s.current), s.startingSize()
	sizes = make([]float64, n)
	// Wishes, in the order that they are granted. So in a dispute none grows at the cost of another.
	kept, proved, first, more := make([]float64, n), make([]float64, n), make([]float64, n), make([]float64, n)
	for i, r := range s.current {
		sizes[i] = s.held(r)
		base := max(sizes[i], s.proved(r))
		kept[i] = max(0, min(base, r.asked)-sizes[i])
		proved[i] = base - sizes[i] - kept[i]
		step := min(r.ceiling(), trialStep*max(base, weights.LeastCapacityKbit)) - base
		switch {
		case len(r.readings) == 0 && s.doc == nil:
			sizes[i] = min(start, r.claim())
		case len(r.readings) == 0:
			first[i] = r.ceiling() - base
		case !r.peaked:
			first[i] = step
		case !r.short || base < weights.LeastCapacityKbit:
			more[i] = step
		}
	}
	if s.doc == nil {
		grant(sizes, first, smallTrialShare*(sum(sizes)+sum(kept)+sum(proved)))
		clear(first)
	}
	total := sum(sizes) + sum(kept) + sum(proved)
	room := max(trialShare*total, min(smallTrialShare*total, s.batchKbit()))
	if !s.Disputed() {
		s.mostKbit = total + room
	}
	left := max(0, s.mostKbit-sum(sizes))
	left -= grant(sizes, kept, left)
	left -= grant(sizes, proved, left)
	bases, left = slices.Clone(sizes), min(left, room)
	left -= grant(sizes, first, max(left/2, left-sum(more)))
	grant(sizes, more, left)

	// No relay can show more than all the others can take.
	largest := slices.Index(sizes, slices.Max(sizes))
	sizes[largest] = min(sizes[largest], sum(sizes)-sizes[largest])
	bases[largest] = min(bases[largest], sizes[largest])
	return sizes, bases
}

// grant adds the same part of each wish to its size, up to a total, and returns what it added.
func grant(sizes, wishes []float64, most float64) float64 {
	wished := sum(wishes)
	if wished == 0 {
		return 0
	}
	for i, wish := range wishes {
		sizes[i] += wish * min(1, most/wished)
	}
	return min(most, wished)
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}
