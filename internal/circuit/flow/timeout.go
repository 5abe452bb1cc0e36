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
	// From this many timeouts in a row, or at the second if that is long, a cell is sent again whatever the budget.
	patientTimeouts = 2
	// However slow the path has been, it may have recovered, and only a frame can find that out.
	longestTimeout = 8 * time.Second
	// A wait this long costs more than a few needless cells.
	longWait = longestTimeout / 2
)

// firstTimeout allows for the slowest leg, a repair on a link, and the peer's delay.
func (s *Stream) firstTimeout() time.Duration {
	const unmeasured, margin = 1400 * time.Millisecond, 150 * time.Millisecond
	if s.legs.roundTrip == 0 {
		return unmeasured
	}
	timeout := s.legs.slowest*3/2 + chatAckDelay + margin
	if s.recv.saidSheds || s.send.peer.sheds() || s.firstHopSheds() {
		timeout += thriftyPatience
	}
	return timeout
}

// PunctualAck returns how long the acknowledgement of chat may take on a calm path, since the peer holds it for an answer.
func (s *Stream) PunctualAck() time.Duration {
	wait := s.legs.roundTrip*5/4 + chatAckDelay
	if s.recv.saidSheds {
		wait += thriftyPatience
	}
	return wait
}

func (s *Stream) timeout() time.Duration {
	return min(s.firstTimeout()<<min(s.send.timeouts, 5), longestTimeout)
}

// premature reports whether the timer has run out before the last known round trip allows an answer.
func (s *Stream) premature() bool {
	return s.send.timeouts < patientTimeouts && s.firstTimeout() > time.Duration(s.send.timeouts+1)*longestTimeout
}

func (s *Stream) timeoutAt() clock.Time {
	switch snd := &s.send; {
	case snd.sent > 0 && snd.covered:
	case snd.sent > 0:
		return clock.Lazy(max(snd.segments.At(0).sentAt, snd.progressAt) + s.timeout())
	case s.askedAt != 0:
		return clock.Lazy(max(s.askedAt, snd.progressAt) + s.timeout())
	case snd.unsent() > 0 && snd.credit() <= 0 && snd.peer.sheds(): // a ration comes unasked
		return clock.Lazy(snd.progressAt + max(s.timeout(), longWait))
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
	if snd.sent > 0 && s.Paused() { // the peer has discarded them, as it would any repeat, so they wait for credit
		s.Rewind()
	}
	if snd.sent > 0 {
		s.resendOldest(now)
	} else {
		s.ask = true
		if s.askedAt != 0 && !s.premature() {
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
	premature := s.premature()
	if !premature && (snd.tail.since == 0 || snd.timeouts > 0) { // once for a repair, as long as its repeats arrive
		snd.window.halve(snd.sent)
	}
	mayWait := snd.timeouts == 0 || snd.timeouts < patientTimeouts && s.timeout() < longWait
	if (gaps == 0 || premature) && mayWait && !s.memory.mayGuess(now) {
		return
	}
	lost := max(gaps, first+1)
	if snd.timeouts > 0 || premature { // nothing gets through, and the peer may be gone
		lost = 1
	}
	if !premature {
		s.legs.miss(now, oldest.sentAt, oldest.route, s.firstTimeout()-chatAckDelay)
	}
	if !oldest.bulk {
		s.legs.lostSize = headSize + segmentHead + oldest.data.Len()
	}
	snd.lostBefore, snd.peer.sack[0] = now-min(s.firstTimeout(), longestTimeout)*3/4, snd.peer.sack[0]&^1
	snd.timedOutAt = now
	snd.tail.begin(now, oldest, snd.first+uint32(lost))
	snd.markLost(lost, gaps == 0)
}

// markLost marks, among the first cells, those from before lostBefore that the peer lacks. A gap says nothing
// of a repeat, which left after the cells beyond it. So but for the oldest cell, repeats count only if asked for.
func (s *sender) markLost(first int, repeats bool) {
	for i := range min(s.sent, first) {
		seg := s.segments.At(i)
		if !seg.lost && seg.sentAt < s.lostBefore && !s.peer.cached(i) && (i == 0 || repeats || !seg.repeated) {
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
