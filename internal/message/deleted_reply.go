package message

import "errors"

// Deleting a reply that a source has kept makes no mark. An older copy of the state, which is told only that the
// reply is deleted, therefore asks for one before it passes that. It then notices a restore that brings the reply back.

// OnlyLooks says that the place which the stream reaches among the replies will not be stored, so that it needs no such marks.
func (s *Stream) OnlyLooks() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onlyLooks = true
}

// awaitsMark is called with the lock held. It reports whether the next reply must wait for a mark, and asks for that.
func (s *Stream) awaitsMark() bool {
	next := s.replies[0]
	if !next.Withdrawn || next.marked || next.Number > s.confirmed() || s.onlyLooks {
		return false
	} else if !s.marking && s.ctx.Err() == nil {
		s.marking = true
		go s.markDeletions(next.Position, s.replies[len(s.replies)-1].Number)
	}
	return true
}

// markDeletions gets one mark for all that had arrived before it was asked for.
func (s *Stream) markDeletions(first Position, last uint64) {
	err := s.Decline(s.ctx, first)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.marking = false; err != nil && !errors.Is(err, ErrProtocol) && !errors.Is(err, ErrDamaged) { // which last, and must hold up no reply
		s.end(err, nil)
		return
	}
	for i := range s.replies {
		s.replies[i].marked = s.replies[i].Number <= last
	}
	s.announce()
}
