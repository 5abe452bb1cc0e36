package survey

import "time"

// Authorities take turns in slots that are counted on the wall clock. A slot is
// a quarter longer than a probe, which leaves room to start a little late and
// for small clock errors.

func (s *Survey) slotLength() int64 { return max(8, int64(s.config.ProbeLength*5/4)) }

func (s *Survey) slotStart(slot int64) time.Time { return time.Unix(0, slot*s.slotLength()) }

// freeSlot returns the first unused slot in which a probe can still start at or after t.
func (s *Survey) freeSlot(t time.Time) int64 {
	lateness := s.slotLength() / 8
	slot := (t.UnixNano() - lateness + s.slotLength() - 1) / s.slotLength()
	if slot == s.lastSlot {
		slot++
	}
	return slot
}

func (s *Survey) turns() int64 { return int64(max(1, s.config.Authorities)) }

// slotsUntilTurn returns 0 if the slot is this authority's.
func (s *Survey) slotsUntilTurn(slot int64) int64 {
	return ((int64(s.config.Rank)-slot)%s.turns() + s.turns()) % s.turns()
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
