package core

import (
	"bytes"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// sharedOrigin is that of all the stores which an earlier release began.
const sharedOrigin = 5

// nameKey comes before all others, as in a real store.
var nameKey = []byte{1}

func nameIn(row kv.Pair) uint64 {
	if !bytes.Equal(row.Key, nameKey) || row.Value == nil {
		return 0
	}
	return uint64(row.Value[0])
}

// nameOf does as the package above does.
func nameOf(state State, saved raftlog.Record) uint64 {
	if saved.Origin != sharedOrigin {
		return 0
	} else if row, _ := ReadCommitted(state, saved, nameKey); row != nil {
		return uint64(row[0])
	}
	return 0
}

// asEarlierReleases returns a copy of a disk as that release would have left it.
func (s *sim) asEarlierReleases(original *disk, rows ...kv.Pair) *disk {
	d := original.image(s.dice)
	saved, _ := raftlog.Read(d, "")
	saved.Origin = sharedOrigin
	if raftlog.New(d, "").Replace(saved) != nil || d.state.Apply(rows) != nil || d.state.Sync() != nil {
		s.fail("the disk cannot be written")
	}
	return d
}

// upgrade starts all three on such disks, and returns copies of those.
func (s *sim) upgrade() (before [3]*disk) {
	s.settle(kv.Pair{Key: nameKey, Value: []byte{101}})
	s.settle() // which saves that the name is committed
	for i, m := range s.machines {
		m.cutPower()
		before[i] = s.asEarlierReleases(m.disk)
	}
	for i, m := range s.machines {
		m.startOn(before[i].image(s.dice))
	}
	s.settle()
	s.pass(time.Second)
	return before
}

func TestAnEarlierReleasesOtherStoreDoesNotWinWhileAPeerStarts(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, b *machine) {
		s.upgrade()
		a.cutPower()
		s.after(time.Second, a.start)
		leader.startOn(s.asEarlierReleases(trialDisks(1)[leader.id-1], kv.Pair{Key: nameKey, Value: []byte{103}}))
		s.pass(5 * time.Second)
		s.expect(s.commits(5*time.Second) && s.leader() != leader && a.has(secretKey) && b.has(secretKey), "it has won")
		s.expect(leader.disk.holds(trialText) && !leader.has(secretKey), "it has been overwritten")
	})
}

func TestAnUpgradedStoreShutsOutTheSharedOriginButNotItsOwnOldDisk(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, _ *machine) {
		before := s.upgrade()
		for _, m := range s.machines {
			s.expect(m.replica.holding().excludes(holding{origin: sharedOrigin, bound: true}), "any disk that runs the earlier release is believed")
		}
		leader.startOn(before[leader.id-1])
		s.settle()
		a.startOn(newDisk())
		s.settle()
	})
}

func TestSimulatedStormsWithDisksFromBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	playSeeds(t, []string{"write", "bad disk"}, nil, func(w *storm) {
		w.settle()
		for i, d := range w.upgrade() {
			w.after(0, func() { w.backups[i] = append(w.backups[i], d) })
		}
	})
}

func TestANameIsFoundInTheLogOnceItIsCommitted(t *testing.T) {
	entry, _ := Encode([]kv.Pair{{Key: nameKey, Value: []byte{101}}})
	for commit, want := range []uint64{0, 101} {
		saved := raftlog.Record{Head: raftlog.Head{Origin: sharedOrigin, Commit: uint64(commit)}, Entries: []*pb.Entry{{Index: new(uint64(1)), Data: entry}}}
		if got := nameOf(newDisk().state, saved); got != want {
			t.Errorf("with %d committed, the name is %d", commit, got)
		}
	}
}

func TestAReplacementOnTheEarlierReleaseIsFilledOnlyByASnapshot(t *testing.T) {
	t.Parallel()
	s := newSim(1, false, whole)
	s.settle()
	replaced, _ := s.leader().others()
	replaced.startOn(newDisk())
	r := replaced.replica
	r.log.Origin = sharedOrigin
	s.expect(s.await(20*time.Second, func() bool {
		for _, p := range r.peers { // it plays the earlier release, which greets without a postscript and takes no origin from a greeting
			p.holds.origin = r.log.Origin
			s.machines[p.id-1].replica.peer(r.id).holds = frame{greeting: greeting{Origin: r.log.Origin}}.holding()
		}
		return r.log.last() > 0 || s.counts["snapshot"] > 0
	}), "it is sent nothing")
	if s.expect(r.log.last() == 0, "it was filled from the log and kept its own origin, so its next greeting makes it foreign"); s.failure != nil {
		t.Error(s.failure)
	}
}

func TestASnapshotOfAnotherStoreIsRefusedThoughItsSenderShowsNoName(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, last, a, b *machine) {
		s.settle(kv.Pair{Key: nameKey, Value: []byte{101}})
		s.settle()
		trial, far := newDisk(), raftlog.Position{Term: 9, Index: 99}
		s.expect(raftlog.New(trial, "").Replace(raftlog.Record{Head: raftlog.Head{Term: far.Term, Commit: far.Index, Cut: far}}) == nil, "the disk cannot be written")
		for _, m := range s.machines {
			m.kill()
		}
		s.pass(Tick)
		s.mutant = nameless(last.id)
		a.startOn(s.asEarlierReleases(a.disk))
		b.startOn(s.asEarlierReleases(b.disk))
		last.startOn(s.asEarlierReleases(trial, kv.Pair{Key: []byte("trial"), Value: trialText}, Mark{Position: far}.Write()))
		last.disk.state.rows[string(nameKey)] = []byte{103} // which that release does not read as it starts
		s.expect(s.await(10*time.Second, last.replica.leads), "it never leads")
		s.pass(10 * time.Second)
		s.expect(a.has(secretKey) && b.has(secretKey) && s.commits(5*time.Second) && s.leader() != last, "it has won")
		s.expect(a.replica.Status().Members[last.id-1].Phase == Foreign && !last.has(secretKey), "it is not left alone")
		last.startOn(newDisk())
		s.settle()
	})
}
