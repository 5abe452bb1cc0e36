package message

// Tally counts what a stream had saved by one of its marks, from any copy of its state.
type Tally struct {
	LastMessage uint64
	Messages    uint64 // fewer than LastMessage if numbers were skipped after a loss
	Files       uint64
}

// Standing is a stream's newest mark, with what that covers.
type Standing struct {
	Mark  Mark
	Tally Tally
}

// Frame returns the KindTally.
func (t Tally) Frame() Frame {
	return Frame{Kind: KindTally, Fields: t}
}

// Max returns the greater of each count.
func (t Tally) Max(other Tally) Tally {
	return Tally{max(t.LastMessage, other.LastMessage), max(t.Messages, other.Messages), max(t.Files, other.Files)}
}

// Through adds the messages up to a receipt's number. Both ends reckon so, and most receipts then need no KindTally.
func (t Tally) Through(message uint64) Tally {
	more := message - min(message, t.LastMessage)
	return Tally{t.LastMessage + more, t.Messages + more, t.Files}
}

// join is replaceMarks, for marks that another state has got on a connection of its own.
func (s *State) join(checked MarkSet, other *State) {
	s.replaceMarks(checked, other.Marks.Without(SetOf(OldMark)), other.covered)
}
