package link

import (
	"math"
	"time"
)

// These are how long packets may lie unread, on average, at a node that lacks CPU. On a full machine part of that is
// the wait for a turn, and a shorter one would leave CPU idle.
const bearableLateness, bearableAlone = 50 * time.Millisecond, 30 * time.Millisecond

// A late node keeps keptBulk of what it reads. On a full machine its limit changes by
// crowdedGain a second for each bearableLateness that it is off that, and so settles there.
const keptBulk, crowdedGain = 0.97, 1

// strength is the rate that a node's CPU has lately been able to read. Without this memory, a node that had caught up
// would grant its whole line again, and every sender's backlog would overflow its socket at once.
// journal/full-machine.md has the reasons for its rule.
type strength struct {
	// rate is for both classes, or zero if the line is the limit. bulk is the part that chat does not take.
	rate, bulk float64
	// settled is where bulk stood when the node was last late.
	settled float64
	// behind is how long packets have kept waiting, less a part of the time since. calm is the time since.
	behind, calm time.Duration
	// standing is how long they have waited without the node catching up.
	standing time.Duration
	// These describe the period that update is given.
	machineFull, caughtUp bool
}

func (s *strength) bearable() time.Duration {
	if s.machineFull {
		return bearableLateness
	}
	return bearableAlone
}

// binds reports whether the node keeps up only because it grants no more.
func (s *strength) binds() bool { return s.rate > 0 && s.calm < time.Second }

// swamped reports whether the node has long failed to catch up.
func (s *strength) swamped() bool { return s.standing > 200*time.Millisecond }

// lacksCPU reports whether work is why the node is late. One that keeps catching up on a machine with time to spare
// is only being paused, and no shedding shortens a pause.
func (s *strength) lacksCPU() bool { return s.machineFull || s.swamped() }

// update takes a period in which the node read each class at a rate. late is how long packets waited, as a part of what they may.
func (s *strength) update(elapsed time.Duration, chat, bulk, late, line float64) {
	const (
		// A node must stay behind for proof, of which one pause is at most longestStep.
		proof, longestStep = 150 * time.Millisecond, 40 * time.Millisecond
		// Less bulk than notablePart of the chat is not why a node is late, and it is never cut below leastPart.
		notablePart, leastPart, leastBulk = 0.25, 0.1, 8 << 10
	)
	step := min(elapsed, longestStep)
	if s.standing += step; s.caughtUp || late < 1 {
		s.standing = 0
	}
	if late < 1 {
		s.behind, s.calm = max(s.behind-elapsed/4, 0), s.calm+elapsed
	} else {
		s.behind = min(s.behind+step, proof)
	}
	switch {
	case late < 1:
		s.raise(elapsed, 1-late)
	case s.rate > 0 && (s.machineFull || !s.caughtUp):
		s.lower(elapsed, bulk, late)
	case s.lacksCPU() && s.behind == proof && bulk > notablePart*chat:
		s.calm, s.bulk, s.settled = 0, keptBulk*bulk, keptBulk*bulk
	default: // it has only been paused
		s.raise(step, 1)
	}
	if s.bulk > 0 || s.rate > 0 { // lower may leave no bulk at all, which raise could never multiply
		s.bulk = max(s.bulk, leastPart*chat, leastBulk)
		if s.rate = chat + s.bulk; s.rate > line {
			s.rate, s.bulk = 0, 0
		}
	}
}

// raise is slow at first, since a grant takes some 200 ms to show. room is from 0 to 1.
func (s *strength) raise(elapsed time.Duration, room float64) {
	const growthAlone, acceleration = 0.6, 3 // parts a second
	growth, calm := growthAlone, s.calm.Seconds()
	if s.machineFull {
		growth = crowdedGain
	}
	s.bulk *= math.Exp(min((growth+acceleration*calm*calm*calm)*room*elapsed.Seconds(), 20))
}

// lower follows what the node has read, which is all that it can if it has a core to itself. On a
// full machine that says little, so there the limit goes on falling for as long as the node is late.
// Bulk comes in trains, and a period between two reads none. So one period can only take back what raise has added.
func (s *strength) lower(elapsed time.Duration, read, late float64) {
	const memory, latest = 200 * time.Millisecond, 4
	elapsed = min(elapsed, memory)
	most := 1.1 * read
	if s.machineFull {
		s.bulk, most = s.bulk*math.Exp(-crowdedGain*(min(late, latest)-1)*elapsed.Seconds()), 2*read
	}
	s.calm, s.bulk = 0, min(s.bulk, max(most, s.settled))
	s.bulk += min(keptBulk*read-s.bulk, 0) * float64(elapsed) / float64(memory)
	s.settled = s.bulk
}
