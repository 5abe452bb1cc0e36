package core

import (
	"errors"
	"fmt"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// UnknownFree stands for the space of a replica that has not yet reported any.
const UnknownFree = math.MaxInt64

// maxFailedMeasures of the free space in a row halt a replica. Until then the last figure stands.
const maxFailedMeasures = 20

// applier hands committed entries to the state. That is done in jobs, so that a database which pauses stops no heartbeat.
type applier struct {
	state           *heldState
	handed, applied Mark
	jobs, movedAt   int // how many are unfinished, and since when none has ended
	free            int64
	measuring       bool
	failedMeasures  int
}

// inOrder runs work in a job. The replica halts if that fails, and otherwise calls then.
func (r *Replica) inOrder(work func() error, then func()) {
	if r.jobs++; r.jobs == 1 {
		r.movedAt = r.now
	}
	r.world.InOrder(func() func() {
		err := work()
		return func() {
			if r.jobs, r.movedAt = r.jobs-1, r.now; err != nil {
				r.halt(fmt.Errorf("writing the replica's state: %w", err))
			} else if r.halted == nil {
				then()
			}
		}
	})
}

// stalledFor returns for how many ticks the state has had work, and finished none.
func (r *Replica) stalledFor() int {
	if r.jobs == 0 {
		return 0
	}
	return r.now - r.movedAt
}

func (r *Replica) stuck() bool { return r.stalledFor() > stuckTicks }

func (r *Replica) apply(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	var writes []kv.Pair
	mark := r.handed
	for _, entry := range entries {
		more, err := mark.pass(entry)
		if err != nil {
			r.halt(fmt.Errorf("entry %d is unreadable, or of a later release: %w", entry.GetIndex(), err))
			return
		}
		if r.unreported += overhead + len(entry.Data); len(writes) == 0 {
			writes = more
		} else {
			writes = append(writes, more...)
		}
	}
	if mark.Erase > r.handed.Erase || r.unreported > r.limits.Cut/8 { // the peers' cuts wait for this
		r.sendReports()
	}
	r.handed, r.incoming = mark, nil
	r.inOrder(func() error { return r.state.apply(append(writes, mark.Write())) }, func() {
		r.finishMove(mark.Index)
		r.applied, r.state.due = mark, r.state.due || mark.Erase > r.applied.Erase
		for _, p := range r.peers {
			r.forward(p, writes)
		}
		r.committed()
	})
}

// pass moves a mark over the next entry, and returns its writes.
func (m *Mark) pass(entry *pb.Entry) (writes []kv.Pair, err error) {
	m.Position = raftlog.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	if m.Index >= m.Ahead.Index {
		m.Ahead = raftlog.Position{}
	}
	switch data := entry.Data; {
	case len(data) == 0:
	case data[0]&kindMask == entryErase:
		m.Erase = m.Index
	case data[0]&kindMask == entryWrites:
		writes, err = parseWrites(data[1:])
	case data[0]&kindMask == entryMove: // see finishMove
		if _, ok := parseMove(data); !ok {
			err = errWrites
		}
	default:
		err = errWrites
	}
	if slices.ContainsFunc(writes, func(pair kv.Pair) bool { return pair.Value == nil }) {
		m.Deleted = m.Index
	}
	return writes, err
}

// measureFree also shows whether an idle state still answers.
func (r *Replica) measureFree() {
	if r.measuring {
		return
	}
	r.measuring = true
	var free int64
	var failure error
	r.inOrder(func() error {
		free, failure = r.state.Free()
		return nil
	}, func() {
		if r.measuring = false; failure == nil {
			r.free, r.failedMeasures = free, 0
		} else if r.failedMeasures++; r.failedMeasures == maxFailedMeasures {
			r.halt(fmt.Errorf("measuring the disk's free space: %w", failure))
		}
	})
}

// heldState is a state, and what has been found out about it.
type heldState struct {
	State
	broken error // a job has failed, which only jobs know at first
	damage error // a part cannot be read

	due        bool // a reclaiming has been asked for since the last began
	reclaiming bool
	failure    error // of the last reclaiming
	retryAt    int
}

// met notes a failure if it is damage.
func (s *heldState) met(failure error) {
	if errors.Is(failure, kv.ErrDamaged) {
		s.damage = failure
	}
}

// apply refuses all writes after one has failed, or their mark would hide the gap.
func (s *heldState) apply(writes []kv.Pair) error {
	if s.broken == nil {
		s.broken = s.Apply(writes)
	}
	return s.broken
}
