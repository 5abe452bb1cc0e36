package flow

import (
	"time"

	"lanternpost/internal/base/clock"
)

// A lost tail is sent again in steps, of which the first has this many cells and each further one this many times more.
const firstStep, stepGrowth = 4, 8

// tail is the repair of the cells that nothing has passed, which begins with a timeout. They may be lost, or
// only queued. Repeats of bulk queue behind them, so if the repeats arrive and nothing older does, they are lost.
// Each step waits for the last to arrive, and so a path that delivers nothing is sent nothing.
type tail struct {
	since clock.Time // the timeout, or zero if there is no repair
	end   uint32     // the cell after the last step
	step  int        // the cells in the next, or zero while it awaits another timeout
}

// begin follows a timeout that has repeated the cells before end.
func (t *tail) begin(now clock.Time, oldest *segment, end uint32) {
	// A repeat of chat takes another leg, so it may pass cells that are only queued. A step that is late
	// is probably queued too. Both wait for one more timeout, unless that would take long.
	doubtful := !oldest.bulk && t.since == 0 || t.step > firstStep
	*t = tail{since: now, end: end, step: firstStep}
	if doubtful && now-oldest.sentAt < longWait {
		t.step = 0
	}
}

// repairTail follows an acknowledgement.
func (s *Stream) repairTail(now clock.Time, a *ack) {
	const rounding = 5 * time.Millisecond
	snd, t := &s.send, &s.send.tail
	switch {
	case t.since == 0:
	case snd.sent == 0 || a.timed != 0 && now-s.legs.lastSlowest < t.since-rounding: // an older frame has arrived
		*t = tail{}
	case t.step > 0 && int32(snd.first-t.end) >= 0:
		if t.step > firstStep { // the repeats have passed all that was sent before them, so the old queue has gone
			snd.lostBefore, s.legs.slowest = t.since, s.legs.lastSlowest
		}
		if oldest := snd.segments.At(0); oldest.sentAt >= t.since && !oldest.repeated { // the repair is done
			*t = tail{}
			return
		}
		span := snd.spanOfMissing(t.step)
		snd.markLost(span, true)
		t.end, t.step = snd.first+uint32(span), min(t.step*stepGrowth, sackCells)
	}
}

// spanOfMissing returns how many of the first cells include this many that the peer lacks.
func (s *sender) spanOfMissing(missing int) (span int) {
	for ; missing > 0 && span < min(s.sent, sackCells); span++ {
		if !s.peer.cached(span) {
			missing--
		}
	}
	return span
}
