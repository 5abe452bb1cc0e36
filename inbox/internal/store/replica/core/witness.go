package core

import "time"

// A third replica that is out may still answer, as when it is slow or is being filled. It is then a *witness*, and the
// death of one of the other two does not stop the group.
//
// A replica that counts has every commit, unless it has gone back. It would find that out from its lease, or from the
// clock of a witness with which it has kept one link. So if the dead one has since shown it nothing that it lacks, it
// *vouches* for that one's answer, and the witness comes in. This takes it that nobody returns to a snapshot which is
// younger than a lease. Against that, only the commits of which the two have heard are checked.
//
// The dead one must then be out if it returns. So a pair keeps its leases until it is *firm*: one that misses the third
// says so, and needs no lease once its partner has heard that, and so has ceased to vouch for it.

// firmness is a replica's own.
type firmness struct {
	misses, firm bool
	missedAt     time.Duration
	turned       bool // its offer is to one that was a witness
}

// testimony is about one peer.
type testimony struct {
	// confirms says that it has shown nothing that this replica lacks, in an answer to a time after watchedFrom.
	confirms    bool
	watchedFrom time.Duration // since when this replica has had a lease, and one link with the other peer
}

// watchAnew forgets what a peer has confirmed, since this replica could have gone back unseen.
func (r *Replica) watchAnew(p *peer) { p.testimony = testimony{watchedFrom: r.clock} }

// setFirm also gives a replica that ceases to be firm a lease. Its peers hear of that later, and must then miss it for as long.
func (r *Replica) setFirm(firm bool) {
	if firm == r.firm {
		return
	}
	r.firm, r.leaseEnd = firm, r.uptime()+leastLease
	r.watchAnew(r.peers[0])
	r.watchAnew(r.peers[1])
	r.savePair()
}

// reviewFirmness follows any change of the offer.
func (r *Replica) reviewFirmness() {
	third := r.leftOut
	if misses := third != nil && (!r.answers(third) || third.stamp.Leaves); misses != r.misses {
		r.misses, r.missedAt = misses, r.uptime()
	}
	if !r.misses {
		r.setFirm(false)
	} else if s := r.other(third).stamp; r.paired && ID(s.LeftOut) == third.id && s.Echo > r.missedAt {
		r.setFirm(true)
	}
}

// readTestimony takes a peer's latest stamp.
func (r *Replica) readTestimony(p *peer, s stamp) {
	if s.Misses {
		p.confirms = false
	} else if s.Counts && ID(s.LeftOut) != r.id && s.Echo > p.watchedFrom && r.other(p).stamp.Echo != 0 && r.counts() && !r.firm {
		end := r.log.tip()
		p.confirms = p.confirms || s.Term <= r.log.Term && !end.Before(s.End.Position) && !end.rivals(s.End)
	}
}

// mayVouchFor reports whether this replica has all that a peer could know to be committed.
func (r *Replica) mayVouchFor(p *peer) bool {
	return p != nil && p.confirms && r.counts() && p.report.Commit <= r.log.last()
}

// mayTurnFrom reports whether this replica should do without a peer that has gone, in favour of one that is aside.
func (r *Replica) mayTurnFrom(gone *peer) bool {
	witness := r.other(gone)
	return r.leftOut != gone && r.silent(gone) && r.hasKeptPromise(gone) && r.mayVouchFor(gone) && r.answers(witness) && witness.stamp.Aside
}

func (r *Replica) turnFrom(gone *peer) {
	r.leaveOut(gone)
	r.turned = true
}

// isVouchedFor reports whether the other peer's answer will do for that of one which has gone.
// It does not count its own ticks of silence, since a slow replica misses many.
func (r *Replica) isVouchedFor(gone *peer) bool {
	survivor := r.other(gone)
	s, committed := survivor.stamp, max(r.log.Commit, gone.report.Commit)
	return s.Vouches && ID(s.LeftOut) == gone.id && r.answers(survivor) && r.hasKeptPromise(gone) && s.End.Index >= committed
}
