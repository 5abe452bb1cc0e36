package flow

import (
	"cmp"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/circuit/split"
)

// A middle can acknowledge on its link and deliver nothing, so the sender judges legs by the receiver's
// reports alone. Lateness is no evidence, since a queue makes all legs late. Being overtaken is.
type standing uint8

const (
	trusted standing = iota
	// late: a cell on the leg has timed out. Its repeat takes another leg, and nothing else happens.
	late
	// overtaken: another leg has delivered since. The leg is tested a few times, and the client replaces it in the end.
	overtaken
)

const (
	// The first test of an overtaken leg waits this long, and each further one twice as long.
	firstTest, maxTests = time.Second, 4
	// A leg that has lost a chat cell ranks last for this long, and twice as long each further time.
	firstPenalty, maxStrikes = 30 * time.Second, 6
)

// doubt is what speaks against one leg.
type doubt struct {
	standing              standing
	missedAt, overtakenAt clock.Time
	// timedOut is set if the leg is known to have had the missing cell. Then only a report of so long a
	// round trip, or of a test, clears it. Any other may be of a short cell that the middle chose to pass.
	timedOut time.Duration
	// missingSince is when a frame that the peer sent on every leg came by others, and not since by this one.
	missingSince clock.Time
	strikes      int
	penaltyEnds  clock.Time
}

// miss follows a timeout of a frame that was sent by a route. Which leg bulk took, only the relay knows.
func (ls *legs) miss(now, sentAt clock.Time, route split.Route, timedOut time.Duration) {
	for slot := range ls.each {
		switch l := &ls.each[slot]; {
		case route.Copies() == 1 && route.Ranked() && route.Rank(0) == slot:
			l.standing, l.missedAt, l.timedOut = max(l.standing, late), now, timedOut
		case !route.Ranked() && l.standing == trusted && l.wait.reportedAt < sentAt+ls.roundTrip:
			l.standing, l.missedAt = late, now
		}
	}
}

// delivered takes a report that the leg has carried a frame.
func (d *doubt) delivered(trip time.Duration) {
	if trip < d.timedOut {
		return
	}
	if d.timedOut > 0 && d.standing == overtaken { // the cell was only late
		d.strikes = max(d.strikes-1, 0)
	}
	d.standing, d.timedOut = trusted, 0
}

// overtake follows a report of deliveries, for the legs that are still late.
func (ls *legs) overtake(now clock.Time) {
	for slot := range ls.each {
		l := &ls.each[slot]
		if l.standing != late {
			continue
		}
		l.standing, l.overtakenAt, ls.tests = overtaken, now, 0
		if l.timedOut > 0 { // no test undoes a strike, since a middle can pass whatever follows a loss
			if now-l.penaltyEnds > firstPenalty<<maxStrikes {
				l.strikes = 0
			}
			l.penaltyEnds, l.strikes = now+firstPenalty<<l.strikes, min(l.strikes+1, maxStrikes)
		}
	}
}

// SuspectSince returns since when the leg in slot has failed to deliver, either way, while others have. It is zero if it has not.
func (s *Stream) SuspectSince(slot int) clock.Time {
	l := &s.legs.each[slot]
	if !l.joined {
		return 0
	}
	since := l.missingSince
	if l.standing == overtaken {
		since = l.overtakenAt
	}
	if since == 0 {
		return 0
	}
	return max(since, s.legs.drainedAt) // until then no report was believed, so none could clear it
}

// testAt returns when the suspect legs are next tested.
func (s *Stream) testAt() clock.Time {
	oldest, ls := clock.Never, &s.legs
	for slot := range split.Legs {
		oldest = min(oldest, cmp.Or(s.SuspectSince(slot), clock.Never))
	}
	if oldest > ls.testedAt {
		ls.tests = 0
	}
	if oldest == clock.Never || ls.tests >= maxTests || s.send.timeouts > 0 {
		return clock.Never
	}
	return clock.Lazy(max(oldest, ls.testedAt) + max(firstTest, 2*ls.slowest)<<ls.tests)
}

// testSize returns the least size of a frame that takes every leg, and lets its report clear them.
// It is that of the chat that was lost, so passing only short cells does not clear a leg.
func (ls *legs) testSize() (size int) {
	for slot := range ls.each {
		if l := &ls.each[slot]; l.standing == overtaken {
			l.timedOut, size = 0, ls.lostSize
		}
	}
	return size
}

// awaitCopies follows the first copy of a frame that the peer sent on every leg.
func (ls *legs) awaitCopies(now clock.Time) {
	for slot := range ls.each {
		ls.each[slot].missingSince = cmp.Or(ls.each[slot].missingSince, now)
	}
}
