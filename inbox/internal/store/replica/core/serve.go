package core

import (
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
)

// inheritTicks is how long a new leader waits before it erases what the last one deleted, unless that one handed over.
const inheritTicks = 3 * second

var (
	// ErrDeposed ends a request whose term is over. What it asked for may yet happen.
	ErrDeposed = errors.New("this replica does not lead")
	errOverlap = errors.New("a commit began before the last had ended")
)

// request waits for an entry or a round of heartbeats, whose number is 0 until it has been submitted.
type request struct {
	number uint64
	after  uint64 // a read whose round has been answered waits for this entry
	done   func(error)
}

// service holds a leader's requests. Each names the term of the view in which its caller read the state,
// and its done is called exactly once.
type service struct {
	view      View
	since     int
	inherited uint64 // the last deletion of earlier terms

	commit   *request
	entry    []byte // the commit's, until it is submitted
	reads    []request
	rounds   uint64
	reclaims []request
	handOver *handOver
	move     *move
}

// review announces any change of view, and ends the requests of a leader that has been deposed.
func (r *Replica) review() {
	view := View{Roster: r.log.Roster, Retired: r.log.Retired}
	if r.node != nil {
		status := r.node.BasicStatus()
		view.Leader, view.Term = status.Lead, status.GetTerm()
	}
	if view.Leader == r.id && r.applied.Term == view.Term {
		view.State = r.state.State
	} else if view.Leader == r.id {
		view.Leader = 0
	}
	if view == r.view {
		return
	}
	ended := slices.Concat(r.reads, r.reclaims)
	if r.commit != nil {
		ended = append(ended, *r.commit)
	}
	if r.move != nil {
		ended = append(ended, r.move.request)
	}
	r.service = service{view: view, since: r.now, inherited: r.applied.Deleted, rounds: r.rounds}
	r.world.Show(view)
	for _, waiting := range ended {
		waiting.done(ErrDeposed)
	}
}

func (r *Replica) admits(term uint64, done func(error)) bool {
	if r.view.State == nil || r.view.Term != term {
		done(ErrDeposed)
		return false
	}
	return true
}

// Commit replicates what Encode returned. It succeeds once two replicas have synced that, and this one has
// applied it. The next transaction may not read the state until done has been called.
func (r *Replica) Commit(term uint64, entry []byte, done func(error)) {
	if !r.admits(term, done) {
		return
	} else if r.commit != nil {
		done(errOverlap)
		return
	}
	r.commit, r.entry = &request{done: done}, entry
}

// Confirm succeeds once a peer has shown that no later leader had committed anything by the time of the call, and the
// state has all that was in the log at that answer. A leader that has gone back could have confirmed that entry already.
func (r *Replica) Confirm(term uint64, done func(error)) {
	if r.admits(term, done) {
		r.reads = append(r.reads, request{done: done})
	}
}

// Reclaim asks every replica to erase what has been deleted, and succeeds once this one's state has.
func (r *Replica) Reclaim(term uint64, done func(error)) {
	if r.admits(term, done) {
		r.reclaims = append(r.reclaims, request{done: done})
	}
}

func (r *Replica) tickService() {
	wait := inheritTicks
	if r.view.Term == r.heirIn { // the hand-over may have cut off a request
		wait = 1
	}
	if r.view.State != nil && r.now-r.since == wait && r.applied.Erase < r.inherited {
		r.Reclaim(r.view.Term, func(error) {}) // a failure shows in the status, and is retried
	}
}

// submit gives Raft one kind of request, if any waits. All entries must be in the log, so that the next index is known.
func (r *Replica) submit() bool {
	switch next := r.log.last() + 1; {
	case number(r.reads, r.rounds+1):
		r.rounds++
		r.node.ReadIndex(binary.BigEndian.AppendUint64(nil, r.rounds))
	case r.handOver != nil:
		return r.askHeir()
	case r.log.Commit < r.log.last() || r.moving() != 0: // see forks.go
		return false
	case r.proposeForMove():
	case r.isWarning():
		return false
	case r.entry != nil && !r.logIsFull():
		r.commit.number = next
		r.propose(r.entry)
		r.entry = nil
	case number(r.reclaims, next):
		r.propose([]byte{entryErase})
	default:
		return false
	}
	return true
}

func (r *Replica) propose(entry []byte) {
	entry[0] |= byte(r.id) << authorShift
	if err := r.node.Propose(entry); err != nil { // a leader that hands over to nobody refuses nothing
		r.halt(err)
	}
}

// number gives a number to the requests that have none, and reports whether there were any.
func number(requests []request, n uint64) (found bool) {
	for i := len(requests) - 1; i >= 0 && requests[i].number == 0; i-- {
		requests[i].number, found = n, true
	}
	return found
}

// finish ends the requests up to a number, and returns the others.
func finish(requests []request, through uint64, err error) []request {
	for len(requests) > 0 && requests[0].number != 0 && requests[0].number <= through {
		requests[0].done(err)
		requests = requests[1:]
	}
	return requests
}

func (r *Replica) committed() {
	if c := r.commit; c != nil && c.number != 0 && c.number <= r.applied.Index {
		r.commit = nil
		c.done(nil)
	}
	r.confirmed(nil)
}

func (r *Replica) confirmed(rounds []raft.ReadState) {
	for _, round := range rounds {
		for i, read := range r.reads {
			if read.after == 0 && read.number != 0 && read.number <= binary.BigEndian.Uint64(round.RequestCtx) {
				r.reads[i].after = r.log.last()
			}
		}
	}
	for len(r.reads) > 0 && r.reads[0].after != 0 && r.reads[0].after <= r.applied.Index {
		r.reads[0].done(nil)
		r.reads = r.reads[1:]
	}
}

func (r *Replica) reclaimed(request uint64, err error) { r.reclaims = finish(r.reclaims, request, err) }
