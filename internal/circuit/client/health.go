package client

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/transport/link"
)

const (
	// patience is how long a circuit waits for any answer, and buildPatience for its first.
	patience, buildPatience = 30 * time.Second, 15 * time.Second
	// An exit is blamed after these silences, if there was a way to reach it.
	impatientExit, unwitnessedExit = 1500 * time.Millisecond, 8 * time.Second
	// A leg may fail to join, or to deliver, for this long while others do.
	joinPatience, legPatience = 10 * time.Second, 4 * time.Second
	// renewal is the least time between pings of an idle circuit, which renew its leases.
	renewal = 2 * time.Minute
	// An impatient circuit pings when bulk has stopped coming for this long.
	downloadGap  = 500 * time.Millisecond
	reviewPeriod = 200 * time.Millisecond
)

func (c *Conn) reviewBy(due clock.Time) { c.reviewAt = min(c.reviewAt, clock.Lazy(due)) }

// review does whatever has come due, and sets the time of the next review.
func (c *Conn) review(now clock.Time) {
	c.reviewAt = clock.Never
	if c.build == nil && now >= c.restartAt {
		c.restart(now)
	}
	if c.Pipe.Err() != nil || c.build == nil {
		c.reviewBy(c.restartAt)
		return
	}
	if c.wary && now-c.startedAt > impatientExit { // its one leg may be dead
		c.wary = false
		c.Stream.Rewind()
	}
	c.checkLegs(now)
	c.buildLegs(now)
	if now >= c.pingAt {
		c.pingAt = now + c.client.jitter(renewal)
		c.Stream.Ping()
		c.rest(now)
	}
	c.Refill()
	c.reviewBy(c.pingAt)
	for slot := range c.path.Legs {
		if l := &c.legs[slot]; l.state == down && (!c.wary || !c.hasLeg()) {
			c.reviewBy(l.retryAt)
		}
	}
	if c.checkEnds(now) || c.doubtsLeg() {
		c.reviewBy(now + reviewPeriod)
	}
}

// doubtsLeg reports whether a leg is still being built, or may have stopped delivering.
func (c *Conn) doubtsLeg() bool {
	for slot := range c.path.Legs {
		if state := c.legs[slot].state; state != down && (state != joined || c.Stream.SuspectSince(slot) != 0) {
			return true
		}
	}
	return false
}

func (c *Conn) rest(now clock.Time) {
	c.Stream.Rest(now)
	for slot := range c.legs {
		if opener := c.legs[slot].opener; opener != nil {
			opener.Rest()
		}
	}
}

// restart makes a new attempt. It keeps the path, unless the exit is leaving.
func (c *Conn) restart(now clock.Time) {
	if s := c.session; s != nil && c.refusal.Code == reason.Draining {
		if g, p, err := s.choose(c.client.directory.Current()); err == nil {
			c.guard, c.path = g, clonePath(p)
		}
	}
	c.start(now)
}

// checkLegs gives up on legs that their middle has swallowed.
func (c *Conn) checkLegs(now clock.Time) {
	if c.guard.link == nil || c.guard.link.Silence() > 0 {
		for slot := range c.legs {
			c.legs[slot].since = now
		}
		return
	}
	answered := now-c.Stream.HeardAt() < legPatience/2
	for slot := range c.path.Legs {
		l, suspectSince := &c.legs[slot], c.Stream.SuspectSince(slot)
		switch {
		case l.state == asked && now-l.since > joinPatience,
			l.state == created && now-l.since > joinPatience && c.count(joined) > 0,
			l.state == joined && suspectSince != 0 && answered && now-max(suspectSince, l.since, c.excusedAt, c.silentAt) > legPatience:
			c.loseLeg(slot, onion.Verdict{Code: reason.Silent})
		case l.state == joined && suspectSince != 0 && now-suspectSince > legPatience/4:
			c.pingAt = min(c.pingAt, now+legPatience/4)
		}
	}
}

// checkEnds ends a circuit whose entry or exit is gone, and reports whether it is
// waiting for either.
func (c *Conn) checkEnds(now clock.Time) bool {
	silence, limit := c.Stream.Silence(now), patience
	exitLimit := patience - time.Second
	if !c.built() {
		silence, limit, exitLimit = now-c.dialledAt, buildPatience, unwitnessedExit
	} else if silence > impatientExit {
		c.silentAt = now
	}
	if c.impatient {
		// Without a middle's word the path may only be slow, and a new circuit would add to its load.
		if exitLimit = unwitnessedExit; c.warnedAt > now-silence || c.blaming(reason.ExitLost) > 0 {
			exitLimit = impatientExit
		}
		exitLimit = max(exitLimit, c.Stream.Patience())
	}
	var entry time.Duration
	if c.guard.link != nil {
		entry = c.guard.link.Silence()
	}
	if entry > 0 || c.count(created) == 0 && c.blaming(reason.ExitLost) == 0 {
		c.excusedAt = now
	}
	switch {
	case entry >= entrySilence && now-c.dialledAt >= entrySilence/2 && (c.impatient || !c.built()):
		c.fail(reason.EntryLost)
	case min(silence, now-c.excusedAt) > exitLimit:
		c.blameExit()
		c.fail(reason.ExitLost)
	case silence <= limit:
		return silence > 0 || !c.built()
	case !c.built() && c.refusal.Code != reason.None:
		c.Fail(&c.refusal)
	case entry > 0 || c.blaming(reason.EntryLost) > 0:
		c.fail(reason.EntryLost)
	default:
		c.fail(reason.PathLost)
	}
	return false
}

// blaming counts the legs that are not joined, and last failed for a reason.
func (c *Conn) blaming(why reason.Code) (n int) {
	for slot := range c.path.Legs {
		if l := &c.legs[slot]; l.state != joined && l.why == why {
			n++
		}
	}
	return n
}

// loseLeg decides when a leg is tried again, and through which middle. Only a middle
// that is gone is replaced: a refusal for load or for the epoch never causes a redraw.
func (c *Conn) loseLeg(slot int, verdict onion.Verdict) {
	now, l := c.client.endpoint.Now(), &c.legs[slot]
	l.state, l.why, l.opener, l.pending = down, verdict.Code, nil, onion.Pending{}
	l.failures++
	l.retryAt = now + c.backoff(l.failures, verdict)
	c.Stream.ForgetLeg(slot)

	gone := false
	switch verdict.Code {
	case reason.StaleEpoch, reason.Overloaded:
		c.client.catchUp(verdict.Header)
		c.refusal = reason.Error{Code: verdict.Code, RetryAfter: verdict.RetryAfter}
	case reason.Silent, reason.Draining, reason.NoPath:
		gone = true
	case reason.Expired: // the exit no longer has the circuit
		// The exit's reason may still be on its way, on the leg that reached it first.
		if c.count(joined) == 0 && c.blaming(reason.Expired) > len(c.path.Legs)/2 && (c.built() || !c.hasLeg()) {
			c.fail(reason.ExitLost)
		}
	case reason.EntryLost:
	default: // it keeps failing while others work
		gone = l.failures >= 4 && c.count(joined) > 0
	}
	if gone && c.session != nil && c.session.replaceMiddle(&c.path, slot) {
		l.retryAt, l.failures = now, 0
	}
	c.reviewBy(l.retryAt)
}

// loseEntry sets up every leg again at an entry that has forgotten the circuit.
func (c *Conn) loseEntry() {
	c.client.endpoint.Discard(c.queue)
	c.queue = &link.Queue{Source: c}
	for slot := range c.path.Legs {
		c.loseLeg(slot, onion.Verdict{Code: reason.EntryLost})
	}
	c.Stir()
}
