package link

import (
	"math"
	"time"
)

// strength is the rate that a node's CPU has lately been able to read. Without this memory, a node that had caught up
// would grant its whole line again, and every sender's backlog would overflow its socket at once.
type strength struct {
	rate float64 // or zero, if the line is the limit
	// behind is how long packets have kept waiting, less a part of the time since. calm is the time since.
	behind, calm time.Duration
	// standing is how long they have waited without a break.
	standing    time.Duration
	caution     caution
	machineFull bool
}

// binds reports whether the node keeps up only because it grants no more.
func (s *strength) binds() bool { return s.rate > 0 && s.calm < time.Second }

// lacksCPU reports whether work is why the node is late. One that keeps catching up on a machine with time to spare
// is only being paused, and no shedding shortens a pause.
func (s *strength) lacksCPU() bool {
	const catchingUp = 200 * time.Millisecond
	return s.machineFull || s.standing > catchingUp
}

// ownWait returns how long a packet may lie unread before the rest counts as a queue in its path. While grants
// hold the senders back, that would only shorten their trains. A node that stalls needs them to slow down too.
func (s *strength) ownWait() time.Duration {
	const whileGranting = 4 * mostUnread
	if s.rate == 0 {
		return mostUnread
	}
	return mostUnread + time.Duration(float64(1-s.caution)*float64(whileGranting))
}

// update takes a period in which the node read each class at a rate. late is how long packets waited, as a part of what they may.
func (s *strength) update(elapsed time.Duration, chat, bulk, late, line float64) {
	const (
		// A node must stay behind for proof, of which one pause is at most longestStep.
		proof, longestStep       = 150 * time.Millisecond, 40 * time.Millisecond
		memory, kept, deepestCut = 200 * time.Millisecond, 0.97, 1.5
		// The rate grows by these parts a second. That is slow at first, since a grant takes some 200 ms to show.
		growth, acceleration = 0.6, 3
	)
	if late < 1 {
		s.behind, s.calm, s.standing = max(s.behind-elapsed/4, 0), s.calm+elapsed, 0
		calm := s.calm.Seconds()
		if s.rate *= math.Exp(min((growth+float64(1-s.caution)*acceleration*calm*calm*calm)*(1-late)*elapsed.Seconds(), 20)); s.rate > line {
			s.rate = 0
		}
		return
	}
	elapsed = min(elapsed, longestStep)
	s.behind, s.calm, s.standing = min(s.behind+elapsed, proof), 0, s.standing+elapsed
	if !s.lacksCPU() {
		return
	}
	if aim := kept * (chat + bulk); s.rate > 0 {
		// What a node reads after a stall is a backlog, so a cautious one only lowers its rate.
		aim += float64(s.caution) * (chat + max(min(aim, s.rate)-chat, 0)/min(late, deepestCut) - aim)
		s.rate += float64(elapsed) / float64(memory) * (aim - s.rate)
	} else if s.behind == proof {
		s.rate = aim
	}
}
