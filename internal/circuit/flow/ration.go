package flow

import (
	"time"

	"lanternpost/internal/base/clock"
)

// While a node's transfers take turns, a stream that holds none gets only a ration of bulk each way.
const (
	// A file starts with firstRation, which carries a small one whole. It ends with a short cell and a pause of fileGap.
	firstRation, fileGap = 24, 500 * time.Millisecond
	// Each exchange of chat earns talkRation, up to mostRation. So a conversation needs no turn, even if its backlog goes as bulk.
	talkRation, mostRation = 8, 256
	// A file whose ration is spent gets at least leastDrip cells in each DripGap. That is more than a source
	// asks of a slow transfer, so no release of it takes the wait for a failure.
	leastDrip, DripGap = 2, 3 * time.Second
)

// Rationing is how a node treats the streams that hold no turn.
type Rationing struct {
	// On is set while some wait for one.
	On bool
	// Drip is the cells that each of those gets in a DripGap, if that is more than the least.
	Drip int
	// WriteGap is the least that a client's conversations then leave between their writes.
	WriteGap time.Duration
}

// turn is a stream's part in its node's turns.
type turn struct {
	in, out ration
	moved   uint32 // see BulkMoved
	held    bool
	told    bool // the last credit was a ration
}

// ration is one direction's. It is counted even while the stream is not held to it.
type ration struct {
	refillAt    clock.Time
	cells, talk int16
	midFile     bool
	spokeLast   bool // of the two directions, it has ended the last piece of chat
}

// count takes a cell that leaves for the first time, or has arrived in order.
func (t *turn) count(now clock.Time, r *ration, size int, bulk bool) {
	switch full := size == MaxSegment; {
	case !full && r.cells <= 1: // the pause that follows may be the ration's doing
		r.refillAt, r.midFile = now+DripGap, false
	case !full:
		r.refillAt, r.midFile = now+fileGap, false
	case bulk && !r.midFile:
		r.refillAt, r.midFile = now+DripGap, true
	}
	if bulk {
		r.cells, r.talk = max(r.cells-1, 0), max(r.talk-1, 0)
		t.moved++
	} else if size < MaxSegment && !r.spokeLast {
		r.talk = min(r.talk+talkRation, mostRation)
		r.cells = max(r.talk, firstRation)
		t.in.spokeLast, t.out.spokeLast = r == &t.in, r == &t.out
	}
}

func (r *ration) dueAt() clock.Time {
	if r.cells == 0 || r.cells < firstRation && !r.midFile {
		return r.refillAt
	}
	return clock.Never
}

// refill reports whether it was due.
func (r *ration) refill(now clock.Time, drip int) bool {
	if now < r.dueAt() {
		return false
	}
	if r.cells, r.refillAt = firstRation, now+DripGap; r.midFile {
		r.cells = int16(min(max(drip, leastDrip), maxWindow))
	}
	return true
}

func (s *Stream) rationed() bool { return s.memory.Rationing.On && !s.turn.held }

func (s *Stream) refillAt() clock.Time {
	if due := min(s.turn.in.dueAt(), s.turn.out.dueAt()); due != clock.Never && (s.rationed() || s.turn.told) {
		return clock.Lazy(due)
	}
	return clock.Never
}

func (s *Stream) refillRations(now clock.Time) {
	drip := s.memory.Rationing.Drip
	if s.turn.out.refill(now, drip); s.turn.in.refill(now, drip) && s.turn.told {
		s.recv.ackWithin(now, 0)
	}
}

// awaitsRation reports whether the first unsent cell is bulk beyond the ration.
func (s *Stream) awaitsRation() bool {
	return s.rationed() && s.turn.out.cells == 0 && s.send.segments.At(s.send.sent).bulk
}

// overPromised reports whether the peer has credit for far more than its ration.
func (s *Stream) overPromised() bool {
	return s.rationed() && int(int32(s.recv.promised-s.recv.next)) > 2*max(int(s.turn.in.cells), firstRation)
}

// MidFile reports whether the stream is in the midst of a transfer, either way.
func (s *Stream) MidFile() bool { return s.turn.in.midFile || s.turn.out.midFile }

// BulkMoved counts the cells of bulk that have left, or have arrived in order. It wraps round.
func (s *Stream) BulkMoved() uint32 { return s.turn.moved }

// HoldTurn frees the stream from its ration, or puts it back on that. Cells that are on their way are still taken.
func (s *Stream) HoldTurn(now clock.Time, held bool) {
	if s.turn.held = held; s.turn.in.midFile && (held && s.turn.told || s.overPromised()) {
		s.recv.ackWithin(now, 0)
	}
}
