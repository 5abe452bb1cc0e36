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
	Saves LastSaves
}

// Frame returns the KindTally.
func (t Tally) Frame(saves LastSaves) Frame {
	return Frame{Kind: KindTally, Fields: t, Payload: Additions(nil).WithLastSaves(saves)}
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

// kinds says something of messages and of files.
type kinds struct{ messages, files bool }

func (k kinds) any() bool { return k.messages || k.files }

// unlisted reports whether the state's marks cover anything for which neither its base nor its list can answer.
// Another copy of the state has sent that, or its receipt has not come.
func (s *State) unlisted() kinds {
	base, counted := s.recent.base.tally, map[Item]bool{}
	known := base
	for _, item := range s.Recent() {
		switch {
		case counted[item]:
		case item.Kind == ItemMessage && item.Number > base.LastMessage:
			known.Messages++
		case item.Kind == ItemFile && item.Number > base.Files:
			known.Files++
		}
		counted[item] = true
	}
	return kinds{s.covered.Messages > known.Messages, s.covered.Files > known.Files}
}

// join is replaceMarks, for marks that another state has got on a connection of its own.
func (s *State) join(checked MarkSet, other *State) {
	s.mayDiverge = s.mayDiverge || other.mayDiverge || s.unlisted().any() || other.unlisted().any()
	s.replaceMarks(checked, standing{other.Marks.Without(SetOf(OldMark)), other.covered, other.saves})
}
