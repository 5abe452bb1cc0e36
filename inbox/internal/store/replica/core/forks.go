package core

import (
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// A leader that has gone back can write a second entry with the term and index of one that it has forgotten. At most
// one of the two is ever committed, since every replica that counts must hear of it, and none hears of both. Such a fork
// is one entry long, since a leader proposes nothing until its log is committed. So a digest of that entry shows it.

// tip names an entry with its contents. The Digest ends with the entry's first byte, and is 0 if it is not known.
type tip struct {
	raftlog.Position
	Digest uint64
}

// authorShift puts a leader's ID into the first byte of its entries.
const authorShift = 4

// emptyDigest is that of an entry without data.
const emptyDigest = 1

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func tipOf(entry *pb.Entry) tip {
	t, data := tip{raftlog.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}, emptyDigest}, entry.Data
	if len(data) > 0 {
		t.Digest = uint64(crc32.Checksum(data, castagnoli))<<32 | uint64(uint32(len(data))<<8) | uint64(data[0])
	}
	return t
}

func (t tip) author() ID { return ID(byte(t.Digest) &^ warned >> authorShift) }

func (t tip) rivals(other tip) bool {
	return t.Position == other.Position && t.Digest != other.Digest && t.Digest != 0 && other.Digest != 0
}

// loses reports whether the three logs' ends show that one of two rivals was never committed. A committed entry is on
// two disks. If only one still has it, then its author has gone back, and only that one has the rival.
func (r *Replica) loses(t tip) bool {
	ends := map[ID]tip{r.id: r.log.tip(), r.peers[0].id: r.peers[0].end, r.peers[1].id: r.peers[1].end}
	support := map[tip]int{}
	for id, end := range ends {
		if support[end] += 2; id == end.author() {
			support[end]--
		}
	}
	for _, end := range ends {
		if end.rivals(t) && support[end] > support[t] {
			return true
		}
	}
	return false
}

// fallsShort reports whether a log with some end may lack a commit that another has.
func (r *Replica) fallsShort(end, other tip) bool {
	return end.Before(other.Position) || end.rivals(other) && !r.loses(other)
}

// hasGoneBack reports whether a peer has an entry of this leader's that it does not know.
func (r *Replica) hasGoneBack(peers tip) bool {
	return r.leads() && peers.Term == r.log.Term && peers.Index > r.log.Commit && !r.log.holdsTip(peers)
}

// fits compares a leader's message with the log, and reports whether Raft may have it. The digest is that of the entry
// before those of an append, or of the one that a heartbeat commits.
func (r *Replica) fits(m *pb.Message, f frame) bool {
	if !isLeaders(m) {
		return true
	} else if r.Flush(); r.node == nil || m.GetTerm() < r.log.Term {
		return true
	} else if commit := r.log.at(r.log.Commit); commit.Term < m.GetTerm() && commit.Index > f.stamp.End.Index {
		r.halt(ErrStray) // Raft would acknowledge that leader's next entries unseen
		return false
	} else if len(f.leaps) > 0 && r.log.history().straysFrom(f.leaps) {
		r.halt(ErrStray)
		return false
	}
	first := tip{raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}, f.digest}
	if m.GetType() == pb.MsgHeartbeat {
		if first.Index = m.GetCommit(); !r.log.holdsTip(first) {
			m.Commit = nil
		}
		return true
	}
	for r.out && len(m.Entries) > 0 && m.Entries[len(m.Entries)-1].GetIndex() > m.GetCommit() { // it could side with a rival
		m.Entries = m.Entries[:len(m.Entries)-1]
	}
	fit := r.fitsEntry(m, first)
	for _, entry := range m.Entries {
		if at := entry.GetIndex(); fit && (at <= r.log.last() || at > m.GetCommit() || at == r.peers[0].floor.Index || at == r.peers[1].floor.Index || at == r.heardOf.Index) {
			fit = r.fitsEntry(m, tipOf(entry))
		}
	}
	return fit
}

// fitsEntry drops a rival of an entry that has won, and refuses one that has not.
func (r *Replica) fitsEntry(m *pb.Message, theirs tip) bool {
	won, own := theirs.Term < m.GetTerm() || theirs.Index <= m.GetCommit(), r.log.tipAt(theirs.Index)
	switch differs := own.rivals(theirs) || own.Index > 0 && own.Term != theirs.Term; {
	case differs && own.Index <= r.log.Commit:
		if own.Term < m.GetTerm() {
			r.halt(ErrStray)
		}
		return false
	case won && own.rivals(theirs):
		r.dropFrom(own.Index)
	}
	bars := func(floor tip) bool { // a later entry of that term follows one that was committed in this place
		return floor.rivals(theirs) || floor.Term == theirs.Term && floor.Index > theirs.Index && own.Index == 0
	}
	return won || !own.rivals(theirs) && !bars(r.peers[0].floor) && !bars(r.peers[1].floor) && !r.heardOf.rivals(theirs)
}

// dropFrom ends the log before an entry, which Raft would take for its rival.
func (r *Replica) dropFrom(index uint64) {
	r.log.truncate(index)
	if r.rewrite(); r.halted == nil {
		r.join()
	}
}
