package client

import (
	"cmp"
	"math/bits"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/path"
)

// These gather what middles say of a silent exit, for path.Term.Judge, and carry out its ruling.

// deadExitSilence outlasts the test of another entry, and two other middles' tries.
const deadExitSilence = 20 * time.Second

func (c *Conn) quorum() int { return path.Quorum(len(c.path.Legs)) }

// noteAccusation takes a middle's sealed word that the exit is gone.
func (c *Conn) noteAccusation(slot int) {
	now := c.client.endpoint.Now()
	c.ask(now) // a middle speaks once, perhaps of a cell that needs no answer
	if c.monitor.Waiting() {
		c.monitor.severed |= 1 << slot
		c.monitor.accusedAt = cmp.Or(c.monitor.accusedAt, now)
	}
	if !c.path.Legs[slot].Standby { // an entry can fail legs until its accomplices are the standbys
		c.monitor.testify(now, slot)
	}
	c.reviewBy(now)
}

// testimony is that of the present wait.
func (c *Conn) testimony() path.Testimony {
	w := path.Testimony{Legs: len(c.path.Legs), Witnesses: bits.OnesCount8(c.monitor.witnesses)}
	for slot := range c.path.Legs {
		if c.monitor.severed&(1<<slot) != 0 {
			w.Accusers++
		} else if c.client.endpoint.Now() < c.outOfReachAt(slot) {
			w.Unheard++
		}
	}
	return w
}

// outOfReachAt returns from when nobody waits for a middle's word. One that has answered its entry, if only to say that it is full, is within reach.
func (c *Conn) outOfReachAt(slot int) clock.Time {
	switch l, m := &c.legs[slot], &c.monitor; {
	case l.state < created && l.failures > 0 && l.why == reason.Silent:
		return 0
	case m.accusedAt == 0:
	case l.state == asked && l.failures == 0:
		return m.hearingEnds() + max(l.since-m.accusedAt, 0)
	case l.state == joined && c.Stream.HeardAt() < m.accusedAt:
		return m.hearingEnds()
	}
	return clock.Never
}

// testimonyDue returns when the testimony next changes without further news.
func (c *Conn) testimonyDue(now clock.Time) clock.Time {
	due := clock.Never
	for slot := range c.path.Legs {
		if at := c.outOfReachAt(slot); at > now {
			due = min(due, at)
		}
	}
	return due
}

// unanimous holds only of a circuit that somebody waits for, and that another could replace.
func (c *Conn) unanimous() bool {
	if c.monitor.severed == 0 || c.term == nil || c.spare() || c.aborted {
		return false
	}
	return (c.reusable || !c.built() && !c.committed()) && c.testimony().Unanimous()
}

// resetDue returns when a plain connection is ended, if its user has asked for that and its exit is shown to be dead.
func (c *Conn) resetDue() clock.Time {
	m := &c.monitor
	if !c.client.resets || c.reusable || !c.built() || c.aborted || c.guard.silent() || m.accusedAt <= c.Stream.HeardAt() {
		return clock.Never
	} else if !m.witnessed(c.quorum()) && !c.testimony().Unanimous() {
		return clock.Never
	}
	return m.accusedAt + deadExitSilence
}

// leaveSilentExit follows the word of middles that the exit is gone. It may only have paused, so a committed dial waits for it.
func (c *Conn) leaveSilentExit(now clock.Time) {
	if c.term != nil {
		c.blamed = true
		if c.term.Judge(c.path.Exit.ID, c.guard.ID, c.monitor.unanimous && c.hasOnlyEntry(), c.testimony()) {
			c.term.onTrial = true
			c.passOver(c.guard)
		}
	}
	switch dialling := !c.built() && !c.reusable; {
	case dialling && c.session == nil:
		c.fail(reason.ExitLost)
	case !c.hasOtherExit():
	case dialling && !c.committed():
		(*carrier)(c).Carry(c.Stream.Farewell(now, reason.Reset)) // in case it has connected
		c.refused(now, onion.Verdict{Code: reason.ExitLost})
		c.answered(now)
	default:
		c.desert()
	}
}
