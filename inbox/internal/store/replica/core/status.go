package core

import "errors"

// Phase is how far a replica has come since it started.
type Phase uint8

// The phases.
const (
	Unreachable Phase = iota // nothing has been heard from it for a while
	Waiting                  // for both peers to greet it
	Recovering               // it is out, or its log is yet to reach what they had
	Copying                  // it is being sent a snapshot
	Current
	Foreign // it belongs to another store
	Halted
	Damaged // a part of its state cannot be read
	Retired // it has lost its seat
)

func (p Phase) String() string {
	if names := []string{"unreachable", "waiting", "recovering", "copying", "current", "foreign", "halted", "damaged", "retired"}; int(p) < len(names) {
		return names[p]
	}
	return "unknown"
}

// Member is what a replica knows of one of the three.
type Member struct {
	Phase   Phase
	Applied uint64
	Free    int64 // or UnknownFree
	Awaited bool  // this replica waits for its answer
	// Replaced says that this replica waits because the third has heard from a later process in its place.
	Replaced bool
}

// Status is a replica's knowledge of its group.
type Status struct {
	Members  [3]Member // by ID, from 1
	Roster   Roster
	Erasable bool   // it has retired, and its successors have all that it has
	Moving   ID     // the seat whose move has begun, and is not yet in the roster
	Commit   uint64 // the last entry that any is known to have committed
	Earlier  uint64 // the last that this replica had committed a second or two ago
	Origin   uint64
	Founders [3]uint64
	Bound    bool // as in Identity
	LogBytes int
	Unused   uint64 // its founder, if it was made from a store and has taken no entry since
	Partner  ID     // the other of the two, if it does without a third
	Held     bool   // it is unused, and may not begin
	Empty    bool
	Stuck    bool // the state does not answer
	Torn     bool // it is empty, and its peers hold different stores
	Lost     bool // all three are empty, and may not begin a store
	Lags     bool // both peers wait much longer for it than for each other
	Slow     bool // both peers have said so for some seconds
	Delayed  bool // its round trips to both peers take a second, and theirs to each other do not
	// Failure is why it has halted, or else why it cannot erase or send a snapshot.
	Failure error
}

func (r *Replica) phase() Phase {
	switch {
	case r.halted != nil || r.stopping:
		return Halted
	case r.log.Retired:
		return Retired
	case r.node == nil:
		return Waiting
	case r.incoming != nil:
		return Copying
	case !r.counts() || r.isBehind() && r.view.Leader == 0:
		return Recovering
	case r.state.damage != nil:
		return Damaged
	}
	return Current
}

// Status returns what the replica knows now.
func (r *Replica) Status() Status {
	s := Status{Commit: r.log.Commit, Earlier: r.commits[0], LogBytes: r.log.bytes(), Stuck: r.stuck(), Slow: r.slowFor >= stuckTicks, Failure: r.state.failure}
	s.Founders, s.Bound = r.log.Founders, r.holding().bound
	s.Origin, s.Torn, s.Lost = r.log.Origin, r.torn(), !r.mayStand() && !r.isAhead() && r.counts() && r.view.Leader == 0 && r.peers[0].end.Index+r.peers[1].end.Index == 0
	s.Lags, s.Delayed = r.peers[0].told.Lags && r.peers[1].told.Lags, r.delayedFor > delayedTicks
	s.Unused, s.Held, s.Empty = r.unusedFounder(), r.isHeld(), r.halted == nil && r.isEmpty()
	s.Partner, s.Roster, s.Moving, s.Erasable = r.partner(), r.log.Roster, r.moving(), r.erasable && r.halted == nil
	s.Members[r.id-1] = Member{Phase: r.phase(), Applied: r.applied.Index, Free: r.free}
	for _, p := range r.peers {
		m := Member{Phase: p.report.Phase, Applied: p.report.Applied, Free: p.report.Free, Awaited: r.phase() == Waiting && !p.met}
		if r.phase() == Recovering && r.out && !r.answers(p) && !p.foreign {
			s.Members[r.id-1].Phase, m.Awaited = Waiting, true
		}
		m.Replaced = r.phase() == Waiting && r.replaced(p)
		if p.foreign && !errors.Is(r.halted, ErrStray) { // which is then the odd one itself
			m.Phase = Foreign
		} else if r.silent(p) || r.halted != nil {
			m.Phase = Unreachable
		} else if m.Phase == Recovering && p.stamp.Aside && !p.report.HearsBoth {
			m.Phase = Waiting
		}
		if p.outgoing != nil && p.outgoing.failure != nil {
			s.Failure = p.outgoing.failure
		}
		s.Members[p.id-1], s.Commit = m, max(s.Commit, p.report.Commit)
	}
	if r.halted != nil {
		s.Failure = r.halted
	}
	return s
}
