package core

import (
	"cmp"
	"slices"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// Identity says which store a replica holds, as in origin.go. Its size is fixed, for encoding/binary.
type Identity struct {
	Bound    bool // or else the replica holds none yet, and the rest means nothing
	Origin   uint64
	Founders [3]uint64
}

// IdentityOf returns that of a log in a seat.
func IdentityOf(head raftlog.Head, seat ID) Identity {
	head.Founders[seat-1] = cmp.Or(head.Founders[seat-1], head.Founder)
	return Identity{head.Commit > 0, head.Origin, head.Founders}
}

// Excludes reports whether two are known to be of different stores.
func (i Identity) Excludes(other Identity) bool { return i.holding().excludes(other.holding()) }

// Drawn returns the founders that no other store has.
func (i Identity) Drawn() []uint64 {
	return slices.DeleteFunc(i.Founders[:], func(founder uint64) bool { return founder == 0 || founder == filled })
}

func (i Identity) holding() holding {
	return holding{origin: i.Origin, founders: i.Founders, bound: i.Bound}
}
