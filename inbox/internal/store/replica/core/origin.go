package core

import (
	"cmp"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// Raft would take any two logs for copies of one. So each store has an identity that no other has, and replicas that are
// bound to different ones have no link. A replica is bound once it holds anything that was committed.
//
//   - The origin says what the store began from. It is drawn, unless that was a backup, whose digest all its machines know.
//   - The founders tell two restores of one backup apart. They say which disk first held each place.
//
// Until it is bound, a replica takes each leader's identity, and greets both peers anew before it takes anything else.
// It takes no part while its peers are bound to different stores, since its vote would choose between them.

// ErrStray halts a replica that its peers have gone on without, and leaves its disk as it is.
var ErrStray = errors.New("its disk has commits that its peers lack, so it may hold the only copy of saved messages, and must not be emptied until it has been copied")

// filled is the founder of a place that an empty disk took. A drawn one is odd.
const filled = 2

// holding says which store a replica has.
type holding struct {
	origin                uint64
	founders              [3]uint64
	end                   raftlog.Position
	bound, counts, doubts bool
	history               history // a peer's
}

func (r *Replica) holding() holding {
	return holding{origin: r.log.Origin, founders: r.log.Founders, bound: r.log.Commit > 0 || r.handed.Ahead.Index > 0}
}

func (g greeting) holding(leaps []leap) holding {
	return holding{g.Origin, g.Founders, g.End.Position, g.Bound, g.Counts, g.Doubts, history{g.Commit, g.End, leaps}}
}

// foundersWith fills the gaps in what one replica knows from what another does.
func (h holding) foundersWith(other holding) [3]uint64 {
	for i, told := range other.founders {
		h.founders[i] = cmp.Or(h.founders[i], told)
	}
	return h.founders
}

func (h holding) excludes(other holding) bool {
	return h.bound && other.bound && (h.origin != other.origin || h.foundersWith(other) != other.foundersWith(h))
}

func (r *Replica) torn() bool {
	a, b := r.peers[0].holds, r.peers[1].holds
	return !r.holding().bound && (a.excludes(b) || a.disowns(b) && b.disowns(a))
}

// identify is part of a start.
func (r *Replica) identify() {
	if r.isEmpty() {
		r.log.Origin, r.log.Founders = r.rand.Uint64(), [3]uint64{}
	}
	r.log.Founders[r.id-1] = cmp.Or(r.log.Founders[r.id-1], r.log.Founder)
}

// learnFounders saves what the peers have told of them, but not while it waits, or the first to greet would win it over.
// If the peers' groups differ, it takes the one with the shorter log, as that of a later restore is.
func (r *Replica) learnFounders() {
	first, before := r.peers[0], r.log.Founders
	if r.peers[1].holds.end.Before(first.holds.end) {
		first = r.peers[1]
	}
	for _, p := range []*peer{first, r.other(first)} {
		own, told := r.holding(), p.holds
		if !told.bound { // it may have the others' from an earlier restore
			told.founders = [3]uint64{}
			told.founders[p.id-1] = p.holds.founders[p.id-1]
		}
		if r.node != nil && own.bound && own.origin == told.origin && !own.excludes(told) {
			r.log.Founders = own.foundersWith(told)
		}
	}
	if r.log.Founders != before {
		r.save(r.file.Append, nil)
	}
}

// strays reports whether this disk came with a commit that two peers which count both lack, as no disk of their store can.
func (r *Replica) strays() bool {
	commit := r.log.at(r.log.Commit)
	lacks := func(p *peer) bool {
		h := p.holds
		return !p.isAbsent() && h.bound && h.counts && (h.end.Index < commit.Index || h.end.Term < commit.Term)
	}
	return lacks(r.peers[0]) && lacks(r.peers[1])
}

// sharesStore reports whether a peer's message may be given to Raft. A leader's gives its origin to a replica that is not bound.
func (r *Replica) sharesStore(p *peer, m *pb.Message) bool {
	if !isLeaders(m) {
		return true
	} else if !r.holding().bound {
		r.Flush()
	}
	own, leaders := r.holding(), p.holds
	if own.bound || r.node == nil || m.GetTerm() < r.log.Term {
		return own.origin == leaders.origin
	}
	if third := r.other(p).holds; third.bound && third.origin == leaders.origin {
		leaders.founders = leaders.foundersWith(third)
	}
	if leaders.founders != ([3]uint64{}) {
		leaders.founders[r.id-1] = cmp.Or(leaders.founders[r.id-1], filled)
	}
	if own.origin == leaders.origin && own.founders == leaders.founders {
		return true
	}
	r.take(leaders)
	return false
}

func (r *Replica) isEmpty() bool { return r.log.last() == 0 && !r.holding().bound }

func (r *Replica) take(h holding) {
	r.log.Origin, r.log.Founders = h.origin, h.founders
	r.save(r.file.Append, nil)
	r.reopenBoth()
}

func isLeaders(m *pb.Message) bool { return m.GetType() == pb.MsgApp || m.GetType() == pb.MsgHeartbeat }
