package client

import (
	"cmp"
	"errors"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/directory/path"
)

const (
	// A circuit that is closed after waiting this long has failed, whoever gave up first.
	stallLimit = 3 * time.Second
	// The way back is seen less well, so a path counts as slow for this long after it was.
	slowMemory = 10 * time.Second
	// An answer that may only be held up gets this much longer than its caller would wait.
	mostOverdue = 20 * time.Second
	// An entry can feign slowness, so only this much of it is excused in a circuit's life.
	mostDelay = time.Minute
	// This many unacknowledged cells are a transfer, which may just be slow.
	transferCells = 8
	// A connection that breaks after this long is no word against its exit: inboxes restart.
	servedLong = 5 * time.Second
	// An exit answers a circuit's closing with at most this many frames.
	closingFrames = 3
)

// closing is what a circuit looked like when its user closed it.
type closing struct {
	at clock.Time
	// slow says that a transfer was still moving, and behind that the path had held up other cells.
	slow, behind bool
	opened       int // frames from the exit
	// doubted says that the user had waited in vain for the destination.
	doubted bool
}

func (c *Conn) noteClosing(now clock.Time) {
	if c.closing.at != 0 {
		return
	}
	c.closing = closing{at: now, behind: c.delay(now) > stallLimit}
	c.closing.slow = c.Stream.InFlight() > 0 && c.Stream.Unacknowledged() >= transferCells && now-c.progressAt < unwitnessedExit
	opened, sealed := c.opener.Counts()
	c.closing.opened, c.closing.behind = opened, c.closing.behind || sealed-opened > closingFrames
}

// delay is how long the path has kept the user's bytes from the exit, in waits too long for a
// round trip. An entry could otherwise spend a destination's time in parts.
func (c *Conn) delay(now clock.Time) time.Duration {
	if c.waitingSince == 0 || now-c.waitingSince < longSilence {
		return c.delayed
	}
	return c.delayed + now - c.waitingSince
}

// noteProgress follows the exit's acknowledgement of more cells.
func (c *Conn) noteProgress(now clock.Time) {
	switch delay := c.delay(now); {
	case c.Stream.Unacknowledged() >= transferCells:
		c.slowAt = now
	case delay > c.delayed:
		c.delayed, c.slowAt = delay, now
	}
	c.progressAt, c.waitingSince = now, 0
	if c.Stream.InFlight() > 0 {
		c.waitingSince = now
	}
}

// Slow is asked while the destination's answer is overdue, and reports whether load may be why: the
// path is holding bytes up, may still deliver, or has yet to show that it reaches the exit, which
// Slow then tests. Another circuit would only add to the load.
func (c *Conn) Slow() (slow bool) {
	c.client.locked(func() {
		now := c.client.endpoint.Now()
		c.overdueAt = cmp.Or(c.overdueAt, now)
		delay, untested := c.delay(now), c.built() && now-c.Stream.HeardAt() > longSilence
		slow = (delay > c.delayed || c.mayStillDeliver(now) || untested) && delay < mostDelay && !c.expired()
		if slow && untested && c.Stream.Silence(now) == 0 {
			c.Stream.Ping()
			c.Update()
		}
	})
	return slow
}

// mayStillDeliver reports whether an overdue answer is worth waiting for: the destination has
// been heard on this circuit and may be overloaded, or the exit has lost frames to resend.
func (c *Conn) mayStillDeliver(now clock.Time) bool {
	opened, sealed := c.opener.Counts()
	return c.slowAt != 0 && now-c.slowAt < slowMemory || (c.received || sealed > opened) && now-c.overdueAt < mostOverdue
}

// BlameExit closes the circuit, and tells the session that its exit does not deliver, so
// that the next circuit takes the standby. timedOut says that nothing came, which may
// also be the entry's doing.
func (c *Conn) BlameExit(timedOut bool) {
	_ = c.Close() // it cannot fail
	c.client.locked(func() {
		restarted := !timedOut && c.Stream.Begun() && c.age() > servedLong
		if !c.accepted || c.closing.slow || restarted { // a build judges itself, and slow is not dead
			return
		}
		c.giveUpExit(path.Destination)
		c.closing.doubted = timedOut
		switch {
		case c.Pipe.Err() != nil:
			c.judgeClosing()
		case timedOut && c.closing.behind:
			c.fail(reason.PathLost)
		case timedOut:
			c.reviewBy(c.closing.at + stallLimit)
			c.Update()
		}
	})
}

// Expired reports whether the circuit's term is over, so that new traffic belongs on another.
func (c *Conn) Expired() (expired bool) {
	c.client.locked(func() { expired = c.expired() })
	return expired
}

func (c *Conn) expired() bool { return c.term != nil && c.term.Over(c.client.directory.Now()) }

// checkClosing ends a doubted circuit whose closing goes unanswered, before its entry can fail another.
func (c *Conn) checkClosing(now clock.Time) {
	if c.closing.doubted && now >= c.closing.at+stallLimit {
		c.fail(reason.PathLost)
	} else if c.closing.doubted {
		c.reviewBy(c.closing.at + stallLimit)
	}
}

// judgeClosing tells a destination that did not answer from an answer that did not
// arrive. The exit's last frames have counters that show how many it had sent.
func (c *Conn) judgeClosing() {
	_, sealed := c.opener.Counts()
	if c.closing.doubted && !c.excused && (c.closing.behind || sealed-c.closing.opened > closingFrames) {
		c.giveUpExit(path.Unexplained)
	}
}

// score lets change alter the score of the entry that answers for the circuit.
func (c *Conn) score(change func(t *path.Term, now time.Time, score *path.Score)) {
	if c.session == nil {
		return
	}
	g := c.answerable
	before := g.Score
	change(c.term.Term, c.client.directory.Now(), &g.Score)
	if g.Score != before {
		c.user.rescored(g, before)
	}
}

func (c *Conn) giveUpExit(evidence path.Evidence) {
	c.score(func(t *path.Term, now time.Time, score *path.Score) { t.Failed(c.path.Exit.ID, evidence, now, score) })
}

// witnessed reports whether two middles have said that the exit does not answer them,
// since it was last heard. An entry cannot forge that, nor can one middle.
func (c *Conn) witnessed() bool { return c.witnesses() >= min(2, len(c.path.Legs)) }

// witnessedIndependently counts only the middles first drawn. An entry can fail legs until its accomplices have two.
func (c *Conn) witnessedIndependently() bool {
	n := 0
	for slot, leg := range c.path.Legs {
		if !leg.Standby && c.legs[slot].warnedAt > c.Stream.HeardAt() {
			n++
		}
	}
	return n >= min(2, len(c.path.Legs))
}

func (c *Conn) witnesses() (n int) {
	for slot := range c.path.Legs {
		if c.legs[slot].warnedAt > c.Stream.HeardAt() {
			n++
		}
	}
	return n
}

// failForOutage ends a circuit for which no entry answers. That counts against none: an
// entry that feigned it would lose the circuit to a spare.
func (c *Conn) failForOutage() {
	c.excused = true
	c.fail(reason.EntryLost)
}

// judge draws the consequences of a circuit's end for its term and its entry.
func (c *Conn) judge(now clock.Time) {
	if c.session == nil {
		return
	}
	defer c.user.release(c.term)
	if err := c.Pipe.Err(); !errors.Is(err, reason.Closed) {
		c.client.logger.Debug("a circuit has failed", "built", c.accepted, "error", err)
	}
	if c.guard == nil { // there was no path
		return
	}
	code, _ := errors.AsType[reason.Code](c.Pipe.Err())
	byExit := c.Stream.ClosedBy() != reason.None || c.refusedAt != 0 && (c.refusedAt == now || code != reason.ExitLost && code != reason.PathLost)
	c.excused = c.excused || c.client.sleptSince(c.Stream.HeardAt()) || c.guard.silence() >= stallLimit
	switch {
	case byExit && code == reason.Draining, !byExit && c.witnessedIndependently():
		c.giveUpExit(path.Witnessed)
	case byExit && (code == reason.Unreachable || code == reason.NotAllowed || code == reason.Protocol):
		c.giveUpExit(path.Destination)
	case byExit && code != reason.Expired:
	case c.excused:
		c.term.Excuse(c.client.directory.Now())
	case code == reason.ExitLost || code == reason.PathLost || code == reason.EntryLost || code == reason.Expired:
		c.giveUpExit(path.Unexplained)
	case !c.accepted && c.term.Tried() && now-c.dialledAt > stallLimit,
		c.accepted && c.Stream.Silence(now) > stallLimit:
		// It was refused for load, or given up by its user. Nothing moves, but an entry
		// could choose the terms in which that happens.
		c.score(func(t *path.Term, _ time.Time, score *path.Score) { t.Charge(c.path.Exit.ID, score) })
	default:
		c.judgeClosing()
	}
}
