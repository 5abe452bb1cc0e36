package core

import (
	"bytes"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// A snapshot is written over the state, so what it deletes can be erased at once. If it is given up, each key has
// a value that it had at some committed entry, from the mark on. Another snapshot or the log makes such a state
// exact again, since an entry's writes do not depend on what they replace. Nobody reads it meanwhile: a leader
// serves only once it has applied an entry of its own term. The log, on which votes rest, keeps its end until the last.

// maxJobs keeps a peer from beginning snapshots faster than their pieces are written.
const maxJobs = 16

// incoming is a snapshot that is being written. No entry is applied meanwhile, since it could undo a piece.
type incoming struct {
	from           *peer
	latest         piece  // the last that was taken
	taken, written uint64 // pieces
	sum            uint32 // of those taken
	unwritten      int    // bytes
	changed        *changes
	leaps          []leap
	movedAt        int
	offered        bool // entries since the last piece, as a leader does that has given it up
}

func (r *Replica) receivePiece(p *peer, head piece, leaps []leap, encoded []byte) {
	r.Flush()
	if r.view.Leader != p.id || r.view.Term != head.Term || r.log.Origin != head.Origin {
		return
	}
	pairs, err := parseWrites(encoded)
	if err != nil || uint64(head.Spans) > uint64(len(pairs)) {
		return
	}
	if head.Number == 0 && head.Copy > p.lastCopy && r.jobs < maxJobs {
		r.beginIncoming(p, head, leaps)
	}
	in := r.incoming
	if in == nil || in.from != p || in.latest.Copy != head.Copy {
		return
	} else if head.Number < in.written {
		r.sendReceipt(in)
	}
	if head.Number != in.taken || in.taken > 0 && in.latest.Last || in.unwritten >= r.limits.window() {
		return
	} else if head.Before != in.sum {
		r.incoming = nil
		r.send(p, Control, frame{kind: kindReceipt, receipt: receipt{Copy: head.Copy, Forked: true}})
		return
	}
	in.sum = sumWith(in.sum, encoded)
	r.takePiece(in, head, pairs, overhead+len(encoded))
}

func (r *Replica) sendReceipt(in *incoming) {
	r.send(in.from, Control, frame{kind: kindReceipt, receipt: receipt{Copy: in.latest.Copy, Pieces: in.written}})
}

// beginIncoming refuses a snapshot unless the log has the entry that it builds on, and lacks the one that it brings.
func (r *Replica) beginIncoming(p *peer, first piece, leaps []leap) {
	if r.incoming = nil; r.log.history().straysFrom(leaps) {
		r.halt(ErrStray)
		return
	}
	for _, won := range []tip{first.Since, {first.Mark.Position, first.Digest}} {
		if won.Index > r.log.Commit && r.log.tipAt(won.Index).rivals(won) {
			r.dropFrom(won.Index)
			return
		}
	}
	has := func(entry raftlog.Position) bool { return entry.Index <= r.log.Commit || r.log.holds(entry) }
	committed := first.Since.Position
	if has(first.Mark.Position) {
		committed = first.Mark.Position
	} else if last := r.log.last(); r.log.end().Term == first.Mark.Term && last > max(r.log.Commit, committed.Index) { // one leader wrote both
		committed = r.log.at(last - 1) // the last may have a rival
	}
	if committed.Index > 0 && has(committed) {
		r.offer(p, first.Term, committed)
	}
	if needless, tooNew := has(first.Mark.Position), !has(first.Since.Position); needless || tooNew {
		r.send(p, Control, frame{kind: kindReceipt, receipt: receipt{Copy: first.Copy, Needless: needless, TooNew: tooNew}})
		return
	}
	for _, other := range r.peers { // it may have led a moment ago
		r.endOutgoing(other, false)
	}
	if r.halted == nil {
		p.lastCopy, r.incoming = first.Copy, &incoming{from: p, latest: first, leaps: leaps, changed: r.newChanges(first.Since), movedAt: r.now}
		r.incoming.changed.shorten(int(first.Prefix))
	}
}

func (r *Replica) takePiece(in *incoming, head piece, pairs []kv.Pair, size int) {
	erases := head.Mark.Erase > in.latest.Mark.Erase
	in.latest, in.taken, in.unwritten, in.movedAt = head, in.taken+1, in.unwritten+size, r.now
	in.offered = false
	in.changed.addWrites(pairs)
	r.handed.expect(head.Newest)
	mark, next := r.handed, head.Mark
	next.expect(mark.Ahead)
	r.inOrder(func() error {
		if !head.Last {
			return r.patch(pairs[:head.Spans], pairs[head.Spans:], mark.Write(), mark.Write())
		} else if err := r.patch(pairs[:head.Spans], pairs[head.Spans:], mark.Write(), writeMarks(mark, next)); err != nil {
			return err
		}
		return r.state.Sync()
	}, func() {
		if r.applied, r.state.due = mark, r.state.due || erases; r.incoming != in {
			return
		}
		in.written, in.unwritten, in.movedAt = in.written+1, in.unwritten-size, r.now
		if head.Last {
			in.latest.Mark = next
			r.offer(in.from, head.Term, next.Position)
			r.incoming = nil
			r.sendReports()
		}
		r.sendReceipt(in)
	})
}

// patch makes some writes, and deletes all other keys in some spans. It runs in a job, and may take several steps.
func (r *Replica) patch(spans, writes []kv.Pair, meanwhile, finally kv.Pair) error {
	var stale []kv.Pair
	size := 0
	for _, s := range spans {
		for from := s.Key; from != nil; {
			page, next, err := r.state.Page(from, s.Value, r.limits.Piece)
			if from = next; err != nil {
				return err
			}
			for _, row := range page {
				if _, kept := slices.BinarySearchFunc(writes, row.Key, func(w kv.Pair, key []byte) int { return bytes.Compare(w.Key, key) }); !kept {
					stale, size = append(stale, kv.Pair{Key: row.Key}), size+overhead
				}
			}
			if size >= r.limits.Piece {
				if err := r.state.apply(append(stale, meanwhile)); err != nil {
					return err
				}
				stale, size = nil, 0
			}
		}
	}
	return r.state.apply(slices.Concat(stale, writes, []kv.Pair{finally}))
}

// holdsBack keeps a message from making the replica apply entries over a snapshot. A later leader's ends the snapshot.
func (r *Replica) holdsBack(m *pb.Message) bool {
	if r.incoming == nil || m.GetTerm() != r.incoming.latest.Term {
		return false
	}
	r.incoming.offered = r.incoming.offered || m.GetType() == pb.MsgApp
	m.Commit = nil
	return m.GetType() == pb.MsgApp
}

// tickIncoming waits for any time while the sender may still be sending, since its line may be slow.
func (r *Replica) tickIncoming() {
	if in := r.incoming; in != nil && (in.latest.Term != r.log.Term || r.now-in.movedAt > abandonTicks && (in.offered || r.view.Leader != in.from.id)) {
		r.incoming = nil
	}
}

// offer tells Raft that an entry is committed. If the log lacks it, a snapshot up to there must be whole and synced.
func (r *Replica) offer(from *peer, term uint64, entry raftlog.Position) {
	defer r.haltOnPanic()
	r.Flush()
	r.step(&pb.Message{Type: pb.MsgSnap.Enum(), From: new(from.id), To: new(r.id), Term: &term, Snapshot: snapshotAt(entry)})
	r.Flush()
}

// install makes the log begin where the snapshot on offer ends. The state has both marks, and fits either log.
func (r *Replica) install() {
	in, mark := r.incoming, r.incoming.latest.Mark
	for _, p := range r.peers {
		missed := r.missedBy(p, r.applied.Index)
		r.noteEntries(missed, r.applied.Index)
		missed.merge(in.changed)
	}
	r.state.due = r.state.due || mark.Erase > r.applied.Erase
	r.log.cutLeaps = leapsThrough(in.leaps, mark.Position)
	r.log.restart(tip{mark.Position, in.latest.Digest}, nil)
	r.incoming, r.handed, r.applied, r.durable = nil, mark, mark, mark.Index
	r.rewrite()
}
