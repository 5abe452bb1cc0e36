package core

import (
	"testing"
	"time"
)

// The two that run may have to wait for the third. That costs time, and neither a write nor a copy of the whole state.
func TestNothingIsLostIfTheLeaderDiesAsAFollowerReturns(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, _ *machine) {
		stored := s.fill('z')
		a.kill()
		s.missErasing(10)
		a.start()
		s.pass(s.upTo(150 * time.Millisecond))
		leader.kill()
		s.commits(3 * time.Second)
		leader.start()
		s.expect(s.commits(3*time.Second), "nothing is committed once all run")
		s.settle()
		s.expectOnlyChangesSent(stored)
	})
}

func TestARollingRestartThatWaitsForNobodyCopiesNoWholeState(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, b *machine) {
		stored := s.fill('z')
		a.kill()
		s.missErasing(5)
		b.kill()
		a.start()
		s.commits(3 * time.Second)
		leader.kill()
		b.start()
		s.commits(3 * time.Second)
		leader.start()
		s.settle()
		s.expectOnlyChangesSent(stored)
	})
}
