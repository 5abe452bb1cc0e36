package core

import (
	"encoding/binary"
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A move gives the seat of a *leaver* to a *newcomer*, which then catches up as an empty disk does. The other two are *stayers*.
//
//	M1. A move is an entry with the next roster. Only the leader of a pair that does without the leaver proposes one,
//	    as when that is dead. One that runs hands its seat over, as succession.go says. Beside an earlier release it steps aside.
//	M2. A replica whose log has an unfinished move sends the leaver no entry, and does not ask for its vote. So the move
//	    commits only once both stayers have everything. While no log is ahead of that one, the leaver alone steps aside.

// moveTicks is how long a move waits for its pair. That is longer than a lease.
const moveTicks = 3 * second

var (
	// ErrNotNow refuses a move that may be asked for again later.
	ErrNotNow = errors.New("the shard cannot move that seat now, since its other two replicas are not both current, or its leader must first hand over")
	errNoMove = errors.New("a move needs one of the three seats, and a machine that has none")
)

// move is a leader's request.
type move struct {
	request
	seat    ID
	next    Roster
	askedAt int
	// It is a succession while it succeeds, which needs the newcomer to have answered.
	succeeds, answered bool
	warnedAt           int
}

// Move gives a seat to a machine that has none. The caller must have heard from that machine lately.
// It succeeds once this replica has taken the new roster. After ErrDeposed the move may yet happen.
func (r *Replica) Move(term uint64, seat ID, to Machine, done func(error)) {
	if r.Flush(); !r.admits(term, done) {
		return
	}
	isReady := func(p *peer) bool { return p.id == seat || r.couldLead(p) && p.stamp.Counts }
	switch {
	case seat < 1 || seat > 3 || r.log.Roster.SeatOf(to) != 0:
		done(errNoMove)
	case r.move != nil || r.handOver != nil || r.leaving || r.phase() != Current && seat != r.id || !isReady(r.peers[0]) || !isReady(r.peers[1]):
		done(ErrNotNow)
	case seat == r.id:
		r.handOver = &handOver{heir: r.anyHeir(), beganAt: r.now}
		done(ErrNotNow)
	default:
		r.move = &move{request: request{done: done}, seat: seat, next: r.log.Roster.Moved(seat, to), askedAt: r.now}
		if r.move.succeeds = r.peers[0].succeeds && r.peers[1].succeeds; r.move.succeeds {
			r.inquire(to)
		}
		r.sendReports()
	}
}

func (r *Replica) tickMove() {
	if m := r.move; m != nil && m.number == 0 && m.warnedAt == 0 && r.now-m.askedAt > moveTicks {
		r.move = nil
		m.done(ErrNotNow)
	}
}

// proposeForMove reports whether a move has needed an entry. A move ends the term, so it waits for the answer to any commit.
func (r *Replica) proposeForMove() bool {
	switch m := r.move; {
	case m == nil || m.number != 0 || r.commit != nil && r.commit.number != 0:
		return false
	case r.isWarned():
		m.number = r.log.last() + 1
		r.propose(encodeMove(m.next, warned))
	case r.mayWarn():
		m.warnedAt = r.now
		r.propose(encodeWarning(r.log.Roster, m.seat, m.next[m.seat-1].Machine))
	case m.warnedAt == 0 && r.isPairFor(m):
		m.number = r.log.last() + 1
		r.propose(encodeMove(m.next, 0))
	default:
		return false
	}
	return true
}

// isPairFor is M1.
func (r *Replica) isPairFor(m *move) bool {
	if !r.paired || r.leftOut.id != m.seat {
		return false
	}
	partner := r.other(r.leftOut)
	return r.couldLead(partner) && partner.stamp.Paired && ID(partner.stamp.LeftOut) == m.seat
}

func encodeMove(next Roster, marks byte) []byte {
	entry, _ := binary.Append([]byte{entryMove | marks}, binary.BigEndian, next) // its size is fixed
	return entry
}

func parseMove(data []byte) (next Roster, ok bool) {
	if len(data) == 0 || data[0]&kindMask != entryMove {
		return next, false
	}
	size, err := binary.Decode(data[1:], binary.BigEndian, &next)
	return next, err == nil && size == len(data)-1 && next.IsValid()
}

// unfinishedMove returns a move in the log that the roster does not have yet, or index 0. Only empty entries can follow one.
func (s *storage) unfinishedMove() (next Roster, index uint64) {
	for _, entry := range slices.Backward(s.entries) {
		if next, ok := parseMove(entry.Data); ok && next.Version() > s.Roster.Version() {
			return next, entry.GetIndex()
		} else if len(entry.Data) > 0 {
			break
		}
	}
	return Roster{}, 0
}

// finishMove takes the roster of a move before that counts as applied. So no cut or snapshot passes an unfinished one.
func (r *Replica) finishMove(applied uint64) {
	if next, index := r.log.unfinishedMove(); index != 0 && index <= applied {
		r.takeRoster(next)
	}
}

// takeRequestFor returns what answers the request that has led to a roster, if there is one.
func (r *Replica) takeRequestFor(next Roster) (done func(error)) {
	m := r.move
	if m == nil || m.next != next {
		return func(error) {}
	}
	r.move = nil
	return m.done
}

// moving returns the seat of the log's unfinished move, or 0. A leader sends an entry before that is in its log.
func (r *Replica) moving() ID {
	if m := r.move; m != nil && m.number != 0 {
		return m.seat
	}
	next, index := r.log.unfinishedMove()
	for seat := range next {
		if index != 0 && next[seat] != r.log.Roster[seat] {
			return ID(seat + 1)
		}
	}
	return 0
}

// withholds is the start of M2.
func (r *Replica) withholds(m *pb.Message) bool {
	kind := m.GetType()
	return (kind == pb.MsgApp || kind == pb.MsgSnap) && m.GetTo() == r.moving() || (kind == pb.MsgVote || kind == pb.MsgPreVote) && m.GetTo() == r.ousting()
}

// ousting is like moving, but 0 in a succession.
func (r *Replica) ousting() ID {
	if seat, _ := r.log.expected(); seat != 0 {
		return 0
	}
	return r.moving()
}

// dueToMove is the end of M2. It returns the leaver of a replica whose log must lead next, or 0.
func (r *Replica) dueToMove() ID {
	a, b := r.peers[0], r.peers[1]
	isLongest := func(end tip) bool {
		return !r.fallsShort(end, r.log.tip()) && !r.fallsShort(end, a.end) && !r.fallsShort(end, b.end)
	}
	if seat := r.ousting(); seat != 0 && isLongest(r.log.tip()) {
		return seat
	}
	for _, p := range r.peers {
		if p.stamp.Moving != 0 && p.stamp.Moving&warned == 0 && r.answers(p) && isLongest(p.end) {
			return ID(p.stamp.Moving)
		}
	}
	return 0
}
