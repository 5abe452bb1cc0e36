//go:build knownbugs

package core

import (
	"testing"
	"time"
)

func TestKnownBugReplicasWait(t *testing.T) {
	inCalm(t, func(s *sim, dead, rebooted, _ *machine) {
		dead.kill()
		rebooted.cutPower()
		rebooted.start()
		s.expect(s.commits(time.Minute), "two sound replicas serve nothing")
	})
}

// The leaver has left, and the newcomer has yet to meet both stayers.
func TestKnownBugReplicasWaitInAMove(t *testing.T) {
	withSpares(t, func(s *sim, _, leaver, stayer, spare, _ *machine) {
		s.expect(s.move(leaver, spare, time.Second), "the seat does not move")
		stayer.cutOff(10 * time.Second)
		s.expect(s.commits(5*time.Second), "a stayer and the newcomer serve nothing")
	})
}

// The leaver is a newcomer that is still empty, so nobody believes the roster that only it remembers.
func TestKnownBugReplicasWaitForAnEmptyLeaver(t *testing.T) {
	inCalm(t, func(s *sim, leader, stayer, first *machine) {
		leaver, next := s.addMachine(), s.addMachine()
		s.waitsToBegin = true
		s.loses = func(_, to *machine, f frame) bool { return to == leaver && f.kind == kindRaft }
		s.expect(s.move(first, leaver, 5*time.Second), "the first move fails")
		s.pass(time.Second)
		leaver.disk.notice, _ = leader.replica.Notice()
		leaver.start()
		s.pass(time.Second)
		back := toOldDisk(leader)
		s.loses = func(_, to *machine, _ frame) bool {
			return to == stayer && stayer.replica.moving() != 0 && leader.replica.log.Commit > stayer.replica.log.Commit
		}
		s.expect(s.move(leaver, next, 5*time.Second), "the second move fails")
		s.expect(s.await(time.Second, func() bool { return leaver.replica.log.Retired }), "the leaver does not retire")
		s.loses = nil
		back()
		s.expect(s.commits(time.Minute), "both stayers run, and serve nothing")
	})
}
