package link

import (
	"time"

	"lanternpost/internal/base/clock"
)

// A node that misses its own deadline by this much has not been running.
const leastOwnPause = 200 * time.Millisecond

// advance reads the clock. A silence is evidence against a peer, so it leaves out a time in which the node was
// itself stopped: its packets may not have left, and a peer on the same machine has been stopped too.
func (e *Endpoint) advance() {
	due := max(e.now, e.deadline)
	e.now = time.Since(e.started)
	pause := e.now - due
	if pause < leastOwnPause || !e.door.running {
		return
	}
	e.paused += pause
	e.pausedUntil = e.now - 1 // a silence is never zero
	for _, l := range e.links {
		if l.repair.probes > 0 {
			l.repair.excuse(min(l.repair.silentSince+pause, e.pausedUntil))
		}
	}
}

// Paused returns for how long the node has been stopped, in all.
func (e *Endpoint) Paused() time.Duration { return e.paused }

// excuse lets the silence begin no sooner than a time.
func (r *repair) excuse(until clock.Time) {
	r.excused += max(until-r.silentSince, 0)
	r.silentSince = max(r.silentSince, until)
}

// Excused returns how much of the node's own pauses Silence leaves out.
func (l *Link) Excused() time.Duration { return l.repair.excused }
