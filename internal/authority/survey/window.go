package survey

import (
	"math"
	"slices"
)

const (
	// A capacity rests on this many drills. One silence in forgivenEvery is not held against it.
	windowDrills, forgivenEvery = 96, 6
	// After this many silences in a row, nothing that came before counts.
	goneAfter = 5
	// A link has changed if its newest readings, of which there are from two to longestShift, lie shiftErrors standard errors from
	// the older ones. Their spread is taken to be usualSpread until they show otherwise, and never over mostSpread.
	longestShift, shiftErrors = 32, 4.5
	usualSpread, mostSpread   = 0.15, 0.3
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
	older, newer, clearest := sums{}, sums{}, shiftErrors
	for _, kbit := range w {
		older.add(kbit, 1)
	}
	for at := len(w) - 1; at >= max(1, len(w)-longestShift); at-- {
		older.add(w[at], -1)
		newer.add(w[at], 1)
		if w[at] == 0 || older.n == 0 || newer.n < 2 {
			continue
		}
		spread := min(mostSpread, math.Sqrt((older.scatter()+newer.scatter()+4*usualSpread*usualSpread)/(older.n+newer.n+2)))
		errors := math.Abs(math.Log(newer.mean()/older.mean())) / spread / math.Sqrt(1/older.n+1/newer.n)
		if errors > clearest {
			first, clearest = at, errors
		}
	}
	return first
}

// sums are those of the readings that are no silence.
type sums struct{ n, kbit, squares float64 }

func (s *sums) add(kbit, times float64) {
	if kbit > 0 {
		*s = sums{s.n + times, s.kbit + times*kbit, s.squares + times*kbit*kbit}
	}
}

func (s sums) mean() float64 { return s.kbit / s.n }

// scatter is the sum of the squared distances from the mean, as parts of it.
func (s sums) scatter() float64 { return s.squares/(s.mean()*s.mean()) - s.n }
