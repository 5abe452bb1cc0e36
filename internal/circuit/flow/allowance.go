package flow

// modestWindow is the most that an exit's stream may hold once only half of the streams' memory is free. An exit
// cannot drop the cells of clients that have vanished, so a few large windows must not leave the others with the least.
const modestWindow = 32

// sendAllowance is how many unacknowledged cells the stream may hold.
func (s *Stream) sendAllowance() int {
	cells := s.memory.Cells
	if !s.Answers {
		return cells.Allowance()
	}
	return min(cells.Allowance(), max(cells.AllowanceAbove(cells.Limit*3/8), modestWindow))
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
