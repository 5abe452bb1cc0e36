package link

import (
	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/transport/cell"
)

// Abandon ends the link without a packet, so that a client's next network does not learn of the peer.
func (l *Link) Abandon() { l.end(reason.Closed) }

// Answered reports whether the peer has been heard after a time, and has acknowledged all that was sent until then.
func (l *Link) Answered(until clock.Time) bool {
	flight := &l.repair.flight
	return l.heardAt > until && (flight.Len() == 0 || flight.At(0).at > until)
}

// Holds reports whether the peer has yet to acknowledge a cell of this kind that was given to Send.
func (l *Link) Holds(kind cell.Kind) bool {
	has := func(cells *cell.FIFO) bool {
		for c := range cells.All {
			if c.Kind == kind {
				return true
			}
		}
		return false
	}
	for i := range l.repair.flight.Len() {
		if has(&l.repair.flight.At(i).cells) {
			return true
		}
	}
	return has(&l.out.first[Chat])
}

// SlowestRoundTrip is about the longest that an answer can take before the link counts it as missed.
func (l *Link) SlowestRoundTrip() clock.Time { return l.repair.smoothed + 4*l.repair.variation }
