package core

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Leases keep the storms from showing a failure without the guard's rules 1 and 3, so these check the rules themselves.

func TestNothingThatWasMadeForAnEarlierLinkIsHeard(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, _ *machine) {
		earlier := leader.replica.peer(a.id).link
		a.start()
		s.settle()
		hears := func(link linkID) bool {
			r := a.replica
			p, term := r.peer(leader.id), r.node.BasicStatus().GetTerm()+1
			beat := &pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: &term}
			r.Receive(leader.id, frame{kind: kindRaft, link: link, stamp: p.stamp, message: beat}.encode())
			return r.node.BasicStatus().GetTerm() == term
		}
		s.expect(!hears(earlier), "a frame of the earlier link is heard")
		s.expect(hears(a.replica.peer(leader.id).link), "the same frame is not heard on the present link")
	})
}

func TestAnEmptyDiskTakesItsPeersTermAndCannotVoteInIt(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, _ *machine) {
		term, greeted := leader.shown.Term, false
		a.startOn(newDisk())
		s.onSend = func(from *machine, f frame) {
			if from == a && f.kind == kindReport && !greeted { // the first follows a greeting at once
				greeted = true
				s.expect(a.replica.log.Term >= term && a.replica.log.Vote == a.id, "it could vote again in a term that has a leader")
			}
		}
		s.expect(s.await(time.Second, func() bool { return greeted }), "it meets nobody")
	})
}
