package core

import (
	"time"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// A machine can go back with its memory at any moment, and then knows nothing of that. So nothing may rest on one
// replica's word. Either all three take part in each election and commit, or two have become a pair: see pair.go.
//
// This file is how the third knows that it may have been left out. With each echo of its clock, a peer promises not to
// do without it for some time from then. A replica whose lease has run out is *out*. It then counts for nothing until
// both peers have answered anew, and their ends are its floors. It also takes their terms, as at a start.

const (
	// A promise is for leastLease, which is about what a death costs. It is longer between machines whose round trips
	// have lately been long, since a lease that runs out just as the third dies stops the group.
	leastLease, mostLease = 2 * time.Second, 6 * time.Second
	// A long round trip is remembered for once or twice this time.
	delayTicks   = 10 * second
	driftParts   = 32
	leastPromise = leastLease + leastLease/driftParts
	// lately is how old an echo from a peer that runs is at most, with room to spare.
	lately = time.Second
)

// stamp ends a frame's fixed part.
type stamp struct {
	Uptime, Echo time.Duration // the sender's, and the last that it has had from the recipient on this link, or 0
	Lease        time.Duration // what it promises from the echo on, unless it leaves the recipient out
	End          tip           // of the sender's log, of which the last entries may be unsynced
	Term         uint64
	Decided      Decision
	Behind       bool // the log lacks an entry that the sender has heard of
	stance
}

// isWhole reports whether the sender's log has all that it knows to be decided.
func (s stamp) isWhole() bool { return s.Counts && !s.Behind }

// stance is what peers answer at once if it changes.
type stance struct {
	LeftOut uint8    // the replica that the sender does without, or 0
	Paired  bool     // and the other does too
	Counts  bool     // the sender is in, and has reached its floors
	Old     Evidence // its disk is, and no peer has made up for that
	Aside   bool     // it is out, and stays so until it says otherwise
	Asked   bool     // it steps aside once both peers have answered this
	Moving  uint8    // the seat of its log's unfinished move, or 0. See also warned.
}

// contact is what a replica knows of a peer's time. All but the stamp and its anchor outlast a link.
type contact struct {
	stamp     stamp            // the latest
	anchor    time.Duration    // the peer's uptime when it first gave the stamp's echo
	echo      time.Duration    // the latest, or else when this process started
	lastSign  time.Duration    // when any frame last came, or this process started
	promised  time.Duration    // until when this replica does not do without it
	delays    [2]time.Duration // the greatest age of an echo as the next came, in the last period and in this
	sawThird  time.Duration    // the third replica was running at this time, by the peer's word
	end       tip              // by its latest greeting or stamp
	backAt    time.Duration    // when its echoes last began again
	shunnedAt time.Duration    // since when it is promised nothing, or 0
	lateFor   int              // ticks in which it has been heard since then
	hasLapsed bool             // it has been left out since then
	quickFor  int              // ticks in which its round trips have been short
	givenUp   bool             // the operator has let this replica do without its answer
	habits
}

// lease is a replica's own.
type lease struct {
	clock      time.Duration
	out, aside bool
	outAt      time.Duration // only later echoes let it in
	askedAt    time.Duration // to step aside, or 0
	leaseEnd   time.Duration
	told       stance
}

// uptime never gives one time twice, so stamps show their order.
func (r *Replica) uptime() time.Duration {
	r.clock = max(r.clock+1, r.world.Uptime())
	return r.clock
}

func (r *Replica) counts() bool { return !r.out && r.recovered() }

func (r *Replica) stance() stance {
	s := stance{Paired: r.paired, Counts: r.counts(), Aside: r.aside, Asked: r.askedAt != 0, Old: r.unmended(), Moving: uint8(r.moving())}
	if seat, _ := r.log.expected(); seat != 0 && r.out {
		s.Moving = uint8(seat) | warned | wordless
	} else if seat != 0 {
		s.Moving = uint8(seat) | warned
	} else if s.Moving == 0 && !r.settled {
		s.Moving = r.stay
	}
	if r.leftOut != nil {
		s.LeftOut = uint8(r.leftOut.id)
	}
	return s
}

func (p *peer) lease() time.Duration {
	return min(max(leastLease, p.delays[0]+lately, p.delays[1]+lately), mostLease)
}

func (p *peer) promiseFrom(now time.Duration) { p.promised = max(p.promised, now+leastPromise) }

// answers reports whether a peer's last echo still gives a lease.
func (r *Replica) answers(p *peer) bool { return r.reaches(p, p.stamp.Lease) }

func (r *Replica) stampFor(p *peer) stamp {
	s := stamp{Uptime: r.uptime(), Echo: p.stamp.Uptime, Lease: p.lease(), End: r.log.tip(), Term: r.log.Term, Decided: r.decided, Behind: r.isBehind(), stance: r.stance()}
	if p.shunnedAt != 0 {
		s.Lease = 0
	} else {
		p.promised = max(p.promised, p.lastSign+s.Lease+s.Lease/driftParts)
	}
	if r.aside {
		r.outAt = s.Uptime
	}
	return s
}

// reaches reports whether frames have gone both ways within some time.
func (r *Replica) reaches(p *peer, within time.Duration) bool {
	return p.stamp.Echo != 0 && r.clock-p.stamp.Echo < within
}

func (r *Replica) goOut() {
	r.out, r.outAt, r.heardOf, r.stay = true, r.uptime(), tip{}, 0
	r.leaveOut(nil)
	for _, p := range r.peers {
		p.shunnedAt = 0
		p.heard = raftlog.Position{} // it may lose that in a restart
	}
}

func (r *Replica) checkLease() {
	if r.uptime() > r.leaseEnd && !r.out && !r.paired {
		r.Flush()
		r.goOut()
	}
}

func (r *Replica) tickLease() {
	for _, p := range r.peers {
		if r.now%delayTicks == 0 {
			p.delays = [2]time.Duration{p.delays[1]}
		}
	}
	r.checkLease()
	r.reviewStance()
}

// readStamp comes before the rest of a frame is used. It reports whether the stamp is the latest so far.
func (r *Replica) readStamp(p *peer, s stamp) bool {
	last := p.stamp
	if p.heardAt, p.lastSign = r.now, r.clock; s.Uptime <= last.Uptime {
		return false
	}
	// The peer's clock cannot have run for longer since the anchor than this one has since its echo, unless this one stood still.
	if last.Echo != 0 && s.Uptime-p.anchor > r.clock-last.Echo+lately && !r.paired {
		r.Flush()
		r.goOut()
	}
	if p.stamp, p.end = s, s.End; s.Echo > last.Echo {
		if age := r.clock - last.Echo; last.Echo == 0 || age >= p.lease() {
			p.backAt = r.clock
		} else if r.clock-p.backAt > lately && !r.staysLate(p) { // or else it has been away, and these are frames that waited
			p.delays[1] = max(p.delays[1], age)
		}
		if p.noteEcho(s.Echo, r.clock); s.Echo-last.Echo > lately/2 { // it has been deaf, and has only just heard this replica
			p.patientAt = r.now
		}
		p.anchor, p.echo = s.Uptime, s.Echo
	}
	if r.readDecision(p); !s.Aside {
		r.backedAt = r.now
	}
	if ID(s.LeftOut) == r.id {
		r.heirUntil = 0
	} else if s.Echo != 0 && (!s.Aside || !r.expects(p)) { // which may be a leaver's old disk
		r.leaseEnd = max(r.leaseEnd, s.Echo+s.Lease)
	}
	if r.reviewStance(); s.stance != last.stance || last.Echo == 0 || s.Uptime-last.Uptime > lately/2 {
		r.sendReport(p)
	}
	return true
}

// isAdmittedBy reports whether a peer has freshly said that it does not do without this replica.
func (r *Replica) isAdmittedBy(p *peer) bool {
	return r.answers(p) && p.stamp.Echo > r.outAt && ID(p.stamp.LeftOut) != r.id
}

// comeIn ends being out, if it can.
func (r *Replica) comeIn() {
	a, b := r.peers[0], r.peers[1]
	admitted := r.isAdmittedBy(a) && (r.isAdmittedBy(b) || b.isAbsent()) || r.isAdmittedBy(b) && a.isAbsent()
	if r.node == nil || !admitted && !r.inheritsBeside(a) && !r.inheritsBeside(b) {
		return
	} else if r.Flush(); !r.mayComeIn() {
		return
	}
	r.judgePeers()
	for _, p := range r.peers {
		if p.isAbsent() {
			p.committed = 0
		}
		if p.floor = (tip{}); r.isAdmittedBy(p) && r.fallsShort(r.log.tip(), p.end) {
			p.floor = p.end
		} else if !admitted && !r.isAdmittedBy(p) {
			p.floor = r.left.End
		}
		p.givenUp = false
	}
	if term := max(a.stamp.Term, b.stamp.Term, r.left.Term, r.decidedTerm()); term > r.log.Term { // the one that leads in it may yet go back
		r.log.Term, r.log.Vote = term, r.id
		if r.save(r.file.Append, nil); r.halted != nil {
			return
		}
		r.join()
	}
	if admitted { // each has just left a pair, perhaps, and so has a lease that nobody gave
		a.promiseFrom(a.lastSign)
		b.promiseFrom(b.lastSign)
	} else {
		r.inheritPromises()
	}
	r.out, r.heirUntil = false, 0
	r.synced()
	r.standSoon()
}

// isAbsent reports whether a peer has nothing of this store, just as if its disk were empty.
func (p *peer) isAbsent() bool { return p.foreign || p.givenUp }

// GoOnWithout is the operator's word that a silent peer has nothing which the other two lack. Both of those must be told.
// With evidence against that word, the store is held before it serves.
func (r *Replica) GoOnWithout(id ID, against Evidence) {
	r.Flush()
	p := r.peer(id)
	if p.id != id || !r.silent(p) || r.silent(r.other(p)) || p.givenUp || r.leftOut == p || r.view.Leader != 0 || r.halted != nil || r.stopping {
		return
	}
	if against != 0 {
		r.keepDoubt(Doubt{max(against, r.doubt.Evidence), r.doubt.Reached, true})
	}
	p.givenUp, p.met, p.floor, p.report.Phase = true, false, tip{}, Unreachable
	r.log.Term, r.log.Vote = r.log.Term+r.drawLeap(id, r.doubt.Evidence), r.id
	r.save(r.file.Append, nil)
	if r.goOut(); r.node != nil {
		r.join()
	}
	r.joinIfMet()
}
