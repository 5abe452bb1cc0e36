package survey

import (
	"math"
	"slices"
)

const (
	// A capacity rests on this many drills. One silence in forgivenEvery is not held against it.
	windowDrills, forgivenEvery = 96, 6
	// After this many silences in a row, or drills that did not call it, no earlier reading counts.
	goneAfter = 5
	// A link has changed if its newest readings, of which there are from two to longestShift, lie shiftErrors standard errors from
	// the older ones. Their spread is taken to be usualSpread until they show otherwise, within limits.
	longestShift, shiftErrors            = 32, 5.0
	leastSpread, usualSpread, mostSpread = 0.05, 0.12, 0.3
	// A size cuts off a line's good moments, so its readings fall this much further than their steps suggest.
	skew = 1.35
	// A link that has fallen is back once two readings in a row have over this part of what it had, and over half of what it lost.
	backPart = 0.8
)

// window is a relay's record in the latest drills, oldest first.
type window struct {
	kbit     []float64 // its readings since its link last changed
	former   []float64 // those before a recent fall
	answered []bool    // by call
	away     int       // drills in a row that did not call it, since it was not listed
}

// steadyAt is the record of a relay whose capacity is known from a founding's one drill, or from a document.
func steadyAt(kbit float64) window {
	return window{kbit: slices.Repeat([]float64{kbit}, forgivenEvery), answered: slices.Repeat([]bool{true}, forgivenEvery)}
}

func latest[T any](record []T, most int) []T { return record[max(0, len(record)-max(0, most)):] }

func (w *window) add(kbit float64) {
	if w.gone() {
		w.kbit, w.former = nil, nil
	}
	w.kbit, w.answered = latest(append(w.kbit, kbit), windowDrills), latest(append(w.answered, true), windowDrills)
	switch newest := latest(w.kbit, 2); {
	case w.former == nil:
	case w.isBack(slices.Min(newest)):
		w.kbit, w.former = latest(append(w.former, newest...), windowDrills), nil
	case len(w.kbit) > longestShift:
		w.former = nil
	}
	first := shift(w.kbit)
	if first > 0 && cappedMean(w.kbit[:first]) > cappedMean(w.kbit[first:]) {
		w.setAside(first)
	}
	w.kbit, w.away = w.kbit[first:], 0
}

// isBack reports whether a reading belongs with those from before a fall.
func (w *window) isBack(kbit float64) bool {
	former := cappedMean(w.former)
	return kbit > max(backPart*former, (former+cappedMean(w.kbit))/2)
}

// setAside keeps the readings from before a fall, since it may be a flood or chance. A fall in several steps keeps the highest.
func (w *window) setAside(readings int) {
	if readings > 0 && (w.former == nil || cappedMean(w.kbit[:readings]) > cappedMean(w.former)) {
		w.former = slices.Clone(w.kbit[:readings])
	}
}

func (w *window) addSilence() {
	if !w.gone() { // else it has no vote to gain from
		w.answered = latest(append(w.answered, false), windowDrills)
	}
}

// gone does not add silences to absences. An entry that came back and missed one drill would be listed with no capacity, and lose its clients.
func (w *window) gone() bool {
	return w.away >= goneAfter || !slices.Contains(latest(w.answered, goneAfter), true)
}

// level is the capped mean, times the part of the drills that were answered or forgiven. So identities
// cannot raise it by taking turns on a link. Their accounts bound those that never return.
func (w *window) level() (kbit float64) {
	if w.gone() {
		return 0
	}
	var answers float64
	for _, answered := range w.answered {
		answers += count[float64](answered)
	}
	return cappedMean(w.kbit) * min(1, answers/float64(len(w.answered)-len(w.answered)/forgivenEvery))
}

// cappedMean counts no reading above the median.
func cappedMean(readings []float64) (kbit float64) {
	sorted := slices.Clone(readings)
	slices.Sort(sorted)
	median := (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
	for _, reading := range sorted {
		kbit += min(reading, median) / float64(len(sorted))
	}
	return kbit
}

// shift returns the first reading since the link's capacity clearly changed, or 0.
func shift(kbit []float64) (first int) {
	const priorSteps = 4
	older, newer, steps, last := kbit[0], 0.0, priorSteps*usualSpread, kbit[len(kbit)-1]
	for i, reading := range kbit[1:] { // steps between neighbours, which a steady rise does not widen
		older, steps = older+reading, steps+skew*math.Abs(reading-kbit[i])/max(reading, kbit[i], 1)
	}
	spread, clearest := min(max(steps/float64(priorSteps+len(kbit)-1), leastSpread), mostSpread), shiftErrors
	for at := len(kbit) - 1; at >= max(1, len(kbit)-longestShift); at-- {
		older, newer = older-kbit[at], newer+kbit[at]
		before, since := float64(at), float64(len(kbit)-at)
		// One spoilt reading moves the mean of a few a long way, so the first and the last of them must both have moved.
		moved := func(reading float64) bool { return math.Abs(reading-newer/since) < math.Abs(reading-older/before) }
		errors := math.Abs(math.Log(newer/since/(older/before))) / spread / math.Sqrt(1/before+1/since)
		if since > 1 && errors > clearest && moved(kbit[at]) && moved(last) {
			first, clearest = at, errors
		}
	}
	return first
}
