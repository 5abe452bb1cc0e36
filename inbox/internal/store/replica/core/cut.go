package core

import (
	"errors"
	"fmt"

	"lanternpost/internal/base/kv"
)

const (
	// graceTicks is the longest that erasing waits for a peer which runs and is behind. After that it needs a snapshot.
	graceTicks = 3 * second
	// retryTicks follow a reclaiming that failed.
	retryTicks = 5 * second
)

// cutter keeps the log short, and takes what was deleted out of it. The log can be cut only as far as the state has been synced.
type cutter struct {
	durable uint64
	syncing bool
	owed    uint64 // the oldest request for erasing that is still in the log, or 0
	owedAt  int
}

func (r *Replica) logIsFull() bool { return r.log.bytes() >= r.limits.MaxLog() }

// awaitsCut reports whether a follower takes no entries for now. Only what is committed can be cut, so a log that is full of other
// entries takes those that commit or replace them, up to twice what any leader holds.
func (r *Replica) awaitsCut() bool {
	return r.logIsFull() && (r.cutPoint(r.log.Commit) > 0 || r.log.bytes() >= 2*max(r.limits.MaxLog(), DefaultLimits.MaxLog()))
}

// tidy begins or does whatever erasing and cutting is due.
func (r *Replica) tidy() {
	for _, p := range r.peers {
		if p.missed != nil && r.has(p) >= r.log.Cut.Index {
			p.missed = nil
		}
	}
	r.noteOwed()
	r.reclaim()
	if through := r.cutPoint(r.durable); through > 0 {
		r.noteMissed(through)
		r.log.cutLeaps = leapsThrough(r.log.leaps(), r.log.at(through))
		r.log.restart(r.log.tipAt(through), r.log.entries[through-r.log.Cut.Index:])
		r.rewrite()
		r.noteOwed()
	} else if r.file.Size() > int64(2*max(r.limits.MaxLog(), r.log.bytes())+1<<16) { // with votes, and entries that were replaced
		r.rewrite()
	}
	if !r.syncing && r.cutPoint(r.applied.Index) > 0 {
		r.syncState()
	}
}

func (r *Replica) noteOwed() {
	if r.stopping && r.applied.Deleted > r.applied.Erase { // no request would reach it any more
		r.applied.Erase, r.state.due = r.applied.Deleted, true
	}
	if r.owed <= r.log.Cut.Index {
		if r.owed, r.owedAt = r.applied.Erase, r.now; r.owed <= r.log.Cut.Index {
			r.owed = 0
		}
	}
}

// cutPoint returns the index, up to limit, through which the log should be cut now, or 0. What is left has to
// be written again, so a cut for size waits until it frees half as much.
func (r *Replica) cutPoint(limit uint64) uint64 {
	if r.isWarning() {
		limit = min(limit, r.log.last()-1)
	}
	erases := r.owed > 0 && r.owed <= limit
	if r.incoming != nil && limit > r.log.Cut.Index { // the snapshot may delete what the entries hold
		return limit
	} else if !erases && r.log.bytesThrough(limit) < r.limits.Cut {
		return 0
	}
	through := limit
	for _, p := range r.peers {
		has := r.reached(p)
		tooFar := has < r.log.Cut.Index || r.log.bytesAfter(has) > r.limits.Keep
		tooLate := erases && has < r.owed && (r.stopping || r.silent(p) || r.now-r.owedAt > graceTicks)
		if !tooFar && !tooLate {
			through = min(through, has)
		}
	}
	if erases && through >= r.owed || r.log.bytesThrough(through) >= max(r.limits.Cut, r.log.bytesAfter(through)/2) {
		return through
	}
	return 0
}

// reached returns the last entry that a peer has, or soon will. Followers too keep what it lacks, since they may come to lead.
func (r *Replica) reached(p *peer) uint64 {
	if out := p.outgoing; out != nil && out.scanned {
		return out.mark.Index
	}
	return r.has(p)
}

func (r *Replica) has(p *peer) uint64 { return max(p.report.Commit, r.progress(p).Match) }

func (r *Replica) syncState() {
	r.syncing = true
	applied := r.applied.Index
	r.world.Aside(func() func() {
		err := r.state.Sync()
		return func() {
			if r.syncing = false; err == nil {
				r.durable = max(r.durable, applied)
			} else {
				r.halt(fmt.Errorf("syncing the replica's state: %w", err))
			}
		}
	})
}

// reclaim carries out the last request for erasing that the state has applied.
func (r *Replica) reclaim() {
	s, request := r.state, r.applied.Erase
	if !s.due || s.reclaiming || r.now < s.retryAt {
		return
	}
	s.due, s.reclaiming = false, true
	r.world.Aside(func() func() {
		err := s.Reclaim()
		return func() {
			s.reclaiming, s.failure = false, err
			if s.met(err); err != nil && !errors.Is(err, kv.ErrDamaged) { // with which another try would get no further
				s.due, s.retryAt = true, r.now+retryTicks
			}
			r.reclaimed(request, err)
		}
	})
}
