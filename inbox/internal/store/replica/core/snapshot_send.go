package core

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// A snapshot is a walk through the keys of the live state that a peer has missed, or else through all, a page at a time.
// Other writes are sent in the same stream, so the peer's state ends up as this one is when the walk ends.
// It pins neither a view of the database nor the log, and so holds up no erasing however long it takes.

const (
	resendTicks  = 2 * second
	abandonTicks = 15 * second
	// mostSeeks bounds how long commits wait for a page of scattered keys.
	mostSeeks = 1024
)

// piece heads some writes of a snapshot.
type piece struct {
	Term   uint64
	Copy   uint64 // counts the sender's snapshots
	Number uint64 // from 0
	Origin uint64
	// Mark is the sender's, at a time when it had made no write that has not been sent. With the Last piece it is the copy's.
	Mark   Mark
	Digest uint64 // of the mark's entry
	Last   bool
	// The receiver must have the entry Since, and no write is of a later one than Newest.
	Since  tip
	Newest raftlog.Position
	// The first pairs are the ends of so many Spans, which hold nothing but the other pairs. Those are then in order.
	Spans  uint32
	Prefix uint8 // the length of what the keys of a span have in common
	// Before is a checksum of the earlier pieces. A sender that has gone back with its memory numbers others as it did those.
	Before uint32
}

// receipt says how many pieces of a copy have been written, or why it is refused.
type receipt struct {
	Copy, Pieces             uint64
	Needless, TooNew, Forked bool
}

type outgoing struct {
	term, copy uint64
	since      tip
	prefix     int
	spans      []span // what the walk has yet to read
	scanning   bool
	scanned    bool
	later      *changes // what has been cut from the log since the walk ended
	mark       Mark     // of the last piece
	digest     uint64   // of that one's entry
	sum        uint32   // of the pieces so far
	failure    error    // of the walk

	queue               []frame // the pieces that have no receipt
	receipts            uint64
	sent                int // how many of the queue
	queued, inFlight    int // bytes
	movedAt, lastSentAt int
}

func sumWith(before uint32, writes []byte) uint32 { return crc32.Update(before+1, castagnoli, writes) }

func cost(f frame) int { return overhead + len(f.writes) }

func (r *Replica) beginOutgoing(p *peer, term uint64) {
	r.copies++
	lacks := everything()
	if p.missed != nil {
		lacks = p.missed
		r.noteEntries(lacks, r.applied.Index)
	}
	p.outgoing = &outgoing{term: term, copy: r.copies, since: lacks.since, prefix: lacks.length, spans: lacks.spans(), movedAt: r.now}
	r.markOutgoing(p.outgoing)
}

func (r *Replica) markOutgoing(out *outgoing) {
	out.mark, out.digest = r.applied, r.log.tipAt(r.applied.Index).Digest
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
		if r.world.IsSending(r.machineOf(p), Bulk) { // a line that has stopped loses its frames
			out.movedAt = r.now
		} else if r.now-max(out.movedAt, out.lastSentAt) > resendTicks {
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
	var read page
	var err error
	spans := out.spans
	r.inOrder(func() error {
		read, err = readPage(r.state.State, spans, r.limits.Piece)
		return nil
	}, func() {
		if out.scanning = false; p.outgoing != out {
			return
		} else if err != nil { // the rest of the state still serves
			r.state.met(err)
			out.failure = fmt.Errorf("copying the state to a replica: %w", err)
			return
		}
		if out.spans = spans[read.finished:]; read.next != nil {
			out.spans[0].from = read.next
		}
		if out.scanned = len(out.spans) == 0; out.scanned {
			out.later = r.newChanges(r.log.tipAt(r.applied.Index))
		}
		r.markOutgoing(out)
		r.enqueue(p, read.ends, read.rows)
	})
}

// page is the start of some spans.
type page struct {
	ends, rows []kv.Pair // as in a piece
	finished   int       // spans
	next       []byte    // where the one after those goes on, if it has been begun
}

func readPage(state State, spans []span, room int) (p page, _ error) {
	for p.finished < min(len(spans), mostSeeks) && room > 0 && p.next == nil {
		s, before := spans[p.finished], len(p.rows)
		if s.to == nil {
			values, err := state.Get(context.Background(), s.from)
			if err != nil {
				return p, err
			}
			p.rows = append(p.rows, kv.Pair{Key: s.from, Value: values[0]})
		} else {
			rows, next, err := state.Page(s.from, s.to, room)
			if err != nil {
				return p, err
			} else if next != nil {
				s.to = next
			}
			p.ends, p.rows, p.next = append(p.ends, kv.Pair{Key: s.from, Value: s.to}), append(p.rows, rows...), next
		}
		if room -= sizeOf(p.rows[before:]...); p.next == nil {
			p.finished++
		}
	}
	return p, nil
}

// forward adds writes that have just been applied to a snapshot. It leaves out values that the walk will come to,
// but no deletion, since the peer may have an older value to erase.
func (r *Replica) forward(p *peer, writes []kv.Pair) {
	out := p.outgoing
	if out == nil || out.scanned {
		return
	} else if out.queued > r.limits.backlog() { // the peer is slower than the writes
		r.endOutgoing(p, false)
		return
	}
	writes = slices.DeleteFunc(slices.Clone(writes), func(pair kv.Pair) bool { return pair.Value != nil && covers(out.spans, pair.Key) })
	for len(writes) > 0 || r.applied.Erase > out.mark.Erase {
		count := 0
		for size := 0; count < len(writes) && size < r.limits.Piece; count++ {
			size += sizeOf(writes[count])
		}
		if count == len(writes) {
			r.markOutgoing(out)
		}
		r.enqueue(p, nil, writes[:count])
		writes = writes[count:]
	}
}

func (r *Replica) enqueue(p *peer, ends, writes []kv.Pair) {
	out := p.outgoing
	f := frame{kind: kindPiece, writes: appendWrites(appendWrites(make([]byte, 0, sizeOf(ends...)+sizeOf(writes...)), ends), writes), piece: piece{
		Term: out.term, Copy: out.copy, Number: out.receipts + uint64(len(out.queue)), Mark: out.mark, Last: out.scanned,
		Digest: out.digest, Origin: r.log.Origin, Before: out.sum,
		Since: out.since, Newest: cmp.Or(r.applied.Ahead, r.applied.Position), Spans: uint32(len(ends)), Prefix: uint8(out.prefix),
	}}
	if out.sum = sumWith(out.sum, f.writes); f.piece.Number == 0 {
		f.leaps = r.log.leaps()
	}
	out.queue, out.queued = append(out.queue, f), out.queued+cost(f)
	r.pump(p)
}

func (r *Replica) receiveReceipt(p *peer, got receipt) {
	out := p.outgoing
	if out == nil || got.Copy != out.copy {
		return
	} else if got.Needless || got.TooNew || got.Forked {
		if r.endOutgoing(p, false); got.TooNew {
			p.missed = everything()
		}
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
		p.missed = out.later
		r.endOutgoing(p, true)
	} else {
		r.pump(p)
	}
}
