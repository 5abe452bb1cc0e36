package flow

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/deque"
	"lanternpost/internal/circuit/split"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/pace"
)

const (
	// A stream is chat while its writes stay within this rate and burst, though a slow relay allows less.
	chatRate, chatBurst = 640 << 10, 32 << 10
	// It is busy beyond this rate, and a transfer once it has written this much in a run.
	busyRate, transferRun = 32 << 10, 16 << 10
	maxUnsent             = 64 // cells
	transferPause         = 2 * time.Second
	// A busy stream's cell that is not full waits this long for more.
	flushDelay = 4 * time.Millisecond
	// While bulk is queued, one cell in scoutGap goes as chat, to time the lines without the relays' backlog.
	scoutGap = 32
	// A cell that holds up all others waits this long in a jam before it is sent again as chat.
	longestJam = 4 * time.Second
)

type segment struct {
	data             *cell.Cell
	sentAt           clock.Time
	bulk, lost, last bool
	continues        bool // a write that filled the segment before
	tries            uint8
	route            split.Route // of its last sending
}

type sender struct {
	segments    deque.Deque[segment] // from first on: sent ones, then unsent ones
	first       uint32
	sent        int
	lost        int    // segments marked for resending
	limit       uint32 // the end of the peer's credit
	peer        ack    // the newest
	window      window
	chat, light pace.Bucket
	modest      bool // within the rate of chat
	busy        bool
	run         int // bytes
	wroteAt     clock.Time
	closed      bool

	progressAt clock.Time // when first moved, or the timer last ran out
	lostBefore clock.Time // what was sent earlier and has not arrived is lost
	timeouts   int        // in a row
}

func (s *sender) unsent() int { return s.segments.Len() - s.sent }

func (s *sender) credit() int { return int(int32(s.limit-s.first)) - s.sent }

// Writable returns how many bytes Write would take. A peer that gives no credit
// ties up one cell.
func (s *Stream) Writable() int {
	snd := &s.send
	cells := min(min(maxUnsent, snd.credit()+1)-snd.unsent(), s.memory.Cells.Allowance()-snd.segments.Len())
	return max(cells, 0) * MaxSegment
}

// Write takes what it has room for, and returns how much.
func (s *Stream) Write(now clock.Time, p []byte) int {
	snd := &s.send
	// A backlog, or a run of writes that each fill a cell, is a transfer however slowly it has to go.
	snd.run += len(p)
	if len(p) < MaxSegment || now-snd.wroteAt > transferPause {
		snd.run = len(p)
	}
	snd.modest = float64(len(p)) <= snd.chat.Refill(now, chatRate, chatBurst)
	bulk := !snd.modest || max(snd.run, snd.unsent()*MaxSegment) > transferRun
	p = p[:min(len(p), s.Writable())]
	snd.chat.Take(len(p))
	tokens := snd.light.Refill(now, busyRate, transferRun)
	snd.busy = bulk || float64(len(p)) > tokens || snd.busy && tokens < transferRun/2
	snd.light.Take(min(len(p), int(tokens)+transferRun/2))
	snd.wroteAt = now
	for rest := p; len(rest) > 0; {
		if snd.unsent() == 0 || snd.back().data.Len() == MaxSegment || snd.back().tries > 0 {
			s.Mark()
			snd.back().continues = len(rest) < len(p)
		}
		back := snd.back()
		n := min(len(rest), MaxSegment-back.data.Len())
		back.data.Append(rest[:n]...)
		back.bulk, rest = bulk, rest[n:]
	}
	return len(p)
}

func (s *sender) back() *segment { return s.segments.At(s.segments.Len() - 1) }

// Mark sends a cell even if nothing is written, so that the peer has Begun.
func (s *Stream) Mark() { s.send.segments.Push(segment{data: s.memory.Cells.New(cell.Data, 0)}) }

// CloseWrite ends this direction after what has been written.
func (s *Stream) CloseWrite() {
	if !s.send.closed {
		s.Mark()
		s.send.back().last, s.send.closed = true, true
	}
}

// Unacknowledged returns the number of cells that the peer does not have in order.
func (s *Stream) Unacknowledged() int { return s.send.segments.Len() }

// InFlight returns how many of those have been sent.
func (s *Stream) InFlight() int { return s.send.sent }

// Rewind sends again all that is unacknowledged, as if for the first time.
func (s *Stream) Rewind() {
	for i := range s.send.sent {
		s.send.segments.At(i).lost = false
	}
	s.send.sent, s.send.lost, s.send.timeouts = 0, 0, 0
}

// Postpone restarts the wait for an acknowledgement, while the first hop is known to hold everything up.
func (s *Stream) Postpone(now clock.Time) { s.send.progressAt = now }

// flushAt is when a busy stream's last cell that is not full stops waiting for more.
func (s *sender) flushAt() clock.Time {
	if s.unsent() != 1 || !s.busy || s.back().last || s.back().data.Len() == MaxSegment {
		return 0
	}
	return clock.Lazy(s.wroteAt + flushDelay)
}

// nextSegment puts a lost or a new segment in f, and says whether it goes as bulk.
func (s *Stream) nextSegment(now clock.Time, room bool, f *frame) (_ *segment, bulk bool) {
	snd := &s.send
	i := snd.sent
	if snd.lost > 0 {
		i = 0
		for !snd.segments.At(i).lost {
			i++
		}
	} else if snd.unsent() == 0 || snd.credit() <= 0 || now < snd.flushAt() ||
		!snd.window.admits(now, snd.sent-min(int(snd.peer.held), snd.sent)) {
		return nil, false
	}
	// The cell that holds up all others goes at once, on the best leg; in a jam, only if the stream
	// is starving. The rest wait for room, so that a backlog gathers in full cells.
	seg := snd.segments.At(i)
	starving := snd.timeouts > 1 || snd.timeouts > 0 && now-seg.sentAt > longestJam
	urgent := seg.lost && i == 0 && (!s.jammed(now) || starving)
	if !room && !urgent && (seg.bulk || s.Begun()) {
		return nil, false
	}
	if seg.lost {
		snd.lost--
		s.memory.Resent++
	} else {
		snd.sent++
	}
	seg.lost, seg.sentAt, seg.tries = false, now, min(seg.tries, 254)+1
	f.flags, f.seq, f.data = hasData, snd.first+uint32(i), seg.data.Body()
	if seg.continues { // a short frame would tell the write's length too closely
		f.leastSize = halfFrame
	}
	if seg.last {
		f.flags |= isLast
	}
	scout := f.seq%scoutGap == 0 && s.legs.queue > targetQueue
	return seg, seg.bulk && !urgent && !scout
}

func (s *Stream) onAck(now clock.Time, a *ack) bool {
	snd := &s.send
	n := int(int32(a.next - snd.first))
	if n < 0 {
		return true
	}
	if n > snd.segments.Len() || n > 0 && snd.segments.At(n-1).tries == 0 {
		return false // it acknowledges what was never sent
	}
	for range n {
		seg := snd.segments.Pop()
		s.memory.Cells.Free(seg.data)
		if seg.lost {
			snd.lost--
		}
	}
	if n > 0 {
		snd.progressAt, snd.timeouts = now, 0
	}
	arrived := n + int(a.held) - int(snd.peer.held)
	snd.first, snd.sent, snd.limit, snd.peer = a.next, max(snd.sent-n, 0), a.next+uint32(a.credit), *a
	snd.window.adjust(now, min(arrived, maxWindow), snd.sent, snd.window.standing(now, s.legs.queue, s.legs.inLines), s.legs.roundTrip)
	if snd.sent > 0 && snd.segments.At(0).sentAt < snd.lostBefore {
		snd.markLost(snd.peer.gapsEnd())
	}
	return true
}

// markLost marks, among the first cells, those from before lostBefore that the peer lacks.
func (s *sender) markLost(first int) {
	for i := range min(s.sent, first) {
		if seg := s.segments.At(i); !seg.lost && seg.sentAt < s.lostBefore && !s.peer.cached(i) {
			seg.lost = true
			s.lost++
		}
	}
}

// firstTimeout allows for the slowest leg, a repair on a link, and the peer's delay.
func (s *Stream) firstTimeout() time.Duration {
	const unmeasured, margin = 1400 * time.Millisecond, 150 * time.Millisecond
	if s.legs.roundTrip == 0 {
		return unmeasured
	}
	return s.legs.slowest*3/2 + chatAckDelay + margin
}

func (s *Stream) timeout() time.Duration {
	const most = 4 * time.Second
	return min(s.firstTimeout()<<min(s.send.timeouts, 4), max(most, min(2*s.firstTimeout(), 3*most)))
}

func (s *Stream) timeoutAt() clock.Time {
	switch snd := &s.send; {
	case snd.sent > 0:
		return clock.Lazy(max(snd.segments.At(0).sentAt, snd.progressAt) + s.timeout())
	case snd.unsent() > 0 && snd.credit() <= 0: // the news of more credit may be lost
		return clock.Lazy(snd.progressAt + s.timeout())
	}
	return clock.Never
}

// checkTimeout resends a gap. Links repair their own losses, so there is one only
// when a relay has dropped a cell or failed with it.
func (s *Stream) checkTimeout(now clock.Time) {
	if now < s.timeoutAt() {
		return
	}
	snd := &s.send
	s.ping = s.ping || snd.timeouts > 0 && !s.jammed(now)
	if snd.sent > 0 {
		oldest := snd.segments.At(0)
		// Cells that no later one has passed may only be in a queue, so the oldest goes alone.
		// If that one got through and the rest still have not, they are lost too.
		lost := max(snd.peer.gapsEnd(), 1)
		if snd.timeouts > 0 { // nothing gets through, and the peer may be gone
			lost = 1
		} else if oldest.sentAt < snd.lostBefore && !s.jammed(now) {
			lost = sackCells
		}
		s.survey = s.survey || snd.timeouts > 1 && !s.jammed(now) || s.legs.roundTrip == 0 // the ranking has failed, or there is none
		s.blameLegs(now, oldest)
		snd.window.halve(snd.sent)
		snd.lostBefore, snd.peer.sack[0] = now-s.firstTimeout()*3/4, snd.peer.sack[0]&^1
		snd.markLost(lost)
	}
	snd.progressAt = now
	snd.timeouts++
}

// blameLegs follows the loss of a segment.
func (s *Stream) blameLegs(now clock.Time, lost *segment) {
	s.legs.lostSize, s.legs.tested = 0, false
	if s.jammed(now) {
		return
	}
	s.legs.suspect(now, lost.sentAt)
	if lost.bulk {
		return
	}
	s.legs.lostSize = headSize + segmentHead + lost.data.Len()
	if lost.route.Ranked() && lost.route.Copies() == 1 {
		s.legs.each[lost.route.Rank(0)].strike(now, s.firstTimeout()-chatAckDelay)
	}
}

// Drained reports whether at most one cell has yet to be sent.
func (s *Stream) Drained() bool { return s.send.unsent() <= 1 }
