package client

import (
	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/silence"
	"lanternpost/internal/circuit/onion"
)

// On a crowded link, one round of the circuits' turns can outlast any lease. So the client
// does not count that wait, and renews the circuit at its entry and its exit out of turn.

// heardInCrowd returns when the lease last began anew because of a crowd: with any frame from the exit on a link that
// has lately been crowded, or with any circuit's frame on one that still is. The exit says so if it gives up.
func (c *Conn) heardInCrowd(now clock.Time) clock.Time {
	c.guard.exitHeardAt = max(c.guard.exitHeardAt, c.Stream.HeardAt())
	if c.monitor.State >= silence.Late && c.guard.crowded() {
		c.crowdedUntil = now + onion.Lease
		if c.built() && !c.aborted && !c.monitor.witnessed(c.quorum()) {
			c.crowdMovedAt = max(c.crowdMovedAt, c.guard.exitHeardAt)
		}
	}
	return max(c.crowdMovedAt, min(c.Stream.HeardAt(), c.crowdedUntil))
}

// renewPastCrowd sends one short frame ahead of all turns, every two minutes or so.
// Even a circuit that awaits nothing needs that, since its acknowledgements wait too.
func (c *Conn) renewPastCrowd(now clock.Time) {
	if !c.guard.crowded() || c.aborted || c.count(joined) == 0 {
		return
	}
	if now >= c.passCrowdAt {
		if c.passCrowdAt != 0 { // a crowd forms all at once
			c.Refill() // or the question would ride with data
			c.passesCrowd = true
			c.Stream.Renew()
			c.Refill()
			c.passesCrowd = false
		}
		c.passCrowdAt = now + c.client.jitter(onion.Lease/3)
	}
	c.reviewBy(c.passCrowdAt)
}
