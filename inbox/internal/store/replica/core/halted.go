package core

import (
	"slices"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// Covers reports whether the replicas that a notice speaks for have all that a halted replica must keep. It is what Hear
// asks of a retired one, from the log alone. The state may know of later commits than the log, so every entry may be one.
func (n Notice) Covers(saved raftlog.Record) bool {
	r := &Replica{id: 1, limits: DefaultLimits, peers: [2]*peer{{id: 2}, {id: 3}}}
	r.log.Head = saved.Head
	r.log.add(saved.Entries)
	r.readNotes(saved.Notes)
	own := holding{origin: saved.Origin, founders: saved.Founders, bound: r.log.last() > 0}
	leaps := slices.DeleteFunc(n.Leaps[:], func(l leap) bool { return l.Term == 0 })
	r.log.Commit = max(r.log.Commit, r.log.Cut.Index)
	strays := r.log.history().straysFrom(leaps)
	r.log.Commit = r.log.last()
	return !strays && !r.log.history().straysFrom(leaps) && !own.excludes(holding{origin: n.Origin, founders: n.Founders, bound: true})
}
