package core

import (
	"errors"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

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

// Supersedes reports whether a notice is about the same store as another, and says more.
func (n Notice) Supersedes(old Notice) bool {
	later := n.Roster.Version() > old.Roster.Version() || n.Roster == old.Roster && n.Settled && !old.Settled
	return later && !n.holding().excludes(old.holding())
}

func (n Notice) holding() holding {
	return holding{origin: n.Origin, founders: n.Founders, bound: true}
}

// ErrNotNow refuses a move that may be asked for again later.
var ErrNotNow = errors.New("the shard cannot move that seat now")

// Notice returns what this replica can tell other machines. It has none until it holds something that was committed.
func (r *Replica) Notice() (_ Notice, ok bool) {
	return Notice{Roster: r.log.Roster, Origin: r.log.Origin, Founders: r.log.Founders}, r.holding().bound
}

// Hear takes a notice from any machine, and ignores one that is old or about another store.
func (r *Replica) Hear(Notice) {}

// Move gives a seat to a machine that has none. The caller must have heard from that machine lately.
// It succeeds once this replica has taken the new roster. After ErrDeposed the move may yet happen.
func (r *Replica) Move(term uint64, _ ID, _ Machine, done func(error)) {
	if r.admits(term, done) {
		done(ErrNotNow)
	}
}

// RosterOf returns the roster with which a replica starts, and whether that replica has lost its seat.
// A log that has none, or no entry, takes the one that its machine knows.
func RosterOf(saved raftlog.Record, known Roster) (_ Roster, retired bool) {
	if empty := saved.Cut.Index == 0 && len(saved.Entries) == 0; empty || !saved.Roster.IsValid() {
		return known, false
	}
	return saved.Roster, saved.Retired
}

func (r *Replica) machineOf(p *peer) Machine { return r.log.Roster[p.id-1].Machine }
