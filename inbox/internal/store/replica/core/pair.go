package core

import (
	"encoding/binary"
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// Raft would let any two replicas decide. Here it is given a vote only once both peers have voted, and an acknowledgement
// only once both have heard of the entry, which the second need not hold: see hearing.go.
// So two replicas know all that was decided.
//
// Two may do without a third that is out. Each first *offers* to, having missed the third or heard it step aside, and
// says so in every frame. They are a *pair* once both offers have stood at one time. Each then has every commit, so
// neither needs a lease: the third cannot come in, and pair with one that has gone back, until the other has dropped its offer.

// stallTicks is how long a leader waits for a third replica that runs, before it tells that one so. With the reports
// that follow, that one steps aside after about a second.
const stallTicks = 3 * second / 5

// pairing is a replica's own.
type pairing struct {
	leftOut      *peer // while it offers
	offeredAt    time.Duration
	paired       bool
	savedPartner ID
	heardOf      tip              // see hearing.go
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
	if !r.recovered() || r.isBehind() {
		partner = 0
	} else if partner != 0 && r.leftOut.leftAt == (tip{}) {
		r.leftOut.leftAt = r.log.tip()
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
	} else {
		third.hasLapsed = r.staysLate(third)
	}
	r.peers[0].heardInPair, r.peers[1].heardInPair = raftlog.Position{}, raftlog.Position{} // the peer may have gone back since
	r.leftOut, r.offeredAt, r.paired = third, r.uptime(), false
	r.savePair()
}

// canDoWithout goes by the promise more than by ticks, of which a slow replica misses many.
func (r *Replica) canDoWithout(p *peer) bool {
	missed := r.now-p.heardAt > freshTicks && r.clock > p.lastSign+leastPromise
	if p.shunnedAt != 0 {
		missed = missed || r.clock > p.shunnedAt+leastPromise || r.staysLate(p)
	}
	return p.stamp.Aside || missed && r.clock > p.promised
}

// reviewStance follows each tick, and each stamp.
func (r *Replica) reviewStance() {
	r.reviewShunning(r.peers[0])
	r.reviewShunning(r.peers[1])
	if !r.isAskedAside() {
		r.askedAt = 0
	} else if r.askedAt == 0 {
		r.askedAt = r.uptime()
	}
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
		if third := r.leftOut; third.stamp.Uptime > 0 && third.lastSign > r.offeredAt && !r.canDoWithout(third) && third.report.Phase != Waiting {
			r.leaveOut(nil)
		}
	case r.canDoWithout(a) && !r.canDoWithout(b) && r.mayOffer(a):
		r.leaveOut(a)
	case r.canDoWithout(b) && !r.canDoWithout(a) && r.mayOffer(b):
		r.leaveOut(b)
	}
	r.forgetPair(r.peers[0])
	r.forgetPair(r.peers[1])
	if third := r.leftOut; third != nil && !r.paired {
		if s := r.other(third).stamp; ID(s.LeftOut) == third.id && s.Echo > r.offeredAt {
			r.paired = true
			r.savePair()
			r.askRelease()
			r.standInPair(r.other(third))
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

// standNow spares a follower the wait and the first round of an election, despite any lease that it has given a leader.
func (r *Replica) standNow() {
	if r.node != nil {
		_ = r.node.Step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(r.id)}) // which cannot fail
	}
}

// standInPair spares a new pair all but one round of an election if one of the two is slow, since each round waits for that one.
func (r *Replica) standInPair(partner *peer) {
	if r.leader() == r.leftOut.id {
		_ = r.node.ForgetLeader() // which cannot fail
	}
	own, theirs := r.log.end(), partner.stamp.End.Position
	switch {
	case r.leader() != 0 || r.node == nil || r.moving() == partner.id: // see S3
	case partner.told.Rests && !r.resting() && !own.Before(theirs) && r.counts() && r.mayStand() && !r.stuck() && !r.leaving:
		r.Flush()
		r.join() // Raft ignores the order while it asks for votes
		r.standNow()
	case r.resting() && !partner.told.Rests && !theirs.Before(own):
		r.waitToStand(electionTicks)
	case (theirs.Before(own) || own == theirs && r.id < partner.id) && r.slowFor == 0 && r.state.damage == nil: // two need no turns
		r.quiet, r.patience = 0, 1
	default:
		r.waitToStand(1 + turnTicks)
	}
}

// stepsAside reports whether the other two had better do without this replica. It does not leave one that is alone.
func (r *Replica) stepsAside() bool {
	a, b := r.peers[0], r.peers[1]
	answers := func(p *peer) bool { return r.answers(p) || p.isAbsent() }
	serves := func(p *peer) bool { return r.reaches(p, lately) && p.stamp.Counts }
	switch leaver := r.dueToMove(); {
	case r.isHeir():
		return false
	case r.node == nil || r.isHeld() || r.hasResigned() && !r.paired:
		return true
	case r.out && (!answers(a) || !answers(b)): // a leader may only have been held up
		return !r.leads() || r.clock-r.outAt > lately
	case r.leads() || r.paired:
		return false
	case leaver != 0:
		return leaver == r.id
	case r.makesWayFor(a) || r.makesWayFor(b):
		return true
	case !r.out && (!serves(a) || !serves(b)):
		return false
	}
	// A peer that has just died still seems to serve, and this replica could not come in again without it.
	return r.askedAt != 0 && min(a.echo, b.echo) > r.askedAt
}

// isAskedAside reports whether this replica is leaving, by its own wish or its leader's. No change of leader undoes its own.
func (r *Replica) isAskedAside() bool {
	spares := func(p *peer) bool {
		return r.answers(p) && ID(p.report.Leader) == p.id && (p.report.Excuses || r.leaving)
	}
	return r.leaving && r.aside && r.askedAt != 0 || spares(r.peers[0]) || spares(r.peers[1])
}

// isAlone reports whether each peer has for some time been silent or aside. Raft cannot tell, since one that is aside answers heartbeats.
func (r *Replica) isAlone() bool { return r.now-r.backedAt > silentTicks }

func (r *Replica) isInTheWayOf(p *peer) bool { return r.isCutFrom(p) || r.isTooLateFor(p) }

// makesWayFor leaves time for the third to take the lead, if that finds nothing wrong with this replica.
func (r *Replica) makesWayFor(p *peer) bool {
	third := r.other(p)
	isVouchedFor := p.quickFor < second && r.reaches(third, lately) && !third.told.Lags && third.report.Willing
	return r.isInTheWayOf(p) && (r.aside || !isVouchedFor || r.wrongedFor > patienceTicks)
}

// isCutFrom reports whether this replica is the one to give way because its link to a peer that runs is broken.
func (r *Replica) isCutFrom(p *peer) bool {
	third := r.other(p)
	leader := ID(third.report.Leader)
	runs := third.sawThird > max(p.echo+3*lately/2, r.clock-2*lately)
	return runs && !r.answers(p) && r.reaches(third, lately) && (leader == p.id || leader == 0 && r.id > p.id)
}

// excuses reports whether a leader needs a peer to step aside for a move.
func (r *Replica) excuses(p *peer) bool {
	return r.move != nil && r.move.seat == p.id && !r.move.succeeds && r.other(p).stamp.Counts
}

// waitsLongFor reports whether a leader would rather do without a peer. One of the two must stay.
func (r *Replica) waitsLongFor(p *peer) bool {
	other := r.other(p)
	return r.leads() && other.stamp.Counts && other.ack != nil && other.ack.GetTerm() == r.log.Term && r.now-r.stalledAt >= max(stallTicks, int(2*p.trip()/Tick)+reportTicks)
}

// isTooLateFor reports whether this replica cannot even hear in time for a leader. After a stall of its own it has just heard,
// so the wait must outlast two reports while it runs.
func (r *Replica) isTooLateFor(leader *peer) bool {
	third := r.other(leader)
	if ID(leader.report.Leader) != leader.id || !r.reaches(leader, max(leastLease, leader.stamp.Lease)) || !r.answers(third) || !third.stamp.Counts && !r.aside {
		return false
	}
	stillWaits := leader.report.Waits && r.now-leader.patientAt > 2*reportTicks && leader.toldAt-leader.patientAt > 3*reportTicks/2
	return stillWaits || r.aside && r.slowFor > 0 && !r.reaches(leader, lately)
}

// noteHeard takes an entry that a peer has heard of, perhaps while it did without the third.
func (r *Replica) noteHeard(p *peer, entry tip, inPair bool) {
	if !r.leads() || r.out || entry.Term != r.log.Term || !r.log.holdsTip(entry) {
		return
	}
	if p.heard.Before(entry.Position) {
		p.heard = entry.Position
	}
	if inPair && p.heardInPair.Before(entry.Position) {
		p.heardInPair = entry.Position
	}
}

// releaseAcks lets Raft have those that may now commit.
func (r *Replica) releaseAcks() {
	for _, p := range r.peers {
		if ack := p.ack; ack != nil && r.leads() && r.mayCommit(ack) {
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
	case isLeaders(m) && r.paired && p == r.leftOut: // it is late, and would put off the pair's election
		return
	case kind == pb.MsgHeartbeatResp && (!s.isWhole() || r.out || r.lastAsked.Before(roundOf(m))):
		m.Context = nil // so it confirms no read
	case kind == pb.MsgAppResp && !m.GetReject() && r.leads() && !r.mayCommit(m):
		if r.peers[0].ack == nil && r.peers[1].ack == nil {
			r.stalledAt = r.now
		}
		p.ack = m
		r.tell(r.other(p))
		return
	case (kind == pb.MsgVoteResp || kind == pb.MsgPreVoteResp) && !m.GetReject():
		third := r.other(p)
		inPair, agreed := r.partner() == p.id && ID(s.LeftOut) == third.id && r.moving() != p.id, third.vote.GetType() == kind && third.vote.GetTerm() == m.GetTerm()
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

// noteActive keeps Raft from deposing a leader whose followers announce an entry, and answer only after a slow sync.
func (r *Replica) noteActive(p *peer, term uint64) {
	if r.leads() && term == r.log.Term && !r.progress(p).RecentActive {
		r.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(p.id), To: new(r.id), Term: &term})
	}
}

// announce lets the leader go on while this replica syncs.
func (r *Replica) announce() {
	if leader := r.leader(); leader != 0 && leader != r.id && r.leftOut == nil {
		r.send(r.peer(leader), Control, frame{kind: kindHeard})
	}
}
