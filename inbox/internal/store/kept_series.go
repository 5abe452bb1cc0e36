package store

import (
	"lanternpost/internal/message"
)

// A source recalls only its last few series of replies, and a restored store has forgotten which it has had. So the marks
// recall how far each series was kept. They go by the series' ID, which only the store and the source know.

func keptMark(reply message.Position) (mark replyMark) {
	series := message.SeriesUpTo(reply)
	copy(mark.stream[:], series.ID[:])
	mark.kept, mark.number = true, series.Last
	return mark
}

// tellKept marks the series of the replies from a number on that the source has kept, as far as the trail has them.
func (t *txn) tellKept(s *stream, first uint64) {
	var later message.StreamID
	for number := s.Kept; number >= first && t.replies(s).knows(number); number-- {
		if mark := keptMark(t.replies(s).position(number)); mark.stream != later {
			t.told, later = append(t.told, mark), mark.stream
		}
	}
}

// wasKept reports whether the source is known to have had a reply.
func (f *markFile) wasKept(reply message.Position) (kept bool) {
	f.carryOn(f.read(func(m *openMarks) { kept = reply.Number <= m.number(markKept, keptMark(reply).stream) }))
	return kept && reply.Hash != message.Hash{}
}
