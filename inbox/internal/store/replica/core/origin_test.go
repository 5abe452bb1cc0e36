package core

import (
	"bytes"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

var trialText = []byte("this is only a trial")

// trialDisks are those of another group that began empty, and has had many terms.
func trialDisks(seed uint64) (disks [3]*disk) {
	s := newSim(^seed, false, whole)
	for range 4 {
		s.settle(kv.Pair{Key: []byte("trial"), Value: trialText})
		s.leader().start()
	}
	s.settle()
	for i, m := range s.machines {
		disks[i] = m.disk.image(s.dice)
	}
	return disks
}

func (m *machine) startOn(d *disk) {
	m.cutPower()
	m.disk = d
	m.start()
}

func (m *machine) has(key []byte) bool { return m.disk.state.rows[string(key)] != nil }

func TestADiskOfAnEarlierStoreNeitherWinsNorIsOverwritten(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, b *machine) {
		leader.startOn(trialDisks(1)[leader.id-1])
		s.pass(20 * time.Second)
		s.expect(s.commits(time.Second) && a.has(secretKey) && b.has(secretKey), "it has won")
		s.expect(leader.disk.holds(trialText) && !leader.has(secretKey), "it has been overwritten")
	})
}

// Such a disk counts as bad until the storm's end, when it is emptied.
func (w *storm) withDisksOfATrial() {
	w.settle()
	disks := trialDisks(w.dice.Uint64())
	w.after(w.upTo(10*time.Second), func() {
		for i, d := range disks {
			w.backups[i] = append(w.backups[i], d)
		}
	})
	w.after(20*time.Second+time.Nanosecond, func() {
		for _, m := range w.machines {
			if m.disk.holds(trialText) {
				m.startOn(newDisk())
			}
		}
	})
}

func TestSimulatedStormsWithDisksOfAnotherStore(t *testing.T) {
	t.Parallel()
	playSeeds(t, []string{"write", "bad disk"}, nil, (*storm).withDisksOfATrial)
}

func isTrials(state *memory) bool { return bytes.Equal(state.rows["trial"], trialText) }

func TestAnEmptyReplicaDoesNotChooseBetweenTwoStores(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, empty, other *machine) {
		other.startOn(convertedDisk(8))
		empty.startOn(newDisk())
		s.pass(3 * time.Second)
		s.expect(!s.await(20*time.Second, func() bool { return s.leader() != nil || len(empty.disk.state.rows) > 0 }), "it has chosen")
		s.expect(empty.replica.Status().Torn, "the status hides why")
		other.startOn(newDisk())
		s.settle()
		s.expect(leader.has(secretKey) && empty.has(secretKey), "the store is lost")
	})
}

func restoredDisk(founder uint64) *disk {
	d := convertedDisk(7)
	saved, _ := raftlog.Read(d, "")
	saved.Founder = founder
	if err := raftlog.New(d, "").Replace(saved); err != nil {
		panic(err)
	}
	return d
}

func TestRestoredReplicasAgreeThoughOnlyOneMetTheThirdsFirstDisk(t *testing.T) {
	t.Parallel()
	s := newSim(1, false, whole)
	early, late, third := s.machines[0], s.machines[1], s.machines[2]
	late.kill()
	early.startOn(restoredDisk(11))
	third.startOn(restoredDisk(33))
	s.pass(time.Second)
	third.startOn(newDisk())
	s.isolate(early, late, time.Second)
	late.startOn(restoredDisk(21))
	if s.settle(); s.failure != nil {
		t.Error(s.failure)
	}
}

func TestEmptyReplicasOfAGroupThatHasBegunBeginNoOtherStore(t *testing.T) {
	t.Parallel()
	s := unbegun()
	if s.commits(20*time.Second) || slices.ContainsFunc(s.machines[:], func(m *machine) bool { return !m.replica.Status().Lost }) {
		t.Error("they serve, or the status hides why not")
	}
	s.machines[2].startOn(convertedDisk(7))
	if s.settle(); s.failure != nil || !s.machines[0].has([]byte("lone")) {
		t.Errorf("they do not take the store: %v", s.failure)
	}
}

// ofTheFirstRelease returns a disk as it is opened, if its store had the origin that all once had, and some name.
func (s *sim) ofTheFirstRelease(original *disk, name uint64) *disk {
	d := original.image(s.dice)
	saved, _ := raftlog.Read(d, "")
	saved.Origin = 0
	TakeName(&saved.Head, name)
	s.expect(raftlog.New(d, "").Replace(saved) == nil, "the disk cannot be written")
	return d
}

func TestTheFirstReleasesStoresAreToldApartAsTheyOpen(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, last, a, b *machine) {
		own := s.ofTheFirstRelease(last.disk, 101)
		last.startOn(s.ofTheFirstRelease(trialDisks(1)[last.id-1], 103))
		a.startOn(s.ofTheFirstRelease(a.disk, 101))
		b.startOn(s.ofTheFirstRelease(b.disk, 101))
		s.expect(!s.await(10*time.Second, last.replica.leads) && s.commits(time.Second) && a.has(secretKey) && b.has(secretKey), "it has won")
		s.expect(last.disk.holds(trialText) && !last.has(secretKey), "it has been overwritten")
		last.startOn(own)
		s.settle()
	})
}

func TestANameIsFoundInTheLogOnceItIsCommitted(t *testing.T) {
	entry, _ := Encode([]kv.Pair{{Key: secretKey, Value: secret}})
	for commit, want := range [][]byte{nil, secret} {
		saved := raftlog.Record{Head: raftlog.Head{Commit: uint64(commit)}, Entries: []*pb.Entry{{Index: new(uint64(1)), Data: entry}}}
		if got, err := ReadCommitted(newDisk().state, saved, secretKey); err != nil || !bytes.Equal(got, want) {
			t.Errorf("with %d committed, it finds %q: %v", commit, got, err)
		}
	}
}
