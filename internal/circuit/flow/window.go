package flow

import (
	"time"

	"lanternpost/internal/base/clock"
)

const (
	// Links pace every hop, so a stream can start with a typical attachment's worth.
	initialWindow        = 256 // cells
	minWindow, maxWindow = 2, 2048
	// But an exit cannot feel the client's line, so all that it sends waits at the entry. At 64 kbit/s
	// a whole initialWindow would wait there for 45 s, and be taken for lost.
	initialExitWindow = 32
	// leastCalmWindow lets a conversation send again without waiting, once a queue has gone.
	leastCalmWindow = 8
	// targetQueue is how long the stream's bulk should wait in relays: enough to
	// keep the narrowest hop busy.
	targetQueue = 150 * time.Millisecond
	// Behind a queue longer than jammedQueue, even chat gathers in fewer cells.
	jammedQueue = 3 * targetQueue
	windowLife  = 2 * time.Second
	// Past longTrip the news of a queue comes so late that the window grows more gently.
	longTrip = 8 * targetQueue
)

// window bounds a stream's cells in flight, over all its legs. It does not set the
// rate, which the links' grants do, but the backlog that relays hold.
type window struct {
	cells  float64
	usedAt clock.Time
	lowest clock.Floor
	full   bool // it has held a cell back since the last adjustment
	atExit bool
}

func (w *window) reset() {
	if w.cells = initialWindow; w.atExit {
		w.cells = initialExitWindow
	}
}

// StartAtExit makes a new stream the exit's end.
func (s *Stream) StartAtExit() {
	s.Answers, s.send.window.atExit = true, true
	s.send.window.reset()
}

func (w *window) admits(now clock.Time, inFlight int) bool {
	if inFlight == 0 && now-w.usedAt > windowLife {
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

// adjust at most triples or halves the window's used part in a round trip.
func (w *window) adjust(now clock.Time, arrived, inFlight int, queue, roundTrip time.Duration) {
	if arrived <= 0 {
		return
	}
	if queue > jammedQueue { // or chat, which never fills its window, would never slow down
		w.cells = min(w.cells, float64(inFlight+arrived))
	}
	if queue > targetQueue {
		w.cells -= float64(arrived) * min(0.5, float64(queue-targetQueue)/float64(max(roundTrip, queue)))
	} else if w.full || w.cells < leastCalmWindow {
		room := float64(targetQueue-queue) / float64(targetQueue)
		w.cells += float64(arrived) * room * (1 + room*room) * min(float64(longTrip)/float64(max(roundTrip, 1)), 1)
	}
	w.cells, w.full = min(max(w.cells, minWindow), maxWindow), false
}

func (w *window) halve(inFlight int) { w.cells = max(min(w.cells, float64(inFlight))/2, minWindow) }
