package flow

import (
	"cmp"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/transport/cell"
)

// Farewell returns the frame that tells the peer why the stream has ended. A reason that was given to Part comes first.
func (s *Stream) Farewell(now clock.Time, why reason.Code) *cell.Cell {
	f := frame{flags: isClose, stamp: s.stamp(now), code: cmp.Or(s.parting, why)}
	s.acknowledge(now, &f)
	return s.emit(now, &f, false, true)
}

// IsFarewell reports whether a frame that is not yet sealed is a Farewell, which has no data.
func IsFarewell(frame *cell.Cell) bool { return frame.Body()[0]&isClose != 0 }

// ClosedBy returns the reason in the peer's Farewell, or None.
func (s *Stream) ClosedBy() reason.Code { return s.closedBy }

func (s *Stream) noteFarewell(f *frame) {
	if f.flags&isClose != 0 {
		s.closedBy = cmp.Or(f.code, reason.Protocol)
	}
}

// Part discards everything, and from then on Next returns only the Farewell. That is repeated
// at each timeout and Renew, since no frame but the peer's own Farewell counts as an answer.
func (s *Stream) Part(why reason.Code) {
	s.Release()
	s.parting, s.send.closed, s.ask = why, true, true
}

// Parting reports whether Part has been called.
func (s *Stream) Parting() bool { return s.parting != reason.None }

func (s *Stream) repeatFarewell(now clock.Time) *cell.Cell {
	if !s.ask {
		return nil
	}
	s.ask, s.askedAt = false, cmp.Or(s.askedAt, max(now, 1))
	return s.Farewell(now, s.parting)
}
