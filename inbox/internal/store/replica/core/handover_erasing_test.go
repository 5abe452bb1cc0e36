package core

import (
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

func TestAHandOverDoesNotPutOffErasing(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, _, _ *machine) {
		s.pass(time.Second)
		s.settle(kv.Pair{Key: secretKey})
		leader.later(0, func() {
			leader.replica.Leave()
			leader.replica.Reclaim(leader.shown.Term, func(error) {})
		})
		s.pass(time.Second)
		s.expect(s.leader() != leader && s.erased(), "it has not handed over, or what was deleted is still on a disk")
	})
}
