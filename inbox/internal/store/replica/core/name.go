package core

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// An earlier release gave one origin, and no founders, to all the stores that it began empty. Such a store has a name,
// which comes from its contents. So all its disks have the same, however old, and nothing has to be agreed.
//
// The name first stands for all three founders, which peers of that release learn and compare. Once no such peer is left
// it also becomes the origin, which shuts out a disk of another store even if that comes back with its old program.

func foundersNamed(name uint64) [3]uint64 { return [3]uint64{name, name, name} }

// name returns 0 if the store has none.
func (h holding) name() uint64 {
	if h.founders != foundersNamed(h.founders[0]) {
		return 0
	}
	return h.founders[0]
}

func (h holding) sharesOrigin(other holding) bool {
	return h.origin == other.origin || h.name() != 0 && h.name() == other.name()
}

// tickName makes the name the origin, once both peers understand that or one has done so.
func (r *Replica) tickName() {
	own, a, b := r.holding(), r.peers[0].holds, r.peers[1].holds
	name := own.name()
	if name != 0 && own.origin != name && own.bound && (a.knowsNames && b.knowsNames || a.origin == name || b.origin == name) {
		own.origin = name
		r.take(own)
	}
}

// showsOtherName reports whether a snapshot's rows are another store's. That is the only way in which the earlier release tells.
func (r *Replica) showsOtherName(rows []kv.Pair) bool {
	own := r.holding().name()
	return own != 0 && r.nameIn != nil && slices.ContainsFunc(rows, func(row kv.Pair) bool { return cmp.Or(r.nameIn(row), own) != own })
}

// staysExposed reports whether a peer that has greeted still has the log with which it showed another name, and else forgets that.
func (p *peer) staysExposed() bool {
	if p.holds.end.Term < p.exposedIn || p.holds.knowsNames {
		p.exposedIn = 0
	}
	return p.exposedIn != 0
}

// ReadCommitted returns a committed value of a key, or nil if it has had none. After a crash, only the log may have one.
func ReadCommitted(state State, saved raftlog.Record, key []byte) ([]byte, error) {
	values, err := state.Get(context.Background(), key)
	if err != nil {
		return nil, err
	}
	for _, entry := range saved.Entries {
		if values[0] != nil || entry.GetIndex() > saved.Commit {
			break
		}
		writes, _ := new(Mark).pass(entry) // applying it reports any failure
		if i := slices.IndexFunc(writes, func(w kv.Pair) bool { return bytes.Equal(w.Key, key) }); i >= 0 {
			values[0] = writes[i].Value
		}
	}
	return values[0], nil
}
