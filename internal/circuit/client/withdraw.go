package client

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/transport/cell"
)

// An entry or a middle that refuses a build could pass it on as well, so only the exit can say that early data went nowhere.
// A committed dial that is running out of time therefore withdraws its build. That goes as a repair, which overloaded
// relays pass on. An exit that has the circuit answers as usual. Any other seals a refusal, and keeps to it.

// The first withdrawal leaves this long after the dial began, and another through the next middle after each gap.
const withdrawAfter, withdrawalGap = 8 * time.Second, 2 * time.Second

// withdraw sends a withdrawal if one is due.
func (c *Conn) withdraw(now clock.Time) {
	due := c.dialledAt + withdrawAfter
	if n := len(c.withdrawals); n > 0 {
		due = c.withdrawals[n-1].since + withdrawalGap
	} else if c.drawnTooLate() {
		due = now
	}
	switch g := c.guard; {
	case now < due:
		c.reviewBy(due)
	case !c.committed() || g.silent() || !g.hasRoom(queuedUrgent) || len(g.tests) >= urgentLegs:
		c.reviewBy(now + withdrawalGap/4)
	default:
		t := c.newTest(g, now)
		t.withdraws = true
		c.withdrawals = append(c.withdrawals, t)
		if c.sendExtend(g, t.id, &t.leg, t.slot, t) {
			g.tests[t.id] = t
		}
		c.reviewBy(now + withdrawalGap)
	}
}

func (c *Conn) dropWithdrawals() {
	for _, t := range c.withdrawals {
		t.end()
	}
	c.withdrawals = nil
}

// onWithdrawal takes what a middle has sealed on a withdrawal's leg. An exit of an earlier release ends that leg, which proves nothing.
func (c *Conn) onWithdrawal(in *cell.Cell) {
	if in.Kind != cell.Joined || !c.openReply(in.Body()) {
		return
	}
	for slot := range c.legs { // they are repairs now
		c.legs[slot].retryAt, c.legs[slot].failures = 0, 0
	}
}

// withdrawn follows the exit's word that it will never take the attempt. The dial has another if there is time, but sends no more early data.
func (c *Conn) withdrawn(now clock.Time) {
	c.detach()
	c.sentData, c.hasWithdrawn = false, true
	c.restartAt = now + c.backoff(1, onion.Verdict{RetryAfter: c.refusal.RetryAfter})
	if c.restartAt > c.dialledAt+buildPatience {
		c.failed()
		c.Fail(c.whyUnbuilt())
		return
	}
	if c.refusal.Code == reason.Overloaded {
		c.beTentative(now)
	}
	c.user.waiting = append(c.user.waiting, c)
	c.reviewBy(c.restartAt)
}
