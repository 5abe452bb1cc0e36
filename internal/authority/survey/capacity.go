package survey

import (
	"math"
	"slices"

	"lanternpost/internal/authority/weights"
)

const (
	// An estimate rests on the readings of this many intervals, or on leastWindow if that is more.
	windowIntervals, leastWindow = 4, 8
	// A relay is asked for margin times what it has proved. Drills are paced, so
	// noise can only lower a reading, and without it sizes would shrink for ever.
	margin = 1.1
	// If nearly all the newer half of them is under this part of the older, the older are dropped.
	fallenPart = 0.75
	// A long-term size follows the readings over about this many intervals.
	longTermIntervals = 720
)

// window holds the latest readings, in kbit/s, oldest first.
type window []float64

func (w *window) add(kbit float64, length int) {
	*w = append(slices.Delete(*w, 0, max(0, len(*w)+1-length)), kbit)
	if older := len(*w) - length/2; older >= length/4 && (*w)[older:].quantile(0.8) < fallenPart*(*w)[:older].median() {
		*w = slices.Delete(*w, 0, older)
	}
}

func (w window) mean() float64 { return sum(w) / float64(max(1, len(w))) }

func (w window) median() float64 { return w.quantile(0.5) }

func (w window) quantile(part float64) float64 {
	var room [windowIntervals * maxPerInterval]float64
	ordered := append(room[:0], w...)
	slices.Sort(ordered)
	at, between := math.Modf(part * float64(len(w)-1))
	return ordered[int(at)]*(1-between) + ordered[min(int(at)+1, len(w)-1)]*between
}

// level is the mean, with no reading counted above the median. Identities that take turns on a link cannot
// raise it, it follows a fall sooner than a rise, and it does not depend on how much too much was asked.
func (w window) level() (kbit float64) {
	if len(w) == 0 {
		return 0
	}
	median := w.median()
	for _, reading := range w {
		kbit += min(reading, median) / float64(len(w))
	}
	return kbit
}

func (s *Survey) windowLength() int { return max(windowIntervals*s.drillsPerInterval(), leastWindow) }

// capacity is what drills have shown of one relay, in kbit/s.
type capacity struct {
	readings             window  // what its capacity is taken from
	strict, enough, best window  // as in a finding
	asked                float64 // its last size
	longTerm             float64 // a mean of the sizes that it proved, so identities that take turns share one link's
	calls                int     // since it came or returned
	short                bool    // it did not prove its last size
	peaked               bool    // it has met its limit, so its readings are of its link and not of its size
	returned             bool    // it has been away
}

func (c *capacity) add(f finding, reading float64, length int) {
	c.readings.add(reading, length)
	c.strict.add(f.strict, length)
	c.enough.add(f.enough, length)
	c.best.add(f.best, length)
}

func (c *capacity) forget() { c.readings, c.strict, c.enough, c.best = nil, nil, nil, nil }

// note takes a finding on a relay that was asked for size, of which base was no trial.
func (s *Survey) note(r *subject, f finding, size, base float64) {
	r.short = margin*f.enough < size
	if !r.peaked {
		r.forget()
		r.peaked = r.short || size >= r.ceiling()
	} else if r.short { // a trial that fails counts for nothing
		size, f.strict, f.enough, f.best, f.mean = base, min(f.strict, base), min(f.enough, base), min(f.best, base), min(f.mean, base)
	}
	r.asked = size
	// What a relay has long proved, its witnesses can cut only by what they withhold.
	r.add(f, max(f.strict, min(s.held(r)/margin, margin*f.mean, f.best)), s.windowLength())
	if s.doc == nil { // the most that it proved, before a cheat's growth can have slowed it
		r.longTerm = max(r.longTerm, min(r.ceiling(), margin*r.strict.mean()))
		return
	}
	r.longTerm += (min(size, margin*f.strict) - r.longTerm) / float64(longTermIntervals*s.drillsPerInterval())
}

func (r *subject) claim() float64 { return float64(weights.Kbit(r.Bandwidth)) }

// ceiling is the most that a relay can have, by its claim and by what it gave the authority alone.
func (r *subject) ceiling() float64 {
	if len(r.anchor) == 0 {
		return r.claim()
	}
	return min(r.claim(), margin*r.anchor.median())
}

// estimate is a relay's capacity.
func (s *Survey) estimate(r *subject) float64 {
	return min(r.ceiling(), r.readings.level())
}

// measured reports whether a relay has readings enough for a vote. One that has been away gets its
// weight back at once, so it needs a whole epoch's, or it could borrow a link for a single drill.
func (s *Survey) measured(r *subject) bool {
	switch {
	case len(r.readings) == 0:
		return false
	case s.doc == nil:
		return r.founded
	default:
		return !r.returned || r.line >= 0 || len(r.readings) >= min(s.drillsPerInterval(), int(s.doc.Length/s.drillPeriod()))
	}
}

// proved is the size that a relay has earned lately.
func (s *Survey) proved(r *subject) float64 {
	return min(r.ceiling(), margin*r.enough.mean())
}

// held is the part of its long-term size that a relay's best witnesses still confirm.
// It is asked for that whatever the others say, so their lies do not compound.
func (s *Survey) held(r *subject) float64 {
	if len(r.best) == 0 {
		return min(r.ceiling(), r.longTerm)
	}
	return min(r.ceiling(), r.longTerm, margin*r.best.mean())
}
