package link

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/pace"
)

const (
	// besideProbe is how much of the link a probe leaves to all other traffic, and
	// so the most that users can take off a relay's measured capacity.
	besideProbe = 0.15
	// mostQuiet leaves bulk enough to keep its circuits alive.
	mostQuiet = 0.9
	// ProbeGap ends a probe in which no echo has come for so long.
	ProbeGap = 200 * time.Millisecond
	// ProbeTime is how long each authority may probe a relay in an epoch.
	ProbeTime = 10 * time.Second
)

func (a *access) probing(now clock.Time) bool { return now < a.probeEnds }

// quietShare is how much of the link quiet traffic may take.
func (a *access) quietShare(now clock.Time) float64 {
	if a.probing(now) {
		return besideProbe
	}
	return mostQuiet
}

// Ration bounds the time for which one authority's probes rule a relay's link. A probe
// slows chat, and shows its sender how much the relay receives.
type Ration struct {
	// Epoch is the time in which it earns ProbeTime. It can save twice that.
	Epoch  time.Duration
	bucket pace.Bucket // of milliseconds
}

func (r *Ration) allows(now clock.Time, d time.Duration) bool {
	earned := float64(ProbeTime.Milliseconds())
	return r == nil || r.bucket.Allow(now, earned/r.Epoch.Seconds(), 2*earned, int(d.Milliseconds()))
}

// Probing reports whether a probe on this link is under way.
func (l *Link) Probing() bool { return l.endpoint.now < l.probeEnds }

// probed notes that an echo has come. Past its ration, a probe is ordinary bulk.
func (l *Link) probed() {
	e := l.endpoint
	unpaid := (e.now + ProbeGap - max(l.probeEnds, e.now)).Truncate(time.Millisecond)
	if l.Probe = l.Ration.allows(e.now, unpaid); !l.Probe {
		return
	}
	if !e.access.probing(e.now) {
		e.scheduler.link = pace.Bucket{} // a link full of chat runs up a second of debt
	}
	l.probeEnds = max(l.probeEnds, e.now) + unpaid
	e.access.probedAt, e.access.probeEnds = e.now, max(e.access.probeEnds, l.probeEnds)
}

// ProbeWait returns how long a writer to an Outside connection should leave the link
// to a probe, before it asks again.
func (e *Endpoint) ProbeWait() time.Duration {
	if !e.access.probing(e.now) || e.quietRoomAt() == e.now {
		return 0
	}
	return ProbeGap / 4
}
