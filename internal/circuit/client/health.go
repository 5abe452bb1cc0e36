package client

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/transport/link"
)

const (
	// patience is how long a circuit waits for any answer, and buildPatience for its first.
	patience, buildPatience = 30 * time.Second, 15 * time.Second
	// loadedPatience replaces patience on a path that has shown since its last answer that it is overloaded.
	loadedPatience = 90 * time.Second
	// An exit is given up after these silences, if there was a way to reach it. The first counts
	// from a middle's warning, and needs a second middle's too. The second is for a build.
	witnessedExit, unwitnessedExit = 500 * time.Millisecond, 8 * time.Second
	// A silence this long is not the fault of one leg.
	longSilence = 1500 * time.Millisecond
	// A leg may fail to join, or to deliver, for this long while others do.
	joinPatience, legPatience = 10 * time.Second, 4 * time.Second
	// renewal is the least time between pings of an idle circuit, which renew its leases.
	renewal = 2 * time.Minute
	// New legs are timed if the circuit is still in use this long after they joined, and as long after that use.
	// A far circuit does not wait for use.
	surveyDelay  = time.Second
	reviewPeriod = 200 * time.Millisecond
)

func (c *Conn) reviewBy(due clock.Time) { c.reviewAt = min(c.reviewAt, clock.Lazy(due)) }

// review does whatever has come due, and sets the time of the next review.
func (c *Conn) review(now clock.Time) {
	c.reviewAt = clock.Never
	c.checkClosing(now)
	if c.build == nil && now >= c.restartAt {
		c.start(now)
	} else if c.build != nil && c.outdated() && !c.hasLeg() {
		c.startInNewEpoch(now)
	}
	if c.Pipe.Err() != nil || c.build == nil {
		c.reviewBy(c.restartAt)
		return
	}
	if c.tentative && c.age() > longSilence { // its one leg may be dead
		c.tentative = false
		c.Stream.Rewind()
	}
	c.checkLegs(now)
	c.buildLegs(now)
	if now >= c.pingAt {
		c.pingAt, c.surveyFrom = now+c.client.jitter(renewal), 0
		c.Stream.Ping()
		c.releaseMemory(now)
		c.reviewBy(now + 2*reviewPeriod)
	}
	c.Refill()
	c.reviewBy(c.pingAt)
	for slot := range c.path.Legs {
		if l := &c.legs[slot]; l.state == down && (!c.tentative || !c.hasLeg()) {
			c.reviewBy(max(l.retryAt, now+failoverPeriod))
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

func (c *Conn) releaseMemory(now clock.Time) {
	c.Stream.Shrink(now)
	for slot := range c.legs {
		if opener := c.legs[slot].opener; opener != nil {
			opener.Shrink()
		}
	}
}

// startInNewEpoch makes a new attempt, unless that could deliver data twice: only the
// exit's own refusal proves that it has not taken the first.
func (c *Conn) startInNewEpoch(now clock.Time) {
	if c.sentData {
		c.fail(reason.StaleEpoch)
		return
	}
	c.detach()
	c.start(now)
}

// doubtExit takes a middle's word that the exit does not answer it, and puts the other middles to the test.
func (c *Conn) doubtExit(slot int, word reason.Code) {
	now := c.client.endpoint.Now()
	if c.witnesses() == 0 && now-c.doubtedAt > longSilence {
		c.doubtedAt, c.pingAt = now, now
	}
	c.legs[slot].warnedAt, c.legs[slot].vouchedAt = now, 0
	if word != reason.ExitLate {
		c.condemnedAt = now
	}
	c.reviewBy(now)
}

// checkLegs gives up on legs that their middle has swallowed.
func (c *Conn) checkLegs(now clock.Time) {
	if c.guard.link == nil || c.guard.link.Silence() > 0 {
		for slot := range c.legs {
			c.legs[slot].since = now
		}
		return
	}
	if c.Stream.NextPing() > now+legPatience { // nothing could clear a leg meanwhile
		c.silentAt = now
	}
	answered, limit := now-c.Stream.HeardAt() < legPatience/2, legPatience
	if c.slowAt != 0 && now-c.slowAt < patience { // a loaded path has few pings to clear a leg with
		limit = min(max(limit, 10*c.Stream.Patience()-legPatience), patience)
	}
	for slot := range c.path.Legs {
		l, suspectSince := &c.legs[slot], c.Stream.SuspectSince(slot)
		switch {
		case l.state == asked && now-l.since > joinPatience:
			c.loseLeg(slot, onion.Verdict{Code: reason.Silent})
		case l.state == created && now-l.since > max(joinPatience, limit) && c.count(joined) > 0,
			l.state == joined && suspectSince != 0 && answered && now-max(suspectSince, l.since, c.excusedAt, c.silentAt) > limit:
			c.loseLeg(slot, onion.Verdict{Code: reason.PathLost})
		case l.state == joined && suspectSince != 0 && now-suspectSince > legPatience/4:
			c.pingAt = min(c.pingAt, now+legPatience/4)
		}
	}
}

// checkEnds ends a circuit whose exit is gone or cannot be reached, and reports whether
// it is waiting for the exit. A dead entry is its guard's business.
func (c *Conn) checkEnds(now clock.Time) bool {
	silence, limit, exitLimit := c.Stream.Silence(now), patience, patience-time.Second
	if c.guard.link != nil && c.guard.link.PeerLeeway() > 0 {
		c.loadedAt = now
	}
	if !c.built() {
		silence, limit, exitLimit = now-c.dialledAt, buildPatience, unwitnessedExit
	} else if silence > longSilence {
		c.silentAt = now
		if c.loadedAt > now-silence {
			limit, exitLimit = loadedPatience, loadedPatience-time.Second
		}
	}
	entrySilent := c.guard.link != nil && c.guard.link.Silence() > 0
	if entrySilent || c.count(created) == 0 && c.witnesses() == 0 {
		c.excusedAt = now
	}
	if entrySilent { // the link repairs its own losses, and resends would only pile up in it
		c.Stream.Postpone(now)
	}
	if trip := c.roundTrip(); trip > 0 && !entrySilent && silence > trip && now-c.guard.heardAt() > trip/2 {
		c.guard.askSince(now - trip) // the entry may have died after taking the cell
	}
	gone := (c.impatient || !c.built()) && c.witnessed() && c.condemnedAt > c.Stream.HeardAt()
	switch {
	case gone && now-c.doubtedAt >= c.pingTime(), min(silence, now-c.excusedAt) > exitLimit:
		c.fail(reason.ExitLost)
	case gone:
		c.reviewBy(c.doubtedAt + c.pingTime())
		return true
	case silence <= limit:
		return silence > 0 || !c.built()
	case !c.built() && c.refusal.Code != reason.None:
		c.Fail(&c.refusal)
	case entrySilent || c.blaming(reason.EntryLost) > 0:
		c.fail(reason.EntryLost)
	default:
		c.fail(reason.PathLost)
	}
	return false
}

// pingTime is how long a live exit takes to answer a ping, with a margin. The watching middle
// knows best how slow the exit has lately been, so without its word the margin is wider. It is
// widest while a middle vouches for the exit.
func (c *Conn) pingTime() time.Duration {
	wait := max(witnessedExit, c.Stream.RoundTrip()*5/4+witnessedExit/4)
	if c.legs[len(c.path.Legs)-1].warnedAt <= c.Stream.HeardAt() {
		wait += 2 * witnessedExit
	}
	if c.built() && c.Stream.Unacknowledged() == 0 { // those with a message waiting rebuild first
		wait += witnessedExit
	}
	for slot := range c.path.Legs {
		if c.legs[slot].vouchedAt > max(c.Stream.HeardAt(), c.doubtedAt-link.MostLeeway) {
			return wait + link.MostLeeway
		}
	}
	return wait
}

// roundTrip is that of the quickest leg, or zero if none is timed.
func (c *Conn) roundTrip() (quickest time.Duration) {
	for slot := range c.path.Legs {
		if trip := c.Stream.LegRoundTrip(slot); trip > 0 && (quickest == 0 || trip < quickest) {
			quickest = trip
		}
	}
	return quickest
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
	reached := l.state >= created
	l.state, l.why, l.opener, l.pending = down, verdict.Code, nil, onion.Pending{}
	l.failures++
	l.retryAt = now + c.backoff(l.failures, verdict)
	c.Stream.ForgetLeg(slot)
	if c.Stream.RoundTrip() == 0 && c.hasLeg() { // the entry chose the first cells' leg, which may be this one
		c.Stream.Rewind()
	}

	const failuresInARow = 4
	fault, replace := path.Unreached, false
	switch verdict.Code {
	case reason.StaleEpoch, reason.Overloaded:
		c.client.catchUp(verdict.Header)
		c.loadedAt = now
		c.refusal, c.refusedAt = reason.Error{Code: verdict.Code, RetryAfter: verdict.RetryAfter}, 0
	case reason.Silent, reason.Draining, reason.NoPath:
		replace = true
	case reason.PathLost: // the middle answers, and its leg carries nothing
		fault, replace = path.Undelivering, true
	case reason.Expired: // the exit no longer has the circuit
		// The exit's reason may still be on its way, on the leg that reached it first.
		if c.count(joined) == 0 && c.blaming(reason.Expired) > len(c.path.Legs)/2 && (c.built() || !c.hasLeg()) {
			c.fail(reason.ExitLost)
		}
	case reason.EntryLost:
	default: // it keeps failing while others work
		replace = l.failures >= failuresInARow && c.count(joined) > 0
		if reached || verdict.Code == reason.ExitLost {
			fault = path.Undelivering
		}
	}
	if fault == path.Unreached && c.count(created) <= 1 {
		fault = path.Stranding
	}
	if replace && c.replaceMiddle(slot, fault) {
		l.retryAt, l.failures, l.warnedAt = now, 0, 0
	}
	c.reviewBy(l.retryAt)
}

// loseEntry sets up every leg again at an entry that has forgotten the circuit.
func (c *Conn) loseEntry() {
	c.client.endpoint.Discard(c.queue)
	c.queue = &link.Queue{Source: c}
	before := c.legs
	c.resetLegs()
	for slot := range c.path.Legs {
		c.legs[slot].failures = before[slot].failures
		c.loseLeg(slot, onion.Verdict{Code: reason.EntryLost})
	}
	c.Update()
}

// resetLegs makes every leg due, in one generation above all so far.
func (c *Conn) resetLegs() {
	var generation uint16
	for _, l := range c.legs {
		generation = max(generation, l.generation)
	}
	for slot := range c.legs {
		c.legs[slot] = leg{generation: generation, moved: true}
	}
}
