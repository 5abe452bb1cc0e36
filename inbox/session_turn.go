package inbox

import (
	"math"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

// These are a session's waits, in a line or for memory. All but standIn need its lock.

func (s *session) line() *line {
	return &s.in.transit.lines.shards[store.DatabaseOf(s.stream, s.in.shards)]
}

// isChat reports whether the batch takes turns. Pieces have a pool and a queue of their own.
func (s *session) isChat() bool { return !s.side && s.loan.bulk == 0 }

// awaitTurn returns the weight of the turn that has begun, and the most that it may save.
// It releases the lock while it waits, and ends the session if its source leaves first.
func (s *session) awaitTurn(again bool) (weight, portion int64) {
	line, weight := s.line(), batchCost+s.loan.chat
	if s.batch.First { // a source without a welcome is the first to give up
		if line.pass(weight); !line.isBusy() {
			return weight, math.MaxInt64
		}
		return weight, 0
	}
	if place := line.enter(weight, again); place != nil {
		if s.inLine = true; s.left {
			s.end()
		}
		s.mu.Unlock()
		weight = line.await(s.ctx, place)
		s.mu.Lock()
		if s.inLine = false; weight == 0 {
			s.end()
		}
	}
	return weight, line.portion.Load()
}

// cutPortion returns the messages that begin beyond a portion, with their memory.
func cutPortion(batch *store.Batch, borrowed *loan, portion int64) (rest []store.Incoming, restsLoan loan) {
	if borrowed.chat <= portion {
		return nil, loan{}
	}
	var taken loan
	count := 0
	for ; count < len(batch.Messages) && taken.chat < portion; count++ {
		taken.add(chatLoan(len(batch.Messages[count].Body)))
	}
	batch.Messages, rest = batch.Messages[:count:count], batch.Messages[count:]
	restsLoan, *borrowed = loan{chat: borrowed.chat - taken.chat, long: borrowed.long - taken.long}, taken
	return rest, restsLoan
}

// hasReadEnough reports whether the reader must wait for the saver.
func (s *session) hasReadEnough() bool {
	return s.loan.size() >= s.in.readAhead() || len(s.batch.Messages) >= message.WindowCount ||
		s.isChat() && !s.gathering && s.loan.chat >= s.line().portion.Load()
}

// pauseReading stands in for a reader that waits, until that has caught up and all is saved.
func (s *session) pauseReading() {
	s.saveHeldBack()
	if s.paused = true; s.out.unread == nil {
		s.out.unread, s.out.excused = time.AfterFunc(message.PingDue, s.standIn), false
	}
}

// standIn notices that the source has left. And it answers the ping that goes
// unread, or the source would take a process that is only slow for a silent one, and try another.
func (s *session) standIn() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out.unread == nil || s.ended {
		return
	} else if s.paused && hasHungUp(s.Conn) {
		s.end()
		s.hangUp()
		return
	}
	if s.out.unread.Reset(message.PingDue); !s.out.excused && s.out.welcomed && s.in.peers.edition.Load() > 0 {
		s.out.pong, s.out.excused = true, true
		s.startSender()
	}
}

func (s *session) resumeReading() {
	s.paused = false
	s.stopStandingIn()
}

func (s *session) stopStandingIn() {
	if s.out.unread != nil && !s.paused && !s.saving {
		s.out.unread.Stop()
		s.out.unread = nil
	}
}
