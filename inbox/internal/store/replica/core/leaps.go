package core

import (
	"encoding/binary"
	"slices"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// Two replicas that go on without a third may give up commits that only the third has. Their terms then leap, so their log
// shows where that was. Each leap outlasts the log's cuts, and is passed on with every snapshot. So a replica can compare
// its commit with a leader's history before it takes a snapshot, just as it does before it takes an entry.

const (
	termLeap = 1 << 10
	// maxLeaps are remembered, the latest.
	maxLeaps = 1 << 10
)

// drawLeap returns how far a term leaps, so that the third's log does not win if it returns. With evidence of a loss,
// the third may itself have leapt unseen, so this leap is far longer, and unlike any other.
func (r *Replica) drawLeap(against Evidence) uint64 {
	if against == 0 {
		return termLeap
	}
	return termLeap*termLeap + r.rand.Uint64N(termLeap*termLeap)
}

// leap says that the entry after From is of a much later Term.
type leap struct {
	From tip
	Term uint64
}

// excludes reports whether a history with this leap cannot have an entry.
func (l leap) excludes(entry tip) bool {
	if entry.Index > l.From.Index {
		return entry.Term < l.Term
	}
	return entry.Term > l.From.Term || entry.rivals(l.From)
}

// leaps returns those of the whole history, in order.
func (s *storage) leaps() []leap {
	all := slices.Clone(s.cutLeaps)
	for index := s.Cut.Index; index < s.last(); index++ {
		if next := s.at(index + 1); next.Term >= s.at(index).Term+termLeap {
			all = append(all, leap{s.tipAt(index), next.Term})
		}
	}
	return all[max(0, len(all)-maxLeaps):]
}

// leapsThrough drops the leaps that come after an entry.
func leapsThrough(all []leap, entry raftlog.Position) []leap {
	return slices.DeleteFunc(all, func(l leap) bool { return l.From.Index >= entry.Index })
}

// straysFrom reports whether this replica has a commit that a leader with some leaps has given up.
func (r *Replica) straysFrom(leaders []leap) bool {
	commit := r.log.tipAt(r.log.Commit)
	return slices.ContainsFunc(leaders, func(l leap) bool { return l.excludes(commit) })
}

func appendLeaps(b []byte, leaps []leap) []byte {
	b, _ = binary.Append(binary.BigEndian.AppendUint16(b, uint16(len(leaps))), binary.BigEndian, leaps) // their size is fixed
	return b
}

func parseLeaps(b []byte) (leaps []leap, rest []byte, _ error) {
	if len(b) < 2 || binary.BigEndian.Uint16(b) > maxLeaps {
		return nil, nil, errFrame
	}
	leaps = slices.Grow(leaps, int(binary.BigEndian.Uint16(b)))[:binary.BigEndian.Uint16(b)]
	size, err := binary.Decode(b[2:], binary.BigEndian, leaps)
	if err != nil {
		return nil, nil, errFrame
	}
	return leaps, b[2+size:], nil
}
