package core

import (
	"slices"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// Raft knows only three IDs, the seats. A roster says which machine has each, and a move gives one to another machine:
// see move.go for M1 and M2. lab/movemodel shows what fails without each rule, and journal/moving-seats.md has the reasons.
//
//	M3. Only equal rosters link. A replica takes any later roster of its store, from its log, a peer or gossip, and syncs it.
//	M4. It then drops both links, ceases to lead and forgets its greetings. It goes out, unless its partner has stayed too, or by S4.
//	    The newcomer starts as an empty disk does, and has no link until the two stayers have had one under that roster.
//	M5. A replica that has lost its seat retires for good. It only tells others of its roster, until it may be erased.

// These are kept with the log.
type (
	// Machine is a machine's number.
	Machine = raftlog.Machine
	// Roster says which machine has each seat. A seat's number is the ID of its replica.
	Roster = raftlog.Roster
)

// Notice is a replica's word of its roster, which any machine may keep and pass on. Its size is fixed, for encoding/binary.
type Notice struct {
	Roster Roster
	// Settled says that all three of its replicas have been current, so no earlier replica's data is needed.
	Settled bool
	// Origin and Founders say which store it is about.
	Origin   uint64
	Founders [3]uint64
	Leaps    [4]leap // the latest, which show a retired replica whether it has commits that were given up
}

// seating is what a replica knows of its roster, apart from what its log keeps.
type seating struct {
	self              Machine
	settled, erasable bool
	resumes           bool // it has led a move, and stands again as soon as it has a link
}

// RosterOf returns the roster with which a replica starts, and whether that replica has lost its seat.
// A log that has none, or no entry, takes the one that its machine knows.
func RosterOf(saved raftlog.Record, known Roster) (_ Roster, retired bool) {
	if empty := saved.Cut.Index == 0 && len(saved.Entries) == 0; empty || !saved.Roster.IsValid() {
		return known, false
	}
	return saved.Roster, saved.Retired
}

// seatingOf is part of a start.
func seatingOf(c Config) raftlog.Seating {
	roster, retired := RosterOf(c.Saved, c.Roster)
	return raftlog.Seating{Roster: roster, Retired: retired || roster.SeatOf(c.Self) == 0, Introduced: c.Saved.Introduced && roster == c.Saved.Roster}
}

func (r *Replica) machineOf(p *peer) Machine { return r.log.Roster[p.id-1].Machine }

// Notice returns what this replica can tell other machines. It has none until it holds something that was committed.
func (r *Replica) Notice() (_ Notice, ok bool) {
	n := Notice{Roster: r.log.Roster, Settled: r.settled, Origin: r.log.Origin, Founders: r.log.Founders}
	leaps := r.log.history().leaps
	copy(n.Leaps[:], leaps[max(0, len(leaps)-len(n.Leaps)):])
	return n, r.holding().bound && r.halted == nil && !r.log.Retired
}

// Hear takes a notice from any machine, and ignores one that is old or about another store.
func (r *Replica) Hear(n Notice) {
	defer r.haltOnPanic()
	store := holding{origin: n.Origin, founders: n.Founders, bound: true}
	if r.learnRoster(n.Roster, store); n.Roster != r.log.Roster || r.holding().excludes(store) || r.halted != nil {
		return
	} else if !r.log.Retired {
		r.settled = r.settled || n.Settled
	} else if r.log.history().straysFrom(slices.DeleteFunc(n.Leaps[:], func(l leap) bool { return l.Term == 0 })) {
		r.halt(ErrStray)
	} else if n.Settled || n.Roster.SeatOf(r.self) != 0 { // a machine is given a seat only by two that have everything
		r.erasable = true
	}
}

// learnRoster is M3. An empty replica believes any other. One that is bound believes an empty one only about the move
// in its own log, and only if that one had the roster from this store, as its origin shows.
func (r *Replica) learnRoster(told Roster, store holding) {
	own := r.holding()
	if told.Version() <= r.log.Roster.Version() || !told.IsValid() || own.excludes(store) || r.stopping {
		return
	}
	if proposed, _ := r.log.unfinishedMove(); own.bound && !store.bound && (told != proposed || store.origin != own.origin) {
		return
	} else if !own.bound && told.SeatOf(r.self) == 0 {
		r.Flush()
		r.log.Origin = store.origin
	}
	r.takeRoster(told)
}

// sharesRoster reads what a frame shows of its sender's roster, and reports whether the rest of it may be used.
// That is also so for a peer of another store, which is then refused as such.
func (r *Replica) sharesRoster(sender Machine, f frame) bool {
	g := f.greeting
	if f.hasGreeting() {
		r.learnRoster(g.Roster, g.holding(nil))
	}
	seat := r.log.Roster.SeatOf(sender)
	isPeer := seat != 0 && seat != r.id && !r.log.Retired
	switch {
	case r.halted != nil:
		return false
	case f.hasGreeting() && g.Roster.Version() < r.log.Roster.Version(), f.kind == kindReport && !isPeer:
		r.tellRoster(sender)
	}
	if !f.hasGreeting() || !isPeer || f.kind == kindRoster {
		return isPeer && f.kind != kindRoster
	} else if g.Roster != r.log.Roster {
		return r.holding().excludes(g.holding(nil))
	}
	p := r.peer(seat)
	if r.log.Introduced = r.log.Introduced || g.Introduced; !r.isIntroduced() && (r.isNewcomer(r.id) || r.isNewcomer(seat)) {
		p.heardAt = r.now
		return false
	}
	return true
}

func (r *Replica) tellRoster(to Machine) {
	if r.halted == nil {
		r.world.Send(to, Control, frame{kind: kindRoster, greeting: r.greeting()}.encode())
	}
}

func (r *Replica) isNewcomer(seat ID) bool {
	since := r.log.Roster[seat-1].Since
	return since > 0 && since == r.log.Roster.Version()
}

// isIntroduced is the end of M4. Once both stayers have had a roster at one time, neither can recover under an earlier one.
func (r *Replica) isIntroduced() bool {
	return r.log.Introduced || slices.ContainsFunc(r.peers[:], func(p *peer) bool { return p.isAbsent() && !r.isNewcomer(p.id) })
}

// takeRoster is M4 and M5. Nothing that has begun under the earlier roster may go on after it.
func (r *Replica) takeRoster(next Roster) {
	r.Flush()
	if r.checkLease(); r.halted != nil {
		return
	}
	stays := func(seat ID) bool { return next[seat-1] == r.log.Roster[seat-1] }
	retires, waits, asked := r.log.Retired || !stays(r.id), r.node == nil, r.takeRequestFor(next)
	foreseen := r.foresees(next)
	r.estate, r.stay = estate{}, r.stayFor(next)
	switch partner := r.partner(); {
	case retires:
		r.bequeath(next)
		r.goOut()
	case partner != 0 && stays(partner):
	case !foreseen:
		r.goOut()
	case r.leftOut != nil && stays(r.leftOut.id):
		r.leaveOut(nil)
	}
	if r.resumes, r.settled = r.leads() && r.paired, false; r.leads() && foreseen && !r.paired {
		r.eagerUntil = r.now + silentTicks
	}
	for _, p := range r.peers {
		if r.dropLink(p); !stays(p.id) {
			promised := p.promised
			*p = r.newPeer(p.id, p.passes)
			p.heardAt, p.report.Commit, p.promised = r.now-silentTicks-1, 0, promised
		}
		p.givenUp, p.foreign, p.report.Phase = false, false, Unreachable
	}
	r.log.Seating = raftlog.Seating{Roster: next, Retired: retires}
	if r.save(r.file.Append, nil); r.halted != nil {
		asked(ErrDeposed)
		return
	}
	defer asked(nil)
	if r.stopping {
		return
	} else if retires || waits {
		r.wait()
	} else if r.join(); r.paired || foreseen {
		r.waitToStand(electionTicks)
	}
	r.reopenBoth()
}

// noteSettled follows each tick.
func (r *Replica) noteSettled() {
	lags := func(p *peer) bool { return !p.stamp.Counts || p.report.Phase != Current || r.silent(p) }
	r.settled = r.settled || r.view.Leader != 0 && r.phase() == Current && !slices.ContainsFunc(r.peers[:], lags)
}
