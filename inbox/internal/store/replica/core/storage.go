package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// overhead is about the memory that an entry or a piece takes besides its data.
const overhead = 128

// storage is the synced log, in memory.
type storage struct {
	raftlog.Head
	entries   []*pb.Entry
	sums      []int // the bytes up to and including each entry
	digests   []uint64
	cutDigest uint64
	cutLeaps  []leap
}

func voters() *pb.ConfState { return &pb.ConfState{Voters: []uint64{1, 2, 3}} }

func snapshotAt(p raftlog.Position) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &p.Index, Term: &p.Term, ConfState: voters()}}
}

func (s *storage) last() uint64 { return s.Cut.Index + uint64(len(s.entries)) }

func (s *storage) end() raftlog.Position { return s.at(s.last()) }

// at takes an index from the cut to the end.
func (s *storage) at(index uint64) raftlog.Position {
	if index == s.Cut.Index {
		return s.Cut
	}
	return raftlog.Position{Term: s.entries[index-s.Cut.Index-1].GetTerm(), Index: index}
}

func (s *storage) holds(p raftlog.Position) bool {
	return s.Cut.Index <= p.Index && p.Index <= s.last() && s.at(p.Index) == p
}

func (s *storage) tip() tip { return s.tipAt(s.last()) }

// tipAt returns the zero tip for an index that is not from the cut to the end.
func (s *storage) tipAt(index uint64) tip {
	switch {
	case index < s.Cut.Index || index > s.last():
		return tip{}
	case index == s.Cut.Index:
		return tip{s.Cut, s.cutDigest}
	}
	return tip{s.at(index), s.digests[index-s.Cut.Index-1]}
}

func (s *storage) holdsTip(t tip) bool { return s.holds(t.Position) && !s.tipAt(t.Index).rivals(t) }

func (s *storage) bytesThrough(index uint64) int {
	if index = min(index, s.last()); index <= s.Cut.Index {
		return 0
	}
	return s.sums[index-s.Cut.Index-1]
}

func (s *storage) bytes() int { return s.bytesThrough(s.last()) }

func (s *storage) bytesAfter(index uint64) int { return s.bytes() - s.bytesThrough(index) }

// add replaces any entries at the same or a later index.
func (s *storage) add(entries []*pb.Entry) {
	if len(entries) > 0 && entries[0].GetIndex() <= s.last() {
		s.truncate(entries[0].GetIndex())
	}
	for _, entry := range entries {
		s.sums = append(s.sums, s.bytes()+overhead+len(entry.Data))
		s.entries, s.digests = append(s.entries, entry), append(s.digests, tipOf(entry).Digest)
	}
}

// truncate drops the entries from an index on.
func (s *storage) truncate(index uint64) {
	kept := index - s.Cut.Index - 1
	s.entries, s.sums, s.digests = slices.Clip(s.entries[:kept]), s.sums[:kept], s.digests[:kept] // Raft may still hold the others
}

// restart makes the log begin after a position.
func (s *storage) restart(cut tip, entries []*pb.Entry) {
	s.Cut, s.cutDigest, s.entries, s.sums, s.digests = cut.Position, cut.Digest, nil, nil, nil
	s.add(entries)
}

func (s *storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.Term), Vote: new(s.Vote), Commit: new(s.Commit)}, voters(), nil
}

func (s *storage) Entries(from, to, bytes uint64) ([]*pb.Entry, error) {
	if from <= s.Cut.Index {
		return nil, raft.ErrCompacted
	} else if to > s.last()+1 {
		return nil, raft.ErrUnavailable
	}
	end := min(from+1, to)
	for end < to && end-from < maxEntries/2 && uint64(s.bytesThrough(end)-s.bytesThrough(from-1)) <= bytes {
		end++
	}
	return slices.Clip(s.entries[from-s.Cut.Index-1 : end-s.Cut.Index-1]), nil
}

func (s *storage) termAt(index uint64) (uint64, error) {
	if index < s.Cut.Index {
		return 0, raft.ErrCompacted
	} else if index > s.last() {
		return 0, raft.ErrUnavailable
	}
	return s.at(index).Term, nil
}

func (s *storage) LastIndex() (uint64, error) { return s.last(), nil }

func (s *storage) FirstIndex() (uint64, error) { return s.Cut.Index + 1, nil }

// Snapshot only lets Raft ask for one. What is sent is the state as it is when the copy ends.
func (s *storage) Snapshot() (*pb.Snapshot, error) {
	if s.Cut.Index == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return snapshotAt(s.Cut), nil
}

// raftStorage is a raft.Storage, which needs a method with the name of a field.
type raftStorage struct{ *storage }

func (s raftStorage) Term(index uint64) (uint64, error) { return s.termAt(index) }
