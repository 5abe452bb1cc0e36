package survey

import (
	"cmp"
	"math"
	"slices"
)

const (
	// A capacity rests on this many drills. One silence in forgivenEvery is not held against it.
	windowDrills, forgivenEvery = 96, 6
	// After this many silences in a row, nothing that came before counts.
	goneAfter = 5
	// A link has changed if its newest readings, of which there are from two to longestShift, lie shiftErrors standard errors from
	// the older ones. Their spread is taken to be usualSpread until they show otherwise, within limits.
	longestShift, shiftErrors            = 32, 4.5
	leastSpread, usualSpread, mostSpread = 0.05, 0.15, 0.3
)

// window holds a relay's latest readings in kbit/s, oldest first. A silence is a 0.
type window []float64

func (w *window) add(kbit float64) {
	if kbit > 0 && w.gone() {
		*w = nil
	}
	*w = append(slices.Delete(*w, 0, max(0, len(*w)+1-windowDrills)), kbit)
	*w = slices.Delete(*w, 0, w.shift())
}

func (w window) gone() bool {
	return !slices.ContainsFunc(w[max(0, len(w)-goneAfter):], func(kbit float64) bool { return kbit > 0 })
}

// level is the mean, with no reading counted above the median. Identities that take turns on a link cannot raise it.
func (w window) level() (kbit float64) {
	if w.gone() {
		return 0
	}
	sorted := slices.Sorted(slices.Values(w))
	for forgiven := len(w) / forgivenEvery; forgiven > 0 && sorted[0] == 0; forgiven-- {
		sorted = sorted[1:]
	}
	median := (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
	for _, reading := range sorted {
		kbit += min(reading, median) / float64(len(sorted))
	}
	return kbit
}

// shift returns the first reading since the link's capacity clearly changed, or 0.
func (w window) shift() (first int) {
	var older, newer sum
	steps, last := sum{4, 4 * usualSpread}, 0.0 // between neighbours, which a steady rise does not widen
	for _, kbit := range w {
		if kbit > 0 && last > 0 {
			steps = sum{steps.n + 1, steps.total + math.Abs(kbit-last)/max(kbit, last)}
		}
		older.add(kbit, 1)
		last = cmp.Or(kbit, last)
	}
	spread, clearest := min(max(steps.mean(), leastSpread), mostSpread), shiftErrors
	for at := len(w) - 1; at >= max(1, len(w)-longestShift); at-- {
		older.add(w[at], -1)
		newer.add(w[at], 1)
		if w[at] == 0 || older.n == 0 || newer.n < 2 {
			continue
		}
		// One spoilt reading moves the mean of a few a long way, so the first and the last of them must both have moved.
		moved := func(kbit float64) bool { return math.Abs(kbit-newer.mean()) < math.Abs(kbit-older.mean()) }
		if !moved(w[at]) || !moved(last) {
			continue
		}
		if errors := math.Abs(math.Log(newer.mean()/older.mean())) / spread / math.Sqrt(1/older.n+1/newer.n); errors > clearest {
			first, clearest = at, errors
		}
	}
	return first
}

// sum leaves out silences.
type sum struct{ n, total float64 }

func (s *sum) add(kbit, times float64) {
	if kbit > 0 {
		*s = sum{s.n + times, s.total + times*kbit}
	}
}

func (s sum) mean() float64 { return s.total / s.n }
