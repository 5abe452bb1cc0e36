package core

import (
	"bytes"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"lanternpost/internal/base/kv"
)

// A snapshot is a walk through the live state, a page at a time. Writes to keys that the walk has passed
// are sent in the same stream, so the copy ends up as the state is when the walk ends. It pins neither
// a view of the database nor the log, and so holds up no erasing however long it takes.

const (
	resendTicks  = 2 * second
	abandonTicks = 15 * second
)

// piece heads some writes of a snapshot.
type piece struct {
	Term   uint64
	Copy   uint64 // counts the sender's snapshots
	Number uint64 // from 0
	Origin uint64
	// Mark is the sender's, at a time when it had made no write that has not been sent. With the Last piece it is the copy's.
	Mark Mark
	Last bool
}

// receipt says how many pieces of a copy have been written.
type receipt struct{ Copy, Pieces uint64 }

type outgoing struct {
	term, copy uint64
	next       []byte // where the walk goes on
	scanning   bool
	scanned    bool
	mark       Mark  // of the last piece
	failure    error // of the walk

	queue               []frame // the pieces that have no receipt
	receipts            uint64
	sent                int // how many of the queue
	queued, inFlight    int // bytes
	movedAt, lastSentAt int
}

func cost(f frame) int { return overhead + len(f.writes) }

func (r *Replica) beginOutgoing(p *peer, term uint64) {
	r.copies++
	p.outgoing = &outgoing{term: term, copy: r.copies, next: []byte{1}, mark: r.applied, movedAt: r.now}
}

// endOutgoing lets Raft go on with a peer, or ask for another snapshot.
func (r *Replica) endOutgoing(p *peer, whole bool) {
	if p.outgoing == nil {
		return
	}
	if p.outgoing = nil; r.node != nil && whole {
		r.node.ReportSnapshot(p.id, raft.SnapshotFinish)
	} else if r.node != nil {
		r.node.ReportSnapshot(p.id, raft.SnapshotFailure)
	}
}

func (r *Replica) tickOutgoing(p *peer) {
	out := p.outgoing
	switch {
	case out == nil:
	case !p.greeted || r.log.Term != out.term || r.progress(p).State != tracker.StateSnapshot || r.now-out.movedAt > abandonTicks:
		r.endOutgoing(p, false)
	default:
		if r.now-max(out.movedAt, out.lastSentAt) > resendTicks {
			out.sent, out.inFlight = 0, 0
		}
		r.pump(p)
	}
}

// pump sends what the window allows, and walks on once all has been sent.
func (r *Replica) pump(p *peer) {
	out := p.outgoing
	for ; out.sent < len(out.queue) && out.inFlight < r.limits.window(); out.sent++ {
		if out.sent == 0 {
			out.lastSentAt = r.now
		}
		out.inFlight += cost(out.queue[out.sent])
		r.send(p, Bulk, out.queue[out.sent])
	}
	if out.sent == len(out.queue) && !out.scanning && !out.scanned && out.failure == nil {
		r.walk(p, out)
	}
}

func (r *Replica) walk(p *peer, out *outgoing) {
	out.scanning = true
	var page []kv.Pair
	var err error
	state, from, size := r.state, out.next, r.limits.Piece
	r.inOrder(func() error {
		page, err = state.Page(from, size)
		return nil
	}, func() {
		if out.scanning = false; p.outgoing != out || state != r.state {
			return
		} else if err != nil { // the rest of the state still serves
			state.met(err)
			out.failure = fmt.Errorf("copying the state to a replica: %w", err)
			return
		}
		if out.scanned = len(page) == 0; !out.scanned {
			out.next = append(bytes.Clone(page[len(page)-1].Key), 0)
		}
		r.enqueue(p, page)
	})
}

// forward adds writes that have just been applied to a snapshot, unless its walk will come to them.
func (r *Replica) forward(p *peer, writes []kv.Pair) {
	out := p.outgoing
	if out == nil || out.scanned {
		return
	}
	passed := slices.DeleteFunc(slices.Clone(writes), func(pair kv.Pair) bool { return bytes.Compare(pair.Key, out.next) >= 0 })
	if out.queued > r.limits.Keep { // the peer is slower than the writes
		r.endOutgoing(p, false)
	} else if len(passed) > 0 || r.applied.Erase > out.mark.Erase {
		r.enqueue(p, passed)
	}
}

// enqueue makes at least one piece.
func (r *Replica) enqueue(p *peer, writes []kv.Pair) {
	out := p.outgoing
	for more := true; more; more = len(writes) > 0 {
		count, size := 0, 0
		for ; count < len(writes) && size < r.limits.Piece; count++ {
			size += sizeOf(writes[count])
		}
		if count == len(writes) {
			out.mark = r.applied
		}
		f := frame{kind: kindPiece, writes: appendWrites(make([]byte, 0, size), writes[:count]), piece: piece{
			Term: out.term, Copy: out.copy, Number: out.receipts + uint64(len(out.queue)), Origin: r.log.Origin, Mark: out.mark, Last: out.scanned,
		}}
		out.queue, out.queued, writes = append(out.queue, f), out.queued+cost(f), writes[count:]
	}
	r.pump(p)
}

func (r *Replica) receiveReceipt(p *peer, got receipt) {
	out := p.outgoing
	if out == nil || got.Copy != out.copy {
		return
	}
	for ; out.receipts < got.Pieces && len(out.queue) > 0; out.receipts++ {
		if out.queued -= cost(out.queue[0]); out.sent > 0 {
			out.sent, out.inFlight = out.sent-1, out.inFlight-cost(out.queue[0])
		}
		out.queue[0] = frame{}
		out.queue, out.movedAt = out.queue[1:], r.now
	}
	if out.scanned && len(out.queue) == 0 {
		r.endOutgoing(p, true)
	} else {
		r.pump(p)
	}
}
