package survey

import (
	"lanternpost/internal/authority/weights"
)

const (
	// A claim says that a line has shrunk if it is under this part of the estimate.
	shrunk = 0.8
	// One that a drill bears out counts as this many readings.
	claimReadings = 3
)

// carriesKbit returns what a relay says that it now carries, if it says so. No claim can have it unlisted.
func carriesKbit(c *weights.Candidate) (kbit float64, said bool) {
	return float64(max(weights.Kbit(c.Carries), weights.LeastCapacityKbit)), c.Carries > 0
}

// heed follows a fall at once if the relay's own word and its latest reading agree on it. Either alone may be
// a flood, so a reading needs others like it, and a claim lowers only the votes that are cast while it stands.
func (w *window) heed(c *weights.Candidate) {
	claim, said := carriesKbit(c)
	if !said || len(w.kbit) == 0 {
		return
	}
	level, last := w.level(), w.kbit[len(w.kbit)-1]
	if claim >= shrunk*level || last*last >= claim*level {
		return
	}
	w.setAside(len(w.kbit) - 1)
	w.kbit = latest(w.kbit, claimReadings+1)
	for i := range len(w.kbit) - 1 {
		w.kbit[i] = min(w.kbit[i], claim)
	}
}

// vote returns the relay's estimate for the next epoch, or what it says that it carries if that is less.
func (s *Survey) vote(r *subject) (kbit float64) {
	if kbit = r.readings.level(); s.doc != nil {
		kbit = r.hours.lower(kbit, s.doc.Start.Add(s.doc.Length))
	}
	if claim, said := carriesKbit(&r.Candidate); said {
		return min(claim, kbit)
	}
	return kbit
}
