package link

import "time"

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
			l.repair.silentSince = min(l.repair.silentSince+pause, e.pausedUntil)
		}
	}
}

// Paused returns for how long the node has been stopped, in all.
func (e *Endpoint) Paused() time.Duration { return e.paused }

// Unanswered is Silence by the clock, with no allowance for the node's pauses or a busy peer. Any packet starts it anew, since a slow line keeps answering.
func (l *Link) Unanswered() time.Duration {
	if !l.Open() || l.repair.probes == 0 {
		return 0
	}
	return l.endpoint.now - max(l.repair.unansweredSince, l.heardAt)
}
