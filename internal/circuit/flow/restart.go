package flow

import "lanternpost/internal/base/clock"

// A stream that keeps this many acknowledged cells for a Restart takes no more writes, since a peer may take any number and never begin.
const mostKept = 64

// retire frees an acknowledged segment, or keeps it for a Restart.
func (s *Stream) retire(seg segment) {
	if s.MayRestart {
		s.kept = append(s.kept, seg)
	} else {
		s.memory.Cells.Free(seg.data)
	}
}

func (s *Stream) forgoRestart() {
	for _, seg := range s.kept {
		s.memory.Cells.Free(seg.data)
	}
	s.kept, s.MayRestart = nil, false
}

// Restart readies the stream for a new peer, to which all that was written is yet to be sent. MayRestart must be set.
func (s *Stream) Restart(now clock.Time) {
	written := s.kept
	for s.kept = nil; s.send.segments.Len() > 0; {
		written = append(written, s.send.segments.Pop())
	}
	s.Release()
	converses, firstHop, takesSignals, closed := s.Converses, s.FirstHop, s.TakesSignals, s.send.closed
	held, moved := s.turn.held, s.turn.moved
	s.Init(s.memory, now)
	s.turn.held, s.turn.moved = held, moved
	s.Converses, s.FirstHop, s.TakesSignals, s.send.closed, s.MayRestart = converses, firstHop, takesSignals, closed, true
	for _, seg := range written {
		s.send.segments.Push(segment{data: seg.data, bulk: seg.bulk, last: seg.last, continues: seg.continues})
	}
}
