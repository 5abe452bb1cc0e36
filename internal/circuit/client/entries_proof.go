package client

import (
	"time"

	"lanternpost/internal/base/clock"
)

// A ping for a proof is looked after this often, and serves all the circuits that need one within that time.
const proofPoll = 20 * time.Millisecond

// proof shows that a circuit's stall at the first entry is not the doing of the user's network, which may be
// holding the request or the answer. One answered ping shows only that the entry has the request by now.
// So the whole wait for doubt counts from that answer, and a second ping must then be answered with no packet missing.
type proof struct {
	pingedAt clock.Time // of the ping that is unanswered, or zero
	takenAt  clock.Time // when the first was answered
	dueAt    clock.Time // of the next step, or zero if none is under way
	holds    bool
}

func (p *proof) pending() bool { return p.dueAt != 0 }

// restart follows a move. What has been proved still holds of the entry that the circuit has left.
func (p *proof) restart() { *p = proof{holds: p.holds} }

// clearingNetwork takes a late circuit's proof as far as it can.
func (c *Conn) clearingNetwork(now clock.Time) {
	g, p := c.guard, &c.monitor.proof
	if p.holds || c.session == nil || c.spare() || g.troubled() || !g.isFirst() {
		p.restart()
		return
	}
	if p.pingedAt != 0 && g.link.Answered(p.pingedAt) {
		if p.takenAt != 0 {
			*p = proof{holds: true}
			return
		}
		p.pingedAt, p.takenAt = 0, g.link.HeardAt()
	}
	if again := p.takenAt + c.monitor.patience(); p.takenAt != 0 && p.pingedAt == 0 && now < again {
		p.dueAt = again
		return
	}
	if p.pingedAt == 0 {
		g.askSince(now - proofPoll)
		c.client.endpoint.Transmit() // a ping that left later would not be waited for
		p.pingedAt = g.pingedAt
	}
	p.dueAt = now + max(proofPoll, g.link.RoundTrip()/2)
}
