package core

import (
	"cmp"
	"time"
)

// A peer that is far away, or whose disk is slow, is always somewhat late. It would never be quick enough to come in again,
// so lateness counts from what is usual for it. A line that has turned slow earns no such allowance, since it has lately
// been quick, and all that it brings is old. See journal/bugs/far-replica-never-comes-back.md.
const (
	// The shortest round trip is remembered for once or twice tripTicks. One of nearTrip may only have waited for a report.
	tripTicks = 15 * second
	nearTrip  = 200 * time.Millisecond
	// An echo from a near peer is up to nearAge old as the next comes.
	nearAge = 2 * reportTicks * Tick
	// The usual age rises by one part in usualRise of the time that passes, and falls by one in usualFall.
	usualRise, usualFall = 4, 50
)

// habits are what is usual for a peer's echoes.
type habits struct {
	trips              [2]time.Duration // the shortest in the last period and in this, or 0
	usualAge           time.Duration    // of one as the next came promptly, or after a short stall
	echoedAt, promptAt time.Duration    // when the latest came, and the latest prompt one
}

// noteEcho comes before a later echo is taken.
func (p *peer) noteEcho(echo, now time.Duration) {
	trip, age := now-echo, now-p.echo
	p.trips[1] = min(cmp.Or(p.trips[1], trip), trip)
	if trip < p.trip()+nearAge/2 {
		p.promptAt = now
	}
	if age > p.usualAge && age < leastLease && (now == p.promptAt || now-p.echoedAt > nearAge && now-p.promptAt < 2*leastLease) {
		p.usualAge = min(p.usualAge+(now-p.echoedAt)/usualRise, age, nearAge+quickAgain)
	}
	p.echoedAt = now
}

func (h *habits) tickHabits(now int) {
	if h.usualAge -= min(h.usualAge, Tick/usualFall); now%tripTicks == 0 && h.trips[1] != 0 {
		h.trips = [2]time.Duration{h.trips[1]}
	}
}

// trip returns 0 for a peer that is too far away to be waited for.
func (h *habits) trip() time.Duration {
	if trip := min(cmp.Or(h.trips[0], h.trips[1]), cmp.Or(h.trips[1], h.trips[0])); trip <= lately+nearAge/4 {
		return trip
	}
	return 0
}

// allowance leaves time for the further round trips that a burst or a lost packet costs.
func (h *habits) allowance() time.Duration { return max(0, h.usualAge-nearAge, 3*(h.trip()-nearTrip)) }

func (r *Replica) keepsPace(p *peer, within time.Duration) bool {
	return r.reaches(p, within+p.allowance())
}

// awaitFarPeers keeps Raft from deposing a new leader whose first answers take longer than its check for a quorum.
func (r *Replica) awaitFarPeers() {
	for _, p := range r.peers {
		if r.view.State == nil && p.trip() >= quickAgain && p.stamp.Counts && r.keepsPace(p, lately) {
			r.noteActive(p, p.stamp.Term)
		}
	}
}
