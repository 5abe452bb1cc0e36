package raftlog

import "slices"

// Machine is a machine's number, which no other machine of its inbox ever has.
type Machine = uint64

// Seat is one of a group's three places.
type Seat struct {
	Machine Machine
	Since   uint64 // the version of the roster that gave it to that machine
}

// Roster says which machine has each seat. The zero value is none.
type Roster [3]Seat

// Seating is what a log keeps of its roster. That of an earlier release has none.
type Seating struct {
	Roster Roster // the latest that the replica knows
	// Retired says that the replica has lost its seat, even if its machine has been given one again.
	Retired bool
	// Introduced says that the two replicas which stayed have had a link under this roster.
	Introduced bool
}

// FirstRoster is that of a group whose seats have never moved.
func FirstRoster(a, b, c Machine) Roster { return Roster{{Machine: a}, {Machine: b}, {Machine: c}} }

// Version counts the moves that have led to a roster.
func (r Roster) Version() uint64 { return max(r[0].Since, r[1].Since, r[2].Since) }

// SeatOf returns a machine's seat, from 1 to 3, or 0 if it has none.
func (r Roster) SeatOf(m Machine) uint64 {
	return uint64(slices.IndexFunc(r[:], func(s Seat) bool { return s.Machine == m }) + 1)
}

// Moved returns the roster that follows a move.
func (r Roster) Moved(seat uint64, to Machine) Roster {
	r[seat-1] = Seat{to, r.Version() + 1}
	return r
}

// IsValid reports whether three machines have the seats.
func (r Roster) IsValid() bool { return r.SeatOf(r[1].Machine) == 2 && r.SeatOf(r[2].Machine) == 3 }
