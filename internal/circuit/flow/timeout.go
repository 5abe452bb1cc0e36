package flow

import (
	"time"

	"lanternpost/internal/base/clock"
)

// Links repair their own losses, so a cell is missing only if a relay has dropped it or failed with it.
// Far more often it is in a queue. A timeout therefore sends little, and less the more there are.
const (
	// A node's first resends without evidence of loss may be one for guessGap new cells, and guessRate a second.
	guessGap, guessRate, guessBurst = 32, 10, 64
	// From this many timeouts in a row, a cell is sent again whatever the budget.
	patientTimeouts = 2
	// A lost tail is sent again in steps that grow by this factor, as long as only the repeats arrive.
	tailGrowth = 8
)

// firstTimeout allows for the slowest leg, a repair on a link, and the peer's delay.
func (s *Stream) firstTimeout() time.Duration {
	const unmeasured, margin = 1400 * time.Millisecond, 150 * time.Millisecond
	if s.legs.roundTrip == 0 {
		return unmeasured
	}
	return s.legs.slowest*3/2 + chatAckDelay + margin
}

func (s *Stream) timeout() time.Duration {
	const most = 8 * time.Second
	return min(s.firstTimeout()<<min(s.send.timeouts, 5), max(most, min(2*s.firstTimeout(), 3*most)))
}

func (s *Stream) timeoutAt() clock.Time {
	switch snd := &s.send; {
	case snd.sent > 0 && snd.covered:
	case snd.sent > 0:
		return clock.Lazy(max(snd.segments.At(0).sentAt, snd.progressAt) + s.timeout())
	case s.askedAt != 0:
		return clock.Lazy(max(s.askedAt, snd.progressAt) + s.timeout())
	case snd.unsent() > 0 && snd.credit() <= 0: // the news of more credit may be lost
		return clock.Lazy(snd.progressAt + s.timeout())
	}
	return clock.Never
}

func (s *Stream) checkTimeout(now clock.Time) {
	if now < s.timeoutAt() {
		return
	}
	snd := &s.send
	if snd.sent > 0 {
		s.resendOldest(now)
	} else {
		s.ask = true
		if s.askedAt != 0 {
			s.legs.miss(now, s.askedAt, s.askedBy, 0)
		}
	}
	snd.progressAt = now
	snd.timeouts++
}

// resendOldest marks the gaps that later cells have passed, or else the oldest cell, as lost.
func (s *Stream) resendOldest(now clock.Time) {
	snd := &s.send
	first := 0 // covered cells have probably arrived
	for first < snd.sent-1 && snd.segments.At(first).covered {
		first++
	}
	oldest, gaps := snd.segments.At(first), snd.peer.gapsEnd()
	snd.window.halve(snd.sent)
	if gaps == 0 && snd.tail <= 1 && snd.timeouts < patientTimeouts && !s.memory.mayGuess(now) {
		return
	}
	lost := max(gaps, snd.tail, first+1)
	if snd.timeouts > 0 { // nothing gets through, and the peer may be gone
		lost = 1
	}
	if gaps == 0 {
		snd.tail = min(lost*tailGrowth, sackCells)
	}
	s.legs.miss(now, oldest.sentAt, oldest.route, s.firstTimeout()-chatAckDelay)
	if !oldest.bulk {
		s.legs.lostSize = headSize + segmentHead + oldest.data.Len()
	}
	snd.lostBefore, snd.peer.sack[0] = now-s.firstTimeout()*3/4, snd.peer.sack[0]&^1
	snd.markLost(lost)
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

// mayGuess spends the node's budget for resends that may be needless. A sudden queue makes all its streams late together.
func (m *Memory) mayGuess(now clock.Time) bool {
	m.guesses.Take(-m.fresh / guessGap)
	m.fresh %= guessGap
	return m.guesses.Allow(now, guessRate, guessBurst, 1)
}
