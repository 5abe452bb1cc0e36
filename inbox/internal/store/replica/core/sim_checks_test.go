package core

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"go.etcd.io/raft/v3"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// record is what clients have been told, and what replicas have done. Each transaction that writes
// is a version, which follows the one that it read.
type record struct {
	parents  []int // of each version; version 0 is the empty store
	latest   int   // the newest that any client has been told of
	badDisks int
	digests  map[uint64]uint64 // of the state, by index
	tips     map[raftlog.Position]tip
	leaders  map[uint64]*raft.RawNode
	rosters  []Roster // by version
}

func newRecord() record {
	return record{rosters: []Roster{firstRoster}, parents: []int{0}, digests: map[uint64]uint64{}, tips: map[raftlog.Position]tip{}, leaders: map[uint64]*raft.RawNode{}}
}

var versionKey = []byte("m")

func versionIn(state *memory) int {
	version, _ := binary.Uvarint(state.rows[string(versionKey)])
	return int(version)
}

func (r *record) follows(version, earlier int) bool {
	for version > earlier {
		version = r.parents[version]
	}
	return version == earlier
}

// told checks that a call which succeeded saw all that had been confirmed when it began, in one line of versions.
func (s *sim) told(read, made, latestAtStart int) {
	if !s.follows(read, latestAtStart) {
		s.fail("a confirmed write is lost, or a read is stale: version %d lacks %d", read, latestAtStart)
	} else if s.follows(made, s.latest) {
		s.latest = made
	} else if !s.follows(s.latest, made) {
		s.fail("versions %d and %d were both confirmed, and neither follows the other", made, s.latest)
	}
}

// compare checks that all states which count as exact are the same at an index, however they came to it.
func (s *sim) compare(state *memory) {
	saved := state.rows[string(markKey)]
	marks := make([]Mark, len(saved)/binary.Size(Mark{}))
	_, _ = binary.Decode(saved, binary.BigEndian, marks)
	for _, mark := range marks {
		if mark.Ahead.Index > 0 || isTrials(state) {
			continue
		} else if earlier, known := s.digests[mark.Index]; known && earlier != state.digest(mark) {
			s.fail("two states differ at entry %d", mark.Index)
		}
		s.digests[mark.Index] = state.digest(mark)
	}
}

// inspect follows each step of a replica.
func (s *sim) inspect(m *machine) {
	r := m.replica
	if end := r.log.tip(); end != m.end {
		if m.end = end; end.rivals(s.tips[end.Position]) {
			s.counts["fork"]++
		}
		s.tips[end.Position] = end
	}
	if s.isBad != nil && r.doubt.Unmended {
		s.checkHold(r)
	}
	if r.paired && !m.paired {
		s.counts["pair"]++
	}
	if m.paired = r.paired; r.halted != nil && (!m.disk.strays || !errors.Is(r.halted, ErrStray)) {
		s.fail("replica %d halted: %v", m.id, r.halted)
	} else if r.log.bytes() > small.MaxLog()+4*small.Append+s.oversized {
		s.fail("replica %d's log has grown to %d bytes", m.id, r.log.bytes())
	} else if m.shown.State != nil && r.handed.Ahead.Index+r.applied.Ahead.Index > 0 {
		s.fail("replica %d serves a state that is not exact", m.id)
	} else if r.moving() == r.id {
		s.fail("replica %d has been sent its own move", m.id)
	} else if r.leads() {
		term := r.node.BasicStatus().GetTerm()
		if earlier := s.leaders[term]; earlier != nil && earlier != r.node {
			s.fail("term %d has two leaders", term)
		}
		s.leaders[term] = r.node
	}
}

// checkHold allows a hold for one bad disk only beside a replica that has yet to be filled, which looks like a second,
// or just after a return that its machine had yet to notice, which is one.
func (s *sim) checkHold(r *Replica) {
	isNew := func(p *peer) bool {
		return (!p.holds.bound && r.doubt.Reached.Term != 0 || p.end.Index == 0) && !s.isBad(r.machineOf(p))
	}
	s.expect(isNew(r.peers[0]) || isNew(r.peers[1]) || s.latest == 0 || s.now < s.unawareUntil, "a replica asks for a needless hold")
	s.expect(s.badDisks > 0, "a replica asks for a hold although no disk was ever bad")
	s.counts["hold"]++
	s.isBad = nil
}

// syncedCopies counts the disks that would have an entry after a power cut.
func (s *sim) syncedCopies(entry raftlog.Position) (copies int) {
	for _, m := range s.machines {
		saved, _ := raftlog.Read(m.disk.image(nil), "")
		log := storage{Head: saved.Head}
		if log.add(saved.Entries); log.holds(entry) || log.Cut.Index > entry.Index {
			copies++
		}
	}
	return copies
}

// transact makes a transaction as the package above does, if a machine thinks that it leads. With no writes it only reads.
func (m *machine) transact(writes ...kv.Pair) {
	s, p := m.sim, m.process
	if p == nil || p.shown.State == nil || len(writes) > 0 && p.busy || s.now < m.pausedUntil {
		return
	}
	term, read := p.shown.Term, versionIn(p.shown.State.(*memory))
	made, latest, badDisks := read, s.latest, s.badDisks
	readsLast := p.busy // as Get does. An Update that writes nothing reads first, but never beside another.
	done := func(err error) {
		if len(writes) > 0 {
			p.busy = false
		} else if err == nil && readsLast {
			read = versionIn(p.shown.State.(*memory))
			made = read
		}
		if err != nil {
			return
		} else if len(writes) > 0 && badDisks == s.badDisks && made%4 == 0 && s.syncedCopies(p.replica.applied.Position) < 2 {
			s.fail("a write was confirmed before two disks had synced it")
		}
		s.told(read, made, latest)
		s.counts[map[bool]string{true: "write", false: "read"}[len(writes) > 0]]++
	}
	if len(writes) == 0 {
		p.later(0, func() { p.replica.Confirm(term, done) })
		return
	}
	made, s.parents, p.busy = len(s.parents), append(s.parents, read), true
	entry, _ := Encode(append(writes, kv.Pair{Key: versionKey, Value: binary.AppendUvarint(nil, uint64(made))}))
	p.later(0, func() { p.replica.Commit(term, entry, done) })
}

func (s *sim) randomWrites() (writes []kv.Pair) {
	for _, key := range s.dice.Perm(20)[:1+s.dice.IntN(3)] {
		pair := kv.Pair{Key: []byte{byte(1 + 13*key), 'k'}}
		if s.manyKeys {
			pair.Key = []byte{byte(1 + 253*(key%2)), byte(255 - key/2%3), byte(255 - key/6)}
			for _, last := range s.dice.Perm(6)[:3] {
				writes = append(writes, kv.Pair{Key: append(bytes.Clone(pair.Key), byte(last)), Value: pick(s, nil, []byte{byte(s.dice.Uint32())})})
			}
		}
		if s.chance(0.8) {
			pair.Value = bytes.Repeat([]byte{byte(s.dice.Uint32())}, s.dice.IntN(100))
		}
		writes = append(writes, pair)
	}
	return writes
}

func (m *machine) reclaim(done func(error)) {
	if p := m.process; p != nil {
		p.later(0, func() { p.replica.Reclaim(p.shown.Term, done) })
	}
}

// load keeps every machine asked, about so often.
func (s *sim) load(gap time.Duration) {
	s.gap = gap
	for _, m := range s.all {
		if s.chance(0.7) {
			m.transact(s.randomWrites()...)
		} else {
			m.transact()
		}
	}
	s.after(s.upTo(2*gap), func() { s.load(s.gap) })
}

// commit repeats a transaction until it is confirmed.
func (s *sim) commit(limit time.Duration, writes ...kv.Pair) bool {
	tried := map[int]bool{}
	return s.await(limit, func() bool {
		for version := range tried {
			if s.follows(s.latest, version) {
				return true
			}
		}
		if m := s.leader(); m != nil && !m.busy && s.now >= m.pausedUntil {
			tried[len(s.parents)] = true
			m.transact(writes...)
		}
		return false
	})
}

// allHave reports whether every running replica has recovered, and applied a version.
func (s *sim) allHave(version int) bool {
	for _, m := range s.machines {
		if m.process != nil && (!m.recovered() || m.replica.log.Roster != s.roster || !s.follows(versionIn(m.replica.state.State.(*memory)), version)) {
			return false
		}
	}
	return true
}

// settle fails unless the group commits, and every running replica catches up.
func (s *sim) settle(writes ...kv.Pair) {
	if !s.commit(30*time.Second, append(writes, kv.Pair{Key: []byte("settled")})...) {
		s.fail("the group is stuck")
	}
	if latest := s.latest; !s.await(time.Minute, func() bool { return s.allHave(latest) }) {
		s.fail("a replica is stuck")
	}
}

var secretKey, secret = []byte("secret"), []byte("the source is the minister's driver")

// erased reports whether the secret is on no running machine's disk.
func (s *sim) erased() bool {
	for _, m := range s.all {
		if m.process != nil && m.disk.holds(secret) {
			return false
		}
	}
	return true
}

// checkErasing deletes the secret, and asks once for erasing.
func (s *sim) checkErasing(limit time.Duration) {
	if !s.commit(10*time.Second, kv.Pair{Key: secretKey}) {
		s.fail("the group is stuck")
		return
	}
	s.leader().reclaim(func(error) {})
	if s.pass(limit); !s.erased() {
		s.fail("what was deleted is still on a disk after %v", limit)
	}
}
