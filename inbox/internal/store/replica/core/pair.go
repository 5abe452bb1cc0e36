package core

import (
	"encoding/binary"
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// Raft would let any two replicas decide. Here it is given a vote only once both peers have voted, and an acknowledgement
// only once both have heard of the entry, which the second need not have synced. So two replicas know all that was decided.
//
// Two may do without a third that is out. Each first *offers* to, having missed the third or heard it step aside, and
// says so in every frame. They are a *pair* once both offers have stood at one time. Each then has every commit, so
// neither needs a lease: the third cannot come in, and pair with one that has gone back, until the other has dropped its offer.

// stallTicks is how long a leader waits for a third replica that runs, before it asks that one to step aside.
const stallTicks = second

// pairing is a replica's own.
type pairing struct {
	leftOut      *peer // while it offers
	offeredAt    time.Duration
	paired       bool
	savedPartner ID
	lastAsked    raftlog.Position // an answer to a later round of heartbeats is from before the leader went back
	stalledAt    int              // since when the leader has held an acknowledgement back
	backedAt     int              // when it last heard a peer that was not aside
}

// assent is what a peer has said, of which Raft may not have been told.
type assent struct {
	heard, heardInPair raftlog.Position
	ack, vote          *pb.Message
}

// partner returns the other replica of a pair, or 0.
func (r *Replica) partner() ID {
	if !r.paired {
		return 0
	}
	return r.other(r.leftOut).id
}

// savePair keeps the pair for the next process, which would have no floors.
func (r *Replica) savePair() {
	partner := r.partner()
	if !r.recovered() {
		partner = 0
	}
	if partner == r.savedPartner {
		return
	}
	if r.savedPartner = partner; r.halted == nil {
		if err := r.world.SavePartner(partner); err != nil {
			r.halt(fmt.Errorf("keeping the replica's partner: %w", err))
		}
	}
}

// leaveOut makes an offer, or with nil drops it.
func (r *Replica) leaveOut(third *peer) {
	if r.paired { // the third comes in only after this, and must then miss this replica before it can pair
		r.leaseEnd = r.uptime() + leastLease
	}
	if third == nil {
		r.stalledAt = r.now
	}
	r.peers[0].heardInPair, r.peers[1].heardInPair = raftlog.Position{}, raftlog.Position{} // the peer may have gone back since
	r.leftOut, r.offeredAt, r.paired = third, r.uptime(), false
	r.savePair()
}

func (r *Replica) canDoWithout(p *peer) bool {
	return p.stamp.Aside || r.silent(p) && r.clock > max(p.promised, p.lastSign+leastLease+leastLease/driftParts)
}

// reviewStance follows each tick, and each stamp.
func (r *Replica) reviewStance() {
	r.aside = r.stepsAside()
	switch a, b := r.peers[0], r.peers[1]; {
	case r.aside && (!r.out || r.leads()):
		r.Flush()
		if r.goOut(); r.leads() {
			r.join()
		}
	case r.aside:
	case r.out:
		r.comeIn()
	case r.leftOut != nil:
		if third := r.leftOut; third.stamp.Uptime > 0 && third.lastSign > r.offeredAt && !r.canDoWithout(third) {
			r.leaveOut(nil)
		}
	case r.canDoWithout(a) && !r.canDoWithout(b):
		r.leaveOut(a)
	case r.canDoWithout(b) && !r.canDoWithout(a):
		r.leaveOut(b)
	}
	if third := r.leftOut; third != nil && !r.paired {
		if s := r.other(third).stamp; ID(s.LeftOut) == third.id && s.Echo > r.offeredAt {
			r.paired = true
			r.savePair()
			r.standSoon()
		}
	}
	if now := r.stance(); now != r.told {
		r.told = now
		r.sendReports()
	}
}

// standSoon spares a group that has just become able to elect a leader the wait for that.
func (r *Replica) standSoon() {
	if r.leader() == 0 {
		r.waitToStand(1)
	}
}

// stepsAside reports whether the other two had better do without this replica. It does not leave one that is alone.
func (r *Replica) stepsAside() bool {
	a, b := r.peers[0], r.peers[1]
	answers := func(p *peer) bool { return r.answers(p) || p.isAbsent() }
	serves := func(p *peer) bool { return r.reaches(p, lately) && p.stamp.Counts }
	switch leaver := r.dueToMove(); {
	case r.node == nil || r.isHeld():
		return true
	case r.out && (!answers(a) || !answers(b)): // a leader may only have been held up
		return !r.leads() || r.clock-r.outAt > lately
	case r.leads() || r.paired:
		return false
	case leaver != 0:
		return leaver == r.id
	case r.isCutFrom(a) || r.isCutFrom(b):
		return true
	case !r.out && (!serves(a) || !serves(b)):
		return false
	}
	spares := func(p *peer) bool {
		return r.answers(p) && ID(p.report.Leader) == p.id && (p.report.Excuses || r.leaving || r.slowFor > 0)
	}
	return spares(a) || spares(b)
}

// isAlone reports whether each peer has for some time been silent or aside. Raft cannot tell, since one that is aside answers heartbeats.
func (r *Replica) isAlone() bool { return r.now-r.backedAt > silentTicks }

// isCutFrom reports whether this replica is the one to give way because its link to a peer that runs is broken.
func (r *Replica) isCutFrom(p *peer) bool {
	third := r.other(p)
	leader := ID(third.report.Leader)
	runs := third.sawThird > max(p.echo+3*lately/2, r.clock-2*lately)
	return runs && !r.answers(p) && r.reaches(third, lately) && (leader == p.id || leader == 0 && r.id > p.id)
}

// excuses reports whether a leader would rather not wait for a peer.
func (r *Replica) excuses(p *peer) bool {
	ack := r.other(p).ack
	waits, behind := ack != nil && ack.GetTerm() == r.log.Term, p.end.Index < r.commits[1]
	if !r.other(p).stamp.Counts { // one of the two must stay
		return false
	}
	return r.move != nil && r.move.seat == p.id || (waits && r.now-r.stalledAt >= stallTicks || behind && (waits || r.leftOut == p)) && r.leads()
}

// noteHeard takes the end of a peer's log, and lets Raft have what it allows.
func (r *Replica) noteHeard(p *peer, s stamp) {
	if !r.leads() {
		return
	}
	if end := s.End; s.Counts && !r.out && end.Term == r.log.Term && r.log.holdsTip(end) {
		if p.heard.Before(end.Position) {
			p.heard = end.Position
		}
		if ID(s.LeftOut) == r.other(p).id && p.heardInPair.Before(end.Position) {
			p.heardInPair = end.Position
		}
	}
	for _, p := range r.peers {
		if ack := p.ack; ack != nil && r.mayCommit(ack) {
			p.ack = nil
			r.step(ack)
		}
	}
}

// mayCommit reports whether an acknowledgement would commit nothing that a replica which counts has yet to hear of.
func (r *Replica) mayCommit(ack *pb.Message) bool {
	entry := raftlog.Position{Term: r.log.Term, Index: ack.GetIndex()}
	if ack.GetTerm() != r.log.Term || entry.Index <= r.log.Commit || !r.log.holds(entry) {
		return true
	}
	return !r.peers[0].heard.Before(entry) && !r.peers[1].heard.Before(entry) || r.paired && !r.other(r.leftOut).heardInPair.Before(entry)
}

// takeMessage gives a peer's message to Raft, now or once the third replica has agreed.
func (r *Replica) takeMessage(p *peer, m *pb.Message, s stamp) {
	switch kind := m.GetType(); {
	case kind == pb.MsgHeartbeatResp && (!s.Counts || r.out || r.lastAsked.Before(roundOf(m))):
		m.Context = nil // so it confirms no read
	case kind == pb.MsgAppResp && !m.GetReject() && r.leads() && !r.mayCommit(m):
		if r.peers[0].ack == nil && r.peers[1].ack == nil {
			r.stalledAt = r.now
		}
		if p.ack = m; r.excuses(r.other(p)) {
			r.sendReport(r.other(p))
		}
		return
	case (kind == pb.MsgVoteResp || kind == pb.MsgPreVoteResp) && !m.GetReject():
		third := r.other(p)
		inPair, agreed := r.partner() == p.id && ID(s.LeftOut) == third.id, third.vote.GetType() == kind && third.vote.GetTerm() == m.GetTerm()
		if p.vote = m; r.out || !inPair && !agreed {
			return
		}
		p.vote, third.vote = nil, nil
	}
	r.step(m)
}

// roundOf returns the term of a heartbeat or its answer, and Raft's count of reads in it.
func roundOf(m *pb.Message) raftlog.Position {
	var count [8]byte
	copy(count[:], m.Context)
	return raftlog.Position{Term: m.GetTerm(), Index: binary.LittleEndian.Uint64(count[:])}
}

// announce lets the leader go on while this replica syncs.
func (r *Replica) announce() {
	if leader := r.leader(); leader != 0 && leader != r.id && r.leftOut == nil {
		r.send(r.peer(leader), Control, frame{kind: kindHeard})
	}
}
