package flow

import "lanternpost/internal/base/clock"

const (
	// modestWindow is the most that an exit's stream may hold once only half of the streams' memory is free. An exit
	// cannot drop the cells of clients that have vanished, so a few large windows must not leave the others with the least.
	modestWindow = 32
	// usualWindow is the most that a stream may hold until it has earned a wide allowance.
	usualWindow = 2048
	// mostHeld is the most that any may. Cells wait behind a gap for a few round trips, and the window goes on meanwhile.
	mostHeld = 5 * maxWindow / 2
)

// wideAllowance is how many cells a stream may hold, with those that it has, if it has earned so many.
func (s *Stream) wideAllowance(earned, held int) int {
	return min(s.memory.Cells.WideAllowance(held), earned, mostHeld)
}

// sendAllowance is how many unacknowledged cells the stream may hold. It earns one for each that it has delivered.
func (s *Stream) sendAllowance() int {
	cells := s.memory.Cells
	usual := min(cells.Allowance(), usualWindow)
	if s.Answers {
		usual = min(usual, max(cells.AllowanceAbove(cells.Limit*3/8), modestWindow))
	}
	if s.Late {
		usual = min(usual, cells.AllowanceAbove(cells.Limit/8-cells.Loan))
	}
	return max(usual, s.wideAllowance(int(int32(s.send.first-s.send.earnsFrom)), s.send.segments.Len()))
}

// giveUpWideWindow follows an acknowledgement that shows a gap from before the last timeout. Repair covers only sackCells
// in a round trip, so a wide window that is full of gaps is sent again whole. The relay that dropped its cells
// would drop the next one's too, so the stream then keeps to the usual window for a long while.
func (s *Stream) giveUpWideWindow(now clock.Time) {
	const repairRounds, abstinence = 3, 16 * mostHeld
	if snd := &s.send; snd.sent > usualWindow && snd.first >= snd.rewoundTo && s.legs.bulkQueue < targetQueue && now-snd.timedOutAt > repairRounds*(s.legs.roundTrip-s.legs.queue) {
		snd.rewoundTo, snd.earnsFrom = snd.first+uint32(snd.sent), snd.first+abstinence
		s.Rewind()
	}
}

// spent reports whether an exit's stream has filled a window that memory keeps too small to earn a prompt acknowledgement.
func (s *Stream) spent() bool {
	allowance := s.sendAllowance()
	return s.Answers && allowance < ackCells && s.send.segments.Len() >= allowance
}

// askIfSpent asks for an acknowledgement once in each window that memory keeps too small to earn a prompt one.
func (s *Stream) askIfSpent(f *frame) {
	snd, allowance := &s.send, s.sendAllowance()
	if snd.unasked++; allowance < ackCells && snd.sent >= allowance && snd.unasked >= allowance {
		f.flags, snd.unasked = f.flags|isQuestion, 0
	}
}
