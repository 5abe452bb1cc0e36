package survey

import (
	"slices"

	"lanternpost/internal/authority/weights"
)

const (
	// An estimate rests on the readings of this many intervals.
	windowIntervals = 4
	// A relay keeps its size while it delivers 1/tolerance of it. Drills are paced, so
	// noise can only lower a reading. Every cheat gains this much too.
	tolerance = 1.1
	// No estimate is over fallLimit times the readings of either of the last two intervals.
	fallLimit = 1.4
	// A long-term capacity follows the readings over about this many intervals.
	longTermIntervals = 720
)

// window holds the latest readings, in kbit/s, oldest first.
type window []float64

func (w *window) add(kbit float64, length int) {
	*w = append(slices.Delete(*w, 0, max(0, len(*w)+1-length)), kbit)
}

func (w window) mean() (mean float64) {
	for _, kbit := range w {
		mean += kbit / float64(len(w))
	}
	return mean
}

func (w window) median() float64 {
	var room [windowIntervals * maxPerInterval]float64
	ordered := append(room[:0], w...)
	slices.Sort(ordered)
	return (ordered[(len(w)-1)/2] + ordered[len(w)/2]) / 2
}

func (s *Survey) windowLength() int { return windowIntervals * s.config.PerInterval() }

// capacity is what drills have shown of one relay, in kbit/s.
type capacity struct {
	readings   window
	proven     float64 // what it is asked for in a drill, before any trial of more
	longTerm   float64 // a mean, so identities that take turns share one link's
	undisputed float64 // the mean reading when a drill was last not disputed
	short      bool    // even its best witnesses got too little in its last drill

	foundingDrills int
	peaked         bool // it has fallen short in the founding
	founded        bool // it may be reported before the first document
}

func (r *subject) claim() float64 { return float64(weights.Kbit(r.Bandwidth)) }

// ceiling is the most that a relay can have: its claim, and what it gave the authority alone.
func (r *subject) ceiling() float64 {
	if len(r.anchor) == 0 {
		return r.claim()
	}
	return min(r.claim(), r.anchor.median())
}

// estimate is a relay's capacity. It is concave in the readings, so identities
// that take turns on a link gain nothing.
func (s *Survey) estimate(r *subject) float64 {
	kbit := min(r.ceiling(), tolerance*r.readings.mean())
	n, interval := len(r.readings), s.config.PerInterval()
	for end := n; end > 0 && end > n-2*interval; end -= interval {
		kbit = min(kbit, fallLimit*r.readings[max(0, end-interval):end].mean())
	}
	return kbit
}
