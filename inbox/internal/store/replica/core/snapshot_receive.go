package core

import pb "go.etcd.io/raft/v3/raftpb"

// incoming is a snapshot that is being written to a new state, beside the old one.
type incoming struct {
	from           *peer
	state          *heldState
	latest         piece  // the last that was taken
	taken, written uint64 // pieces
	unwritten      int    // bytes
	movedAt        int
}

func (r *Replica) receivePiece(p *peer, head piece, encoded []byte) {
	r.Flush()
	if r.view.Leader != p.id || r.view.Term != head.Term {
		return
	}
	if head.Number == 0 && head.Copy > p.lastCopy && r.jobs < maxJobs {
		p.lastCopy = head.Copy
		r.beginIncoming(p, head)
	}
	in := r.incoming
	if in == nil || in.from != p || in.latest.Copy != head.Copy {
		return
	} else if head.Number < in.written {
		r.send(p, Control, frame{kind: kindReceipt, receipt: receipt{head.Copy, in.written}})
	}
	if head.Number != in.taken || in.taken > 0 && in.latest.Last || in.unwritten >= r.limits.window() {
		return
	}
	writes, err := parseWrites(encoded)
	if err != nil {
		return
	}
	in.latest, in.taken, in.unwritten, in.movedAt = head, in.taken+1, in.unwritten+overhead+len(encoded), r.now
	r.inOrder(func() error {
		if !head.Last {
			return in.state.apply(writes)
		} else if err := in.state.apply(append(writes, head.Mark.Write())); err != nil {
			return err
		}
		return in.state.Sync()
	}, func() {
		if r.incoming != in {
			return
		}
		in.written, in.unwritten, in.state.erase = in.written+1, in.unwritten-overhead-len(encoded), head.Mark.Erase
		if head.Last {
			r.offer(in)
		}
		r.send(p, Control, frame{kind: kindReceipt, receipt: receipt{head.Copy, in.written}})
	})
}

// maxJobs keeps a peer from beginning snapshots faster than they can be removed.
const maxJobs = 16

func (r *Replica) beginIncoming(p *peer, first piece) {
	r.dropIncoming()
	r.generations++
	state := &heldState{generation: r.generations, erased: first.Mark.Erase}
	r.incoming = &incoming{from: p, state: state, latest: first, movedAt: r.now}
	r.inOrder(func() error {
		state.State, state.broken = r.world.NewState(state.generation)
		return state.broken
	}, func() {})
}

func (r *Replica) tickIncoming() {
	if in := r.incoming; in != nil && (in.latest.Term != r.log.Term || r.now-in.movedAt > abandonTicks) {
		r.dropIncoming()
	}
}

func (r *Replica) dropIncoming() {
	if r.incoming != nil {
		r.remove(r.incoming.state)
		r.incoming = nil
	}
}

func (r *Replica) remove(s *heldState) {
	r.inOrder(func() error {
		if s.broken != nil { // the replica has halted, and its next start removes what is left
			return nil
		}
		return s.Remove()
	}, func() {})
}

// offer shows Raft a snapshot that is whole and synced. It has no use for one that its log has caught up with.
func (r *Replica) offer(in *incoming) {
	defer r.haltOnPanic()
	r.Flush()
	r.step(&pb.Message{
		Type: pb.MsgSnap.Enum(), From: new(in.from.id), To: new(r.id), Term: new(in.latest.Term), Snapshot: snapshotAt(in.latest.Mark.Position),
	})
	r.Flush()
	r.dropIncoming()
	r.sendReports()
}

// install puts the snapshot on offer in the state's place. The log names its state, so one rename changes both.
func (r *Replica) install() {
	in, old := r.incoming, r.state
	mark := in.latest.Mark
	r.log.restart(mark.Position, nil)
	r.log.Origin, r.log.Generation = in.latest.Origin, in.state.generation
	r.incoming, r.state, r.handed, r.applied, r.durable = nil, in.state, mark, mark, mark.Index
	if r.rewrite(); r.halted == nil {
		r.remove(old)
	}
}
