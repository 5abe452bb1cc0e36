package core

import (
	"encoding/binary"
	"slices"
	"sort"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// Two replicas that go on without a third may give up commits that only the third has. Their terms then leap, so their log
// shows where that was. Each leap outlasts the log's cuts. Greetings carry the leaps, and so does all with which a leader
// begins to change a log. Replicas of which one has given up what the other keeps have no link, and the odd one halts.

const (
	termLeap = 1 << 10
	// heldLeap is the least with evidence of a loss, when the third may be ahead by any number of terms.
	heldLeap = termLeap * termLeap
	// maxLeaps are remembered, the latest.
	maxLeaps = 1 << 10
)

// drawLeap returns how far a term leaps. The third may have leapt unseen, without another, and that leap must differ.
func (r *Replica) drawLeap(without ID, against Evidence) uint64 {
	if against == 0 {
		return termLeap * without
	}
	return heldLeap + r.rand.Uint64N(heldLeap)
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
	for from := s.Cut; from.Index < s.last(); {
		next := s.Cut.Index + 1 + uint64(sort.Search(len(s.entries), func(i int) bool { return s.entries[i].GetTerm() > from.Term }))
		if next > s.last() {
			break
		} else if s.at(next).Term >= from.Term+termLeap {
			all = append(all, leap{s.tipAt(next - 1), s.at(next).Term})
		}
		from = s.at(next)
	}
	return all[max(0, len(all)-maxLeaps):]
}

// leapsThrough drops the leaps that come after an entry.
func leapsThrough(all []leap, entry raftlog.Position) []leap {
	return slices.DeleteFunc(all, func(l leap) bool { return l.From.Index >= entry.Index })
}

// history is what replicas of one store compare. Its leaps are committed.
type history struct {
	commit, end tip
	leaps       []leap
}

func (s *storage) history() history {
	return history{s.tipAt(s.Commit), s.tip(), leapsThrough(s.leaps(), s.at(s.Commit))}
}

// straysFrom reports whether a history keeps an entry that another's leaps have given up. That an entry is committed
// is synced only with the next. So one that may have been committed is kept too.
func (h history) straysFrom(others []leap) bool {
	return h.commit.Index > 0 && slices.ContainsFunc(others, func(l leap) bool {
		return l.excludes(h.commit) || h.bypasses(l) || h.endsInAWritePast(l)
	})
}

// endsInAWritePast leaves out an entry that a later leader had done without, and a leader's empty first one.
func (h history) endsInAWritePast(l leap) bool {
	return l.excludes(h.end) && !h.end.Before(l.From.Position) && (h.end.Digest != emptyDigest || h.end.Index != l.From.Index+1)
}

// bypasses reports whether a history has gone on from a leap's place without that leap.
func (h history) bypasses(l leap) bool {
	forgotten := len(h.leaps) > maxLeaps/2 && l.From.Index < h.leaps[0].From.Index
	return h.commit.Index > l.From.Index && !forgotten &&
		!slices.ContainsFunc(h.leaps, func(own leap) bool { return own.Term == l.Term && own.From.Position == l.From.Position })
}

// disowns reports whether one replica has given up what another of its store keeps.
func (h holding) disowns(other holding) bool {
	return h.origin == other.origin && !h.excludes(other) && other.history.straysFrom(h.history.leaps)
}

// hasParted compares a peer's greeting with this replica's history, and halts the one whose entries were given up.
// If each has given up the other's, the third decides.
func (r *Replica) hasParted(p *peer) bool {
	own := r.holding()
	own.history = r.log.history()
	disowned, disowns := p.holds.disowns(own), own.disowns(p.holds)
	if disowned && (!disowns || r.other(p).holds.disowns(own)) {
		r.halt(ErrStray)
	}
	return disowned || disowns
}

// hasLeaptSince reports whether a link's greetings may lack a leap.
func (r *Replica) hasLeaptSince(p *peer) bool {
	return r.log.at(r.log.Commit).Term >= p.linkedIn+termLeap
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
