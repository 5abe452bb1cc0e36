package core

import (
	"slices"
	"time"
)

// A replica comes in on both peers' answers, since one of them may have gone back. But a leaver that was in as it retired
// knows all that was decided, and that nothing more can be while its lease runs. It tells the newcomer that in its *will*.
// The newcomer's first process may then come in on that, and the answer of one stayer which has stayed in and lacks nothing.
//
// That process is an *heir* for one lease, or until it comes in or steps aside. The stayers could then have done without it.

// will goes with a stamp, which has the leaver's term, the last entry that it knows of, and what is left of its lease.
type will struct {
	Roster   Roster
	Promised time.Duration // for how much longer the leaver would have done without neither stayer
}

// estate is a leaver's, or a newcomer's.
type estate struct {
	left      stamp // with the end of its lease as the Lease, by this replica's clock
	promised  time.Duration
	bornAt    time.Duration // when a newcomer's first process started, or 0
	heirUntil time.Duration
}

// bequeath comes before a replica retires. A pair needs no lease, since its third can come in only on the newcomer's answer.
func (r *Replica) bequeath(next Roster) {
	isWarnedBy := func(p *peer) bool { return p.stamp.Moving&^wordless == uint8(r.id)|warned }
	if r.out || r.log.Retired || !slices.ContainsFunc(r.peers[:], isWarnedBy) || next != r.log.Roster.Moved(r.id, next[r.id-1].Machine) {
		return
	}
	r.left, r.promised = stamp{Lease: r.leaseEnd, Term: r.log.Term}, max(r.peers[0].promised, r.peers[1].promised)
	if r.paired {
		r.left.Lease, r.left.LeftOut = r.uptime()+mostLease, uint8(r.leftOut.id)
	}
	for _, known := range r.known() {
		if !known.Before(r.left.End.Position) {
			r.left.End = known
		}
	}
}

// sendWill follows each tick of a retired replica, and each claim, whose time it echoes. Without an echo it only asks for a claim.
func (r *Replica) sendWill(echo time.Duration) {
	s := r.left
	if s.Echo, s.Lease = echo, s.Lease-r.uptime(); s.Lease > 0 && r.log.Retired && r.halted == nil {
		r.world.Send(r.log.Roster[r.id-1].Machine, Control, frame{kind: kindWill, will: will{r.log.Roster, r.promised - r.clock}, stamp: s}.encode())
	}
}

// beHeir is part of a newcomer's first start.
func (r *Replica) beHeir() {
	r.bornAt = r.uptime()
	r.heirUntil = r.bornAt + leastLease
}

func (r *Replica) isHeir() bool { return r.clock < r.heirUntil }

func (r *Replica) inherits() bool { return r.isHeir() && r.clock < r.left.Lease }

// readWill lets an heir link with either stayer, since both have been warned.
func (r *Replica) readWill(leaver Machine, w will, s stamp) {
	if r.uptime(); w.Roster != r.log.Roster || !r.isHeir() || r.inherits() {
		return
	} else if s.Echo < r.bornAt || s.Echo > r.clock {
		r.world.Send(leaver, Control, frame{kind: kindClaim, will: w, stamp: stamp{Uptime: r.clock}}.encode())
		return
	}
	r.left, r.log.Introduced = s, true
	r.left.Lease += s.Echo
	r.promised = r.clock + min(w.Promised, mostLease)
	r.tickLink(r.peers[0])
	r.tickLink(r.peers[1])
	if r.joinIfMet() {
		r.sendReports()
	}
}

// inheritsBeside reports whether the will stands in for the other stayer's answer.
func (r *Replica) inheritsBeside(p *peer) bool {
	return r.inherits() && r.isAdmittedBy(p) && p.stamp.isWhole() && (p.stamp.Moving == stayed || p.stamp.Moving == stayedAlone)
}

// inheritPromises keeps the leaver's. None runs for a stayer that both others know to be out, so that one need not be missed anew.
func (r *Replica) inheritPromises() {
	for _, p := range r.peers {
		if ID(r.left.LeftOut) == p.id && r.other(p).stamp.Moving == stayedAlone && p.promised == 0 {
			p.lastSign, p.heardAt = p.lastSign-2*leastLease, r.now-silentTicks-1
		} else {
			p.promised = max(p.promised, r.promised)
		}
	}
}

// stayFor returns what a stayer may tell the heir of its next roster.
func (r *Replica) stayFor(next Roster) uint8 {
	switch {
	case r.out || !r.foresees(next) || r.leftOut != nil && r.expects(r.leftOut):
		return 0
	case r.paired:
		return stayedAlone
	}
	return stayed
}
