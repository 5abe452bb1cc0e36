package link

import (
	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
)

// Abandon ends the link without a packet, so that a client's next network does not learn of the peer.
func (l *Link) Abandon() { l.end(reason.Closed) }

// Answered reports whether the peer has been heard after a time, and has acknowledged all that was sent until then.
func (l *Link) Answered(until clock.Time) bool {
	flight := &l.repair.flight
	return l.heardAt > until && (flight.Len() == 0 || flight.At(0).at > until)
}

// SlowestRoundTrip is about the longest that an answer can take before the link counts it as missed.
func (l *Link) SlowestRoundTrip() clock.Time { return l.repair.smoothed + 4*l.repair.variation }
