package core

import pb "go.etcd.io/raft/v3/raftpb"

// A late link shows no cause: either end may have a slow line. But a replica that is out comes in only on both peers' answers,
// so a sound one that made way for a slow one would be lost to the group. These rules therefore leave out only a replica
// that both peers find late. journal/slow-uplinks.md has the reasons.
//
//	L1. A leader whose link to one peer is late hands over to the other, if that reaches both. All three stay in.
//	L2. A replica renews no lease for a late peer that holds the group up, however many frames still come from it.
//	L3. A replica that both peers find late steps aside if its entry is stuck or nobody leads, since an election needs its vote.

const (
	// patienceTicks is how long a follower waits for L1 before it steps aside after all.
	patienceTicks = 4 * second
	// A replica stays aside by L3 until another leads, but for resignTicks at most.
	resignTicks = 3 * second
	// steadilyTicks is how long a peer must be quick once L2 has left it out. One moment of that lasts for quickAgain.
	steadilyTicks = 3 * second / 2
	// quickAgain is the round trip of a link that is surely sound. It ends L2, unless writes still wait.
	quickAgain = 3 * lately / 4
	// delayedTicks outlasts the reports from before a delay that all three share.
	delayedTicks = int(quickAgain/Tick) + 1
)

// lateness is a replica's own, in ticks.
type lateness struct {
	heldUpFor     int    // without a leader, or without the commit of an entry
	unwrittenFor  int    // likewise, but an entry without data ends that only if no other follows
	idleFor       int    // with a leader, and no entry to commit
	lastCommit    uint64 // at the last tick
	oddFor        int    // found late by both peers
	delayedFor    int    // with late links to both, whose own link is quick
	wrongedFor    int    // with a late or broken link to its leader
	resignedUntil int
}

func countWhile(holds bool, ticks *int) {
	if *ticks++; !holds {
		*ticks = 0
	}
}

func (r *Replica) tickLateness() {
	a, b := r.peers[0], r.peers[1]
	countWhile(r.leader() == 0 || r.log.Commit < r.log.last() && r.log.Commit == r.lastCommit, &r.heldUpFor)
	countWhile(r.isFoundLateBy(a) && r.isFoundLateBy(b), &r.oddFor)
	countWhile(r.isDelayedTo(a) && r.isDelayedTo(b), &r.delayedFor)
	countWhile(r.isInTheWayOf(a) || r.isInTheWayOf(b), &r.wrongedFor)
	leader := r.leader()
	countWhile(leader != 0 && r.log.Commit == r.log.last() && (leader == r.id || r.peer(leader).end.Index <= r.log.Commit), &r.idleFor)
	hasWritten := r.log.Commit != r.lastCommit && r.log.tipAt(r.log.Commit).Digest != emptyDigest
	countWhile(!hasWritten && r.idleFor < reportTicks && (r.unwrittenFor > 0 || r.idleFor == 0), &r.unwrittenFor)
	r.lastCommit = r.log.Commit
	for _, p := range r.peers {
		p.tickHabits(r.now)
		countWhile(r.keepsPace(p, quickAgain), &p.quickFor)
		if r.now-p.heardAt <= reportTicks {
			p.lateFor++
		}
	}
	holdsUp := (r.leads() || r.leader() == 0) && !r.out && !r.paired && r.heldUpFor > electionTicks
	hasHeir := !a.told.Rests || !b.told.Rests // or else each would give way in turn to one large entry
	if holdsUp && hasHeir && r.oddFor > reportTicks {
		r.giveUp()
		r.resignedUntil = r.now + resignTicks
	}
}

// isFoundLateBy reports whether a peer that could do without this replica has just said that it is late.
func (r *Replica) isFoundLateBy(p *peer) bool {
	return r.couldLead(p) && p.report.ThirdsSilence < lately && (p.told.Lags || !r.reaches(p, lately) || r.leads() && !r.reaches(p, lately/2))
}

func (r *Replica) isDelayedTo(p *peer) bool {
	return p.greeted && r.now-p.heardAt <= freshTicks && !r.reaches(p, lately) && p.report.ThirdsSilence < quickAgain
}

// hasResigned is L3.
func (r *Replica) hasResigned() bool {
	return r.now < r.resignedUntil && (r.leads() || r.leader() == 0)
}

// bridge is L1. It returns the heir, or nil.
func (r *Replica) bridge() *peer {
	return r.firstPeer(func(p *peer) bool {
		late := r.other(p)
		return r.waitsLongFor(late) && !r.reaches(late, lately) && r.isBridge(p)
	})
}

// isBridge reports whether a peer could lead, and has quick links to both others.
func (r *Replica) isBridge(p *peer) bool {
	return r.couldLead(p) && r.reaches(p, lately/2) && !p.told.Lags && p.report.ThirdsSilence < lately/2
}

// reviewShunning is L2. It begins early in a wait, since the last lease takes two seconds more.
func (r *Replica) reviewShunning(p *peer) {
	third := r.other(p)
	canDoWithout := !r.out && r.reaches(third, lately) && third.stamp.Counts
	holdsUp := p == r.leftOut || r.leader() == p.id || r.heldUpFor >= stallTicks
	stalls := r.unwrittenFor >= freshTicks+int(p.allowance()/Tick) && p != r.leftOut && (!r.keepsPace(p, lately/4) || r.staysLate(p))
	isLate := holdsUp && !r.keepsPace(p, lately) && r.now-p.heardAt <= freshTicks || stalls && r.isSuspect(p) && r.now-p.heardAt <= reportTicks
	hasMended := !stalls && r.keepsPace(p, quickAgain) && (!p.hasLapsed || p.quickFor > steadilyTicks)
	if p.shunnedAt == 0 && canDoWithout && isLate {
		p.shunnedAt, p.lateFor, p.hasLapsed = r.uptime(), 0, false
	} else if p.shunnedAt != 0 && (!canDoWithout || hasMended) {
		p.shunnedAt = 0
		r.sendReport(p)
	}
}

// staysLate tells a peer that is shunned and still heard from one that has only sent what a stall had held up.
func (r *Replica) staysLate(p *peer) bool {
	return p.shunnedAt != 0 && p.lateFor > freshTicks
}

// isSuspect reports whether a wait seems to be for a peer: only its answer is missing, or its line is the slower.
func (r *Replica) isSuspect(p *peer) bool {
	switch third := r.other(p); {
	case r.leads() && third.ack != nil, r.leader() == 0 && third.vote.GetType() == pb.MsgVoteResp && third.vote.GetTerm() == r.log.Term:
		return true
	case r.leader() == p.id: // which is heard more often
		return !r.reaches(p, lately/2)
	default:
		return !r.reaches(p, quickAgain) && r.reaches(third, quickAgain)
	}
}
