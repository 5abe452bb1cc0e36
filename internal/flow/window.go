package flow

import (
	"time"

	"lanternpost/internal/cell"
	"lanternpost/internal/clock"
)

const (
	// Links pace every hop, so a stream can start with a typical attachment's worth.
	initialWindow = 256 // cells
	maxWindow     = 2048
	// targetQueue is how long the stream's bulk should wait in relays: enough to
	// keep the narrowest hop busy.
	targetQueue = 150 * time.Millisecond
	windowLife  = 2 * time.Second
)

// window bounds a stream's cells in flight, over all its legs. It does not set the
// rate, which the links' grants do, but the backlog that relays hold.
type window struct {
	cells  float64
	usedAt clock.Time
	full   bool // it has held a cell back since the last adjustment
}

func (w *window) reset() { w.cells = initialWindow }

func (w *window) admits(now clock.Time, inFlight int) bool {
	if inFlight == 0 && now-w.usedAt > windowLife {
		w.reset()
	}
	w.usedAt = now
	w.full = w.full || float64(inFlight) >= w.cells
	return float64(inFlight) < w.cells
}

// adjust at most doubles or halves the window in a round trip.
func (w *window) adjust(arrived int, queue, roundTrip time.Duration) {
	if arrived <= 0 {
		return
	}
	if queue > targetQueue {
		w.cells -= float64(arrived) * min(0.5, float64(queue-targetQueue)/float64(max(roundTrip, queue)))
	} else if w.full {
		w.cells += float64(arrived) * float64(targetQueue-queue) / float64(targetQueue)
	}
	w.cells, w.full = min(max(w.cells, 2*cell.Reserve), maxWindow), false
}

func (w *window) halve() { w.cells = max(w.cells/2, 2*cell.Reserve) }
