//go:build knownbugs

package core

import (
	"testing"
	"time"
)

// The leader's token tells of an entry that no log has. It was never confirmed, but the empty replica might have had it.
func TestKnownBugNeedlessHold(t *testing.T) {
	inCalm(t, func(s *sim, leader, leaver, _ *machine) {
		spare, _ := s.addSpares(100 * time.Millisecond)
		s.loses = func(_, to *machine, f frame) bool { return to == spare && len(f.message.GetEntries()) > 0 }
		s.expect(s.move(leaver, spare, time.Second) && s.commits(5*time.Second), "the seat does not move")
		s.pass(time.Second)
		back := toOldFolder(leader)
		s.loses = func(_, _ *machine, f frame) bool { return f.kind == kindRaft }
		leader.transact(lateWrite)
		s.pass(Tick)
		back()
		s.pass(Tick)
		s.loses = nil
		s.expect(!s.outcome(), "one machine has gone back, and the shard is held")
	})
}
