package flow

import (
	"cmp"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/circuit/split"
)

const (
	legSpan = time.Minute
	// A leg that was slow is trusted again over this time, since only use can tell.
	forgiveness = 2 * time.Second
	// The slowest round trip is remembered for this long, however many quick ones follow.
	slowMemory = 3 * time.Second
	// A leg that has lost a chat cell ranks last for this long, and twice as long each further time.
	firstPenalty, maxStrikes = 30 * time.Second, 6
)

// legs is what a sender knows of its legs, from the receiver's reports. A middle
// can acknowledge on its link and deliver nothing, so only these count.
type legs struct {
	each     [split.Legs]leg
	splitter split.Splitter // of chat
	joined   bool           // by any leg
	// lag unwraps the reported delays, which include the difference of the two clocks.
	lag                       int64
	queue, roundTrip, slowest time.Duration
	reportedAt, jammedUntil   clock.Time
	// inLines is the part of queue that chat meets too, as where TCP keeps a line full.
	inLines time.Duration
	// lostSize is the size of the last chat frame that was lost. While a leg is suspect,
	// pings and surveys are as large, so that passing only short cells does not clear it.
	lostSize int
	tested   bool // such a ping has been sent
}

type leg struct {
	floor        clock.Floor
	queue        time.Duration
	jammedUntil  clock.Time
	reportedAt   clock.Time
	suspectSince clock.Time
	strikes      int
	joinedFirst  bool
	penaltyEnds  clock.Time
	// justStruck says that the next report may be of a cell from before the loss, and clears no suspicion.
	justStruck bool
	// A report of a round trip as long as timedOut shows that the cell was only late.
	timedOut time.Duration
}

// strike keeps chat off a leg that has lost some. A ping cannot undo that, since
// a middle can pass whatever follows a loss.
func (l *leg) strike(now clock.Time, timedOut time.Duration) {
	if now-l.penaltyEnds > firstPenalty<<maxStrikes {
		l.strikes = 0
	}
	l.penaltyEnds, l.justStruck, l.timedOut = now+firstPenalty<<l.strikes, true, timedOut
	l.strikes, l.suspectSince = min(l.strikes+1, maxStrikes), cmp.Or(l.suspectSince, now)
}

// surveySize returns the least size of a frame that times every leg.
func (ls *legs) surveySize() int {
	for slot := range ls.each {
		if l := &ls.each[slot]; l.suspectSince != 0 && l.floor.Known() {
			return ls.lostSize
		}
	}
	return 0
}

func (l *leg) queueAt(now clock.Time) time.Duration {
	left := max(forgiveness-(now-l.reportedAt), 0)
	return time.Duration(float64(l.queue) * float64(left) / float64(forgiveness))
}

// report takes the delays in an acknowledgement, which itself took back. It returns
// whether a leg should be timed again.
func (ls *legs) report(now clock.Time, a *ack, back uint16) (doubtful bool) {
	var queues, trips, slowest, count time.Duration
	for slot := range ls.each {
		if a.timed>>slot&1 == 0 {
			continue
		}
		l := &ls.each[slot]
		ls.lag += int64(int16(a.delays[slot] - uint16(ls.lag)))
		trip := time.Duration(max(int16(a.delays[slot]+back), 1)) * time.Millisecond
		queue := l.floor.Add(now, time.Duration(ls.lag)*time.Millisecond, legSpan)
		if queue > trip { // one of the clocks stood still, as in sleep
			*ls = legs{}
			return false
		}
		if a.timed>>(split.Legs+slot)&1 != 0 {
			ls.inLines = queue
		}
		before := l.queueAt(now)
		l.queue, l.reportedAt = min(queue, before+(queue-before)/3), now
		if l.justStruck && trip < l.timedOut {
			l.justStruck, doubtful = !ls.tested, true
		} else {
			l.suspectSince, l.justStruck = 0, false
		}
		if queue > jammedQueue {
			l.jammedUntil, ls.lostSize = now+slowMemory+min(queue, slowMemory), 0
		}
		queues, trips, slowest, count = queues+queue, trips+trip, max(slowest, trip), count+1
	}
	if count > 0 {
		ls.queue, ls.roundTrip = queues/count, trips/count
		ls.checkJam(now)
		// A queue builds up while reports come. Frames that sat out an outage come at once, and say nothing of the next.
		slowest = min(slowest, max(time.Second, ls.slowest+2*min(now-ls.reportedAt, time.Second)))
		fade := min(1.0/8, float64(now-ls.reportedAt)/float64(slowMemory))
		ls.slowest, ls.reportedAt = max(slowest, ls.slowest-time.Duration(fade*float64(ls.slowest-slowest))), now
	}
	return doubtful
}

// checkJam believes a jam that is more than one middle's word. What was lately blamed on
// a leg was then only slow.
func (ls *legs) checkJam(now clock.Time) {
	timed, latest, second := 0, clock.Time(0), clock.Time(0)
	for slot := range ls.each {
		if l := &ls.each[slot]; l.floor.Known() {
			timed++
			latest, second = max(latest, l.jammedUntil), max(second, min(latest, l.jammedUntil))
		}
	}
	ls.jammedUntil = second
	if timed == 1 {
		ls.jammedUntil = latest
	}
	for slot := range ls.each {
		if l := &ls.each[slot]; now < min(ls.jammedUntil, l.jammedUntil) {
			l.strikes, l.penaltyEnds, l.justStruck, l.suspectSince = 0, 0, false, 0
		}
	}
}

// jammed reports whether the path has lately been slow for load, which silence then is too.
// Middles can feign that, so a few timeouts in a row count as a fault all the same.
func (s *Stream) jammed(now clock.Time) bool {
	const excusable = 2
	return now < s.legs.jammedUntil && s.send.timeouts <= excusable
}

// suspect avoids the legs that have delivered nothing since a lost cell was sent.
func (ls *legs) suspect(now, sentAt clock.Time) {
	for slot := range ls.each {
		if l := &ls.each[slot]; l.reportedAt < sentAt+ls.roundTrip && l.suspectSince == 0 {
			l.suspectSince = now
		}
	}
}

// ForgetLeg starts a slot afresh, for a new leg.
func (s *Stream) ForgetLeg(slot int) { s.legs.each[slot], s.recv.missingSince[slot] = leg{}, 0 }

// Joined notes that a leg is ready. Legs are built at once, so the first is likely the quickest.
func (s *Stream) Joined(slot int) {
	s.legs.each[slot].joinedFirst, s.legs.joined = !s.legs.joined, true
}

// SuspectSince returns when the leg in slot stopped delivering, either way, or zero.
func (s *Stream) SuspectSince(slot int) clock.Time {
	return cmp.Or(s.legs.each[slot].suspectSince, s.recv.missingSince[slot])
}

// LegRoundTrip returns the round trip that a leg allows, or zero if it is untimed.
func (s *Stream) LegRoundTrip(slot int) time.Duration {
	l := &s.legs.each[slot]
	if !l.floor.Known() {
		return 0
	}
	return time.Duration(max(int16(uint16(l.floor.Value()/time.Millisecond)+s.recv.delays[slot]), 0)) * time.Millisecond
}
