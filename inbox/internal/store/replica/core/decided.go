package core

import (
	"cmp"
	"fmt"
)

// Two bad disks can take both copies of a write, and the guard then lets the group go on. But it must not serve as if
// nothing had happened. So replicas remember how far the group, and each peer, had come. They doubt once the logs have
// fallen back from that further than one bad disk explains. No vote or commit rests on this memory.

// Decision is an entry that was committed, or that the third has heard of. With one bad disk, every later leader has it.
type Decision struct {
	Store uint64 // a token may outlast its store
	Entry tip
}

// lullTicks after its last entry, a replica syncs that this was committed.
const lullTicks = 3 * second

// remembering is a replica's own.
type remembering struct {
	decided   Decision // the latest that any replica has told of
	witnessed Decision // what that was when this replica last took part
	noted     Decision // what it was at the last sync
	notedAt   int
}

// recollection goes with each record of the log, and so outlasts a reboot.
type recollection struct {
	Decided, Witnessed Decision
	LeftAt             [2]tip
}

// recall is part of a start. A token's decision is the later one.
func (r *Replica) recall(c Config) {
	_, _, found, _ := parseNotes(c.Saved.LastNotes)
	r.decided, r.witnessed = cmp.Or(c.Decided, found.Decided), cmp.Or(c.Witnessed, found.Witnessed)
	r.peers[0].leftAt, r.peers[1].leftAt = found.LeftAt[0], found.LeftAt[1]
}

// forgetPair syncs, before a peer may come in, that this replica no longer says where it began to do without that one.
func (r *Replica) forgetPair(p *peer) {
	if p.leftAt != (tip{}) && p != r.leftOut && p.stamp.Uptime > 0 && !p.stamp.Aside {
		p.leftAt = tip{}
		r.save(r.file.Append, nil)
	}
}

// syncDecided follows each tick. It syncs a decision unless entries come often enough to carry it, and sooner if the log lacks that.
func (r *Replica) syncDecided() {
	wait := lullTicks
	if r.log.end().Before(r.decided.Entry.Position) {
		wait = reportTicks
	}
	if r.decided != r.noted && r.now-r.notedAt >= wait {
		r.save(r.file.Append, nil)
	}
}

// witness follows each change of the decision.
func (r *Replica) witness() {
	isLeftOutBy := func(p *peer) bool { return ID(p.stamp.LeftOut) == r.id || p.pairedFrom != tip{} }
	if !r.out && !isLeftOutBy(r.peers[0]) && !isLeftOutBy(r.peers[1]) {
		r.witnessed = r.decided
	}
}

// judgePair needs none of the entries that a pair has cut since it began. It began after this replica last took part, and
// one of the two then had all that was decided, unless both have gone back.
func (r *Replica) judgePair() {
	seen := r.witnessed.Entry
	lacked := func(p *peer) bool {
		from := p.pairedFrom
		return from != tip{} && p.stamp.Decided.Store == r.witnessed.Store && from.Term < seen.Term+termLeap && (from.Before(seen.Position) || from.partsFrom(seen))
	}
	if r.out && seen.Index > 0 && lacked(r.peers[0]) && lacked(r.peers[1]) {
		r.doubtAll()
		r.witnessed = Decision{}
		r.keepDecided(r.decided)
	}
}

// storeName differs among a store's replicas only until each knows all its founders.
func (r *Replica) storeName() uint64 {
	return r.log.Origin + r.log.Founders[0] + r.log.Founders[1] + r.log.Founders[2]
}

// partsFrom reports whether no log can have both entries.
func (t tip) partsFrom(u tip) bool {
	return t.Index <= u.Index && t.Term > u.Term || u.Index <= t.Index && u.Term > t.Term || t.rivals(u)
}

// passesOver reports whether the history that leads to one entry lacks another, as far as this log can tell.
func (s *storage) passesOver(entry, last tip) bool {
	return entry.partsFrom(last) || s.holdsTip(last) && entry.partsFrom(s.tipAt(min(max(entry.Index, s.Cut.Index), last.Index)))
}

// noteCommit comes before a commit is applied, so a new leader doubts before it serves.
func (r *Replica) noteCommit() {
	own := Decision{r.storeName(), r.log.tipAt(r.log.Commit)}
	same := own.Store == r.decided.Store
	if own.Entry.Index == 0 {
		return
	} else if same && r.log.passesOver(r.decided.Entry, own.Entry) {
		r.doubtAll()
	}
	if !same || r.decided.Entry.Before(own.Entry.Position) {
		r.keepDecided(own)
	}
}

// readDecision compares a peer's latest with this replica's. A follower keeps its own until that peer has seen it.
func (r *Replica) readDecision(p *peer) {
	told, known, commit := p.stamp.Decided.Entry, r.decided.Entry, r.log.tipAt(r.log.Commit)
	if p.stamp.Decided.Store != r.decided.Store {
		if p.holds.bound && !r.holding().bound {
			r.keepDecided(p.stamp.Decided)
		}
		return
	}
	// The operator has given up what a leap passes over. Only the leader that makes the leap takes that as evidence.
	givenUp := told.Term+termLeap <= known.Term || known.Term+termLeap <= told.Term && !r.leads()
	if !givenUp && r.holding().bound && (r.log.passesOver(known, told) || r.log.passesOver(told, commit)) {
		r.doubtAll()
	}
	if known.Before(told.Position) && (r.leads() || r.answers(p)) {
		r.keepDecided(p.stamp.Decided)
	}
}

func (r *Replica) keepDecided(d Decision) {
	r.decided = d
	r.witness()
	if err := r.world.SaveDecided(d, r.witnessed); err != nil {
		r.halt(fmt.Errorf("keeping what the replica knows to be decided: %w", err))
	}
}

// decidedTerm is a term that the next leader's must pass, or its first commit would not show what it lacks.
func (r *Replica) decidedTerm() uint64 {
	if !r.holding().bound {
		return 0
	}
	return r.decided.Entry.Term
}

// mayHaveLost reports whether a peer may have lost entries that no log has. Without its token, it is enough that it is
// empty, or lacks what it had committed.
func (r *Replica) mayHaveLost(p *peer) bool {
	if reached := p.report.Reached; reached.Term != 0 {
		return r.log.end().Before(reached) && p.end.Before(reached) && r.other(p).end.Before(reached)
	}
	return p.end.Index < max(1, p.committed) || p.end.Index == p.committed && r.log.passesOver(p.end, r.log.tipAt(r.log.Commit))
}

// judgePeers is for a replica that comes in, and so cannot know what the other two have decided without it.
// A founder's first entry is on no other disk.
func (r *Replica) judgePeers() {
	a, b := r.peers[0], r.peers[1]
	if r.log.Commit > 1 && !a.isAbsent() && !b.isAbsent() && r.mayHaveLost(a) && r.mayHaveLost(b) {
		r.doubtAll()
	}
}

// forgetSetbacks follows each tick. Nothing is decided without a replica that counts, so what its peers had before
// would only be evidence of a loss that has been judged already.
func (r *Replica) forgetSetbacks() {
	for _, p := range r.peers {
		if r.counts() {
			p.committed = min(p.committed, p.report.Commit)
		}
	}
}

// judgeGreeting is for a process that has found that it has gone back itself. A newcomer is empty without any fault.
func (r *Replica) judgeGreeting(p *peer) {
	if r.wentBack && r.log.Commit > 1 && p.end.Index == 0 && (p.committed > 0 || !r.isNewcomer(p.id)) {
		r.doubtAll()
	}
}

// doubtAll asks for a hold.
func (r *Replica) doubtAll() { r.keepDoubt(Doubt{WentBack, r.doubt.Reached, true}) }
