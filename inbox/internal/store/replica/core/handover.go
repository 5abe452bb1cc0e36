package core

import (
	"cmp"
	"math/bits"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// homeID leads whenever all is well. That needs no agreement among groups, and so cannot swing.
	homeID = 1
	// A leader hands over to it once all three have been well for steadyTicks. That time doubles with each
	// hand-over, up to mostDoublings, until none has been needed for forgiveTicks.
	steadyTicks   = 5 * second
	mostDoublings = 6
	forgiveTicks  = 600 * second
	// freshTicks is how lately an heir must have been heard.
	freshTicks = 2 * reportTicks
	// A disk with ampleRoom is as good as any. Below that, one is better if it has slackRoom and an eighth more.
	ampleRoom, slackRoom = 8 << 30, 32 << 20
)

// balancer decides when a leader hands over.
type balancer struct {
	leaving           bool
	reserve           int64
	steadyFor         int
	doublings, wentAt int
	heirIn            uint64 // the last term that it has been asked to take over in
	// commits are the commit index at the last two whole seconds, the earlier first.
	commits [2]uint64
}

// handOver is under way. The leader takes no more entries, and ends those that it has, so that none is left in doubt.
type handOver struct {
	heir    *peer
	asked   bool
	urgent  bool // the last entry cannot commit under this leader
	beganAt int
}

// Leave makes the replica hand over if it leads, and stand no more. Once another leads, it steps aside.
func (r *Replica) Leave() {
	r.leaving = true
	r.sendReports()
	r.chooseHeir()
}

// Left reports whether the replica can stop without causing a wait, or no peer could take over anyway.
func (r *Replica) Left() bool {
	a, b := r.peers[0], r.peers[1]
	spared := r.out && a.stamp.Paired && b.stamp.Paired || r.leftOut != nil
	return r.node == nil || r.view.Leader != 0 && r.view.Leader != r.id && spared || !slices.ContainsFunc(r.peers[:], r.couldLead)
}

func (r *Replica) couldLead(p *peer) bool {
	return p.greeted && p.report.Willing && r.now-p.heardAt <= freshTicks
}

func (r *Replica) keepsUp(p *peer) bool {
	return r.couldLead(p) && p.report.HearsBoth && p.report.Applied >= r.commits[0]
}

func (r *Replica) tickHandOver() {
	if r.now%second == 0 {
		r.commits = [2]uint64{r.commits[1], r.log.Commit}
	}
	if r.steadyFor++; r.view.State == nil || !r.keepsUp(r.peers[0]) || !r.keepsUp(r.peers[1]) {
		r.steadyFor = 0
	}
	if r.now-r.wentAt > forgiveTicks {
		r.doublings = 0
	}
	if h := r.handOver; h != nil && r.now-h.beganAt > leaseTicks && r.node.BasicStatus().LeadTransferee == 0 {
		r.handOver = nil
	} else {
		r.chooseHeir()
	}
}

func (r *Replica) chooseHeir() {
	if seat, _ := r.log.expected(); r.view.State == nil || r.handOver != nil || seat != 0 { // S3 needs the term of the move
		return
	}
	heir := r.bridge()
	urgent := heir != nil
	if urgent {
		r.giveUp()
	} else if r.leaving {
		heir = r.anyHeir()
	} else if a, b := r.peers[0], r.peers[1]; r.steadyFor >= second && r.cramped(r.free, a.report.Free, b.report.Free) {
		heir, r.steadyFor = cmp.Or(r.firstPeer(r.isFit), r.firstPeer(r.keepsUp)), 0
	} else if r.shouldGiveUp() {
		if heir = r.firstPeer(r.isFit); heir != nil {
			r.giveUp()
		}
	} else if r.id != homeID && r.steadyFor >= steadyTicks<<r.doublings && r.isFit(r.peer(homeID)) {
		heir, r.steadyFor, r.doublings, r.wentAt = r.peer(homeID), 0, min(r.doublings+1, mostDoublings), r.now
	}
	if heir != nil {
		r.handOver = &handOver{heir: heir, urgent: urgent, beganAt: r.now}
	}
}

// anyHeir prefers one that would not at once hand over again.
func (r *Replica) anyHeir() *peer {
	isQuicker := func(p *peer) bool { return r.isFit(p) && bits.OnesCount64(p.late) <= bits.OnesCount64(r.other(p).late) }
	return cmp.Or(r.firstPeer(isQuicker), r.firstPeer(r.isFit), r.firstPeer(r.keepsUp), r.firstPeer(r.couldLead))
}

// cramped reports whether a disk with so much free would refuse what the other two could take.
func (r *Replica) cramped(free, other, third int64) bool {
	room := max(0, free-r.reserve)
	return room < ampleRoom && min(other, third)-r.reserve > room+room/8+slackRoom
}

// isFit reports whether a peer would keep the lead. It asks for a little more room than that takes, so that the lead does not swing.
func (r *Replica) isFit(p *peer) bool {
	return r.keepsUp(p) && !p.told.Rests && !r.cramped(p.report.Free-slackRoom/2, r.free, r.other(p).report.Free)
}

// firstPeer returns the one with the lowest ID that fits, or nil.
func (r *Replica) firstPeer(fits func(*peer) bool) *peer {
	for id := ID(1); id <= 3; id++ {
		if id != r.id && fits(r.peer(id)) {
			return r.peer(id)
		}
	}
	return nil
}

// askHeir reports whether it has asked Raft to hand over, which it does once.
func (r *Replica) askHeir() bool {
	h := r.handOver
	if h.asked || !h.urgent && r.commit != nil && r.commit.number != 0 {
		return false
	}
	if h.asked = true; h.urgent { // Raft has not been given the heir's acknowledgement
		r.sendRaft([]*pb.Message{{Type: pb.MsgTimeoutNow.Enum(), To: new(h.heir.id), Term: new(r.log.Term)}})
	} else {
		r.node.TransferLeader(h.heir.id)
	}
	return true
}
