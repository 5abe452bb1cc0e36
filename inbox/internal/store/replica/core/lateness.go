package core

import "time"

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
	// quickAgain is the round trip of a link that is surely sound. It ends L2, and is less than begins that, so nothing swings.
	quickAgain = 3 * lately / 4
)

// lateness is a replica's own, in ticks.
type lateness struct {
	heldUpFor     int    // without a leader, or without the commit of an entry
	lastCommit    uint64 // at the last tick
	oddFor        int    // found late by both peers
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
	countWhile(r.isInTheWayOf(a) || r.isInTheWayOf(b), &r.wrongedFor)
	r.lastCommit = r.log.Commit
	for _, p := range r.peers {
		countWhile(r.reaches(p, quickAgain), &p.quickFor)
	}
	holdsUp := (r.leads() || r.leader() == 0) && !r.out && !r.paired && r.heldUpFor > electionTicks
	hasHeir := !a.told.Rests || !b.told.Rests // or else each would give way in turn to one large entry
	if holdsUp && hasHeir && r.oddFor > freshTicks {
		r.giveUp()
		r.resignedUntil = r.now + resignTicks
	}
}

// isFoundLateBy reports whether a peer that could do without this replica has just said that it is late.
func (r *Replica) isFoundLateBy(p *peer) bool {
	return r.couldLead(p) && p.report.ThirdsSilence < lately && (p.told.Lags || !r.reaches(p, lately))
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

// reviewShunning is L2.
func (r *Replica) reviewShunning(p *peer) {
	third := r.other(p)
	canDoWithout := !r.out && r.reaches(third, lately) && third.stamp.Counts
	holdsUp := p == r.leftOut || r.leader() == p.id || r.heldUpFor >= stallTicks
	if p.shunnedAt == 0 && canDoWithout && holdsUp && !r.reaches(p, lately) && r.now-p.heardAt <= freshTicks {
		p.shunnedAt = r.uptime()
	} else if p.shunnedAt != 0 && (!canDoWithout || r.reaches(p, quickAgain)) {
		p.shunnedAt = 0
		r.sendReport(p)
	}
}

// missedSince returns the time since which a peer has been silent or shunned, and whether that is more than a moment.
func (r *Replica) missedSince(p *peer) (_ time.Duration, missed bool) {
	if p.shunnedAt != 0 {
		return min(p.lastSign, p.shunnedAt), true
	}
	return p.lastSign, r.now-p.heardAt > freshTicks
}
