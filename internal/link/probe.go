package link

import (
	"time"

	"lanternpost/internal/clock"
	"lanternpost/internal/pace"
)

const (
	// besideProbe is how much of the link a probe leaves to all other traffic, and
	// so the most that users can take off a relay's measured capacity.
	besideProbe = 0.15
	// mostQuiet leaves bulk enough to keep its circuits alive.
	mostQuiet = 0.9
	// A probe is over once its link closes, or no echo has come for probeGap.
	probeGap = 200 * time.Millisecond
)

func (a *access) probing(now clock.Time) bool { return now < a.probeEnds }

// quietShare is how much of the link quiet traffic may take.
func (a *access) quietShare(now clock.Time) float64 {
	if a.probing(now) {
		return besideProbe
	}
	return mostQuiet
}

// probed notes that an echo has come.
func (e *Endpoint) probed() {
	if !e.access.probing(e.now) {
		e.scheduler.link = pace.Bucket{} // a link full of chat runs up a second of debt
	}
	e.access.probedAt, e.access.probeEnds = e.now, e.now+probeGap
}

// ProbeWait returns how long a writer to an Outside connection should leave the link
// to a probe, before it asks again.
func (e *Endpoint) ProbeWait() time.Duration {
	if !e.access.probing(e.now) || e.quietRoomAt() == e.now {
		return 0
	}
	return probeGap / 4
}
