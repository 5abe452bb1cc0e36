package flow

import (
	"cmp"
	"math"
	"time"

	"lanternpost/internal/base/clock"
)

const (
	// Links pace every hop, so a stream can start with a typical attachment's worth.
	initialWindow        = 256 // cells
	minWindow, maxWindow = 2, 8192
	// leastCalmWindow lets a conversation send again without waiting, once a queue has gone.
	leastCalmWindow = 8
	// targetQueue is how long the stream's bulk should wait in relays: enough to
	// keep the narrowest hop busy.
	targetQueue = 150 * time.Millisecond
	// Behind a queue longer than jammedQueue, even chat gathers in fewer cells.
	jammedQueue = 3 * targetQueue
	rateSpan    = 200 * time.Millisecond
	windowLife  = 2 * time.Second
	// Past longTrip the news of a queue comes so late that the window grows more gently.
	longTrip = 8 * targetQueue
)

// window bounds a stream's cells in flight, over all its legs. It does not set the
// rate, which the links' grants do, but the backlog that relays hold.
type window struct {
	cells  float64
	usedAt clock.Time
	used   int // cells, since it last started afresh
	lowest clock.Floor
	// arrivals are the cells that have arrived in about the last rateSpan, as of arrivedAt.
	arrivals  float64
	arrivedAt clock.Time
	full      bool // it has held a cell back since the last adjustment
	trial     trial
}

func (w *window) reset() { w.cells, w.used = cmp.Or(w.trial.proven, initialWindow), 0 }

func (w *window) admits(now clock.Time, inFlight int) bool {
	if inFlight == 0 && now-w.usedAt > windowLife {
		w.trial.expire(now - w.usedAt)
		w.reset()
	}
	w.usedAt = now
	if float64(inFlight) < w.cells {
		return true
	}
	w.full = true
	return false
}

// standing returns the part of the relays' queue that counts. Behind a deep queue in the lines, a
// window leaves as one burst whose own queue is gone long before the next, so only the lowest does.
func (w *window) standing(now clock.Time, queue, inLines time.Duration) time.Duration {
	queue = max(queue-inLines, 0)
	if inLines <= longTrip {
		return queue
	}
	return queue - w.lowest.Add(now, queue, inLines/3)
}

// adjust at most triples or halves the window's used part in a round trip. inFlight includes the cells that have arrived.
func (w *window) adjust(now clock.Time, arrived, inFlight int, queue, roundTrip time.Duration) {
	if arrived <= 0 {
		return
	}
	w.arrivals, w.arrivedAt = w.arrivals*math.Exp(-float64(now-w.arrivedAt)/float64(rateSpan))+float64(arrived), now
	if queue > jammedQueue { // or chat, which never fills its window, would never slow down
		w.cells = min(w.cells, float64(inFlight))
	}
	if queue > targetQueue {
		// News of a queue goes on for as long as that takes to drain, so shrinking stops at what would just fill the path.
		filling := (w.arrivals - float64(arrived)) * float64(max(roundTrip-queue, 0)+targetQueue/2) / float64(rateSpan)
		w.cells = max(w.cells-float64(arrived)*min(0.5, float64(queue-targetQueue)/float64(max(roundTrip, queue))), min(w.cells, filling))
	} else if w.full || w.cells < leastCalmWindow {
		room := float64(targetQueue-queue) / float64(targetQueue)
		w.cells += float64(arrived) * room * (1 + room*room) * min(float64(longTrip)/float64(max(roundTrip, 1)), 1)
	}
	w.cells, w.full = min(max(w.cells, minWindow), maxWindow), false
}

func (w *window) halve(inFlight int) { w.cells = max(min(w.cells, float64(inFlight))/2, minWindow) }
