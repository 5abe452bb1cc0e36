package core

import (
	"errors"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// inCalm plays a history from several seeds, on a group that has settled.
func inCalm(t *testing.T, history func(s *sim, leader, a, b *machine)) {
	t.Helper()
	inCalmWith(t, 10, history)
}

func inCalmWith(t *testing.T, seeds uint64, history func(s *sim, leader, a, b *machine)) {
	t.Helper()
	for seed := range seeds {
		s := newSim(seed, false, whole)
		s.settle(kv.Pair{Key: secretKey, Value: secret})
		if s.pass(s.upTo(time.Second)); s.failure == nil {
			a, b := s.leader().others()
			if seed%2 == 1 {
				a, b = b, a
			}
			history(s, s.leader(), a, b)
		}
		if s.failure != nil {
			t.Fatalf("seed %d: %v", seed, s.failure)
		}
	}
}

func (s *sim) expect(holds bool, otherwise string) {
	if !holds {
		s.fail("%s", otherwise)
	}
}

// awaitPair lets two replicas find that they must do without the third.
func (s *sim) awaitPair() {
	s.expect(s.commits(3*time.Second), "no pair forms")
	s.pass(10 * time.Millisecond)
}

func (s *sim) commits(limit time.Duration) bool { return s.commit(limit, s.randomWrites()...) }

func TestOneDeathCostsUnderThreeSeconds(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*machine){
		"kill":  (*machine).kill,
		"pause": func(m *machine) { m.pausedUntil = m.sim.now + time.Minute },
		"cut":   func(m *machine) { m.cutOff(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, leader, _, _ *machine) {
				s.load(10 * time.Millisecond)
				s.pass(time.Second)
				fault(leader)
				s.expect(s.commits(2700*time.Millisecond), "nothing is committed without the leader")
			})
			inCalm(t, func(s *sim, leader, a, _ *machine) {
				view := leader.shown
				s.load(10 * time.Millisecond)
				s.pass(time.Second)
				fault(a)
				s.expect(s.commits(2300*time.Millisecond) && leader.shown == view, "nothing is committed without a follower, or there was an election")
			})
		})
	}
}

func TestSlowDisksCommitAndFailOver(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, _, _ *machine) {
		for _, m := range s.machines {
			m.syncTime = 500 * time.Millisecond
		}
		s.load(50 * time.Millisecond)
		s.pass(time.Minute)
		s.expect(s.counts["write"] > 60 && s.leader() == leader, "commits are few, or the leader has changed")
		leader.kill()
		s.expect(s.commits(mostLease+3*time.Second), "nothing is committed")
	})
}

func TestALeaderWhoseStateDoesNotAnswerGivesWay(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, _, _ *machine) {
		leader.stuckUntil = s.now + time.Minute
		s.expect(s.commits(5*time.Second) && leader.replica.Status().Stuck, "nothing is committed")
	})
}

func TestADamagedReplicaLeadsOnlyIfNoSoundOneCan(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, b *machine) {
		damage := func(m *machine) { m.replica.NoteDamage(m.replica.state.State, kv.ErrDamaged) }
		damage(a)
		s.pass(time.Second)
		damage(leader)
		s.expect(s.commits(2*time.Second) && s.leader() == b, "the sound one does not take over")
		s.pass(time.Second)
		view := b.shown
		damage(b)
		s.expect(!s.await(10*time.Second, func() bool { return b.shown != view }), "the last gives way too")
	})
}

func TestALeaderThatWakesUpConfirmsNothing(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, _, _ *machine) {
		leader.pausedUntil = s.now + 4*time.Second
		leader.cutOff(time.Minute)
		s.awaitPair()
		s.pass(leader.pausedUntil - s.now)
		var answers []error
		answer, term := func(err error) { answers = append(answers, err) }, leader.shown.Term
		s.expect(leader.shown.State != nil, "it knows already")
		leader.replica.Confirm(term, answer)
		leader.replica.Commit(term, []byte{entryWrites}, answer)
		s.pass(2 * time.Second)
		s.expect(len(answers) == 2 && errors.Is(answers[0], ErrDeposed) && errors.Is(answers[1], ErrDeposed), "it does not refuse both")
	})
}

func TestACommitCostsEachReplicaOneSyncAndAReadNone(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, b *machine) {
		syncs := func() int { return leader.disk.syncs + a.disk.syncs + b.disk.syncs }
		before := syncs()
		for range 5 {
			leader.transact()
			s.commit(time.Second, kv.Pair{Key: []byte("k")})
			s.pass(time.Second)
		}
		s.expect(syncs() == before+3*5 && s.counts["read"] == 5, "the count is wrong")
	})
}

// The only whole copy is down when one machine returns without its disk.
func TestAnEmptyDiskWaitsForTheWholeCopy(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, b *machine) {
		b.cutOff(3 * time.Second)
		s.awaitPair()
		leader.cutPower()
		a.disk = newDisk()
		a.start()
		s.expect(!s.commits(20*time.Second), "they went on without it")
		status := a.replica.Status()
		s.expect(status.Members[a.id-1].Phase == Waiting && status.Members[leader.id-1].Awaited && !status.Members[b.id-1].Awaited, "the status hides why")
		leader.start()
		s.settle()
	})
}

func TestOnlyATokenLetsAReplicaStartWhileAnotherIsDead(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, b *machine) {
		b.kill()
		s.awaitPair()
		leader.start()
		a.start()
		s.expect(s.commits(2*time.Second), "restarted processes wait")
		a.cutPower()
		a.start()
		s.expect(!s.commits(20*time.Second), "a rebooted machine does not wait")
		b.disk = newDisk()
		b.start()
		s.settle()
	})
}

func TestAFollowersReturnDisturbsNoLeader(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, _ *machine) {
		view := leader.shown
		a.cutPower()
		s.checkErasing(3 * time.Second) // which cuts the log past its end
		a.start()
		s.settle()
		s.expect(leader.shown == view && s.counts["snapshot"] > 0, "there was an election, or no snapshot")
		s.expect(s.await(time.Second, s.erased), "it keeps what was deleted while it was away")
	})
}

func TestALeaderThatOverratesAPeerIsSoonReplaced(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, _ *machine) {
		s.pass(time.Second)
		view := leader.shown
		a.disk = newDisk()
		a.start()
		s.expect(s.await(time.Second, func() bool { return leader.shown != view }), "it goes on leading")
		s.expect(s.commits(700*time.Millisecond), "nothing is committed")
	})
}

func TestADeadReplicaHoldsUpNeitherErasingNorCuts(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, b *machine) {
		b.kill()
		s.load(20 * time.Millisecond)
		s.checkErasing(2500 * time.Millisecond)
		s.expect(!s.await(10*time.Second, func() bool {
			return max(leader.replica.log.bytes(), a.replica.log.bytes()) > 2*small.Keep || a.replica.file.Size() > int64(4*small.Keep)
		}), "a log has grown")
		s.expect(s.counts["write"]*overhead > small.MaxLog(), "too little was written to tell")
	})
}

func TestALogThatCannotShrinkIsNotWrittenAgainAndAgain(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, _, _ *machine) {
		s.oversized = 2*small.MaxLog() + 1<<17
		leader.cutOff(2 * time.Second)
		syncs := leader.disk.syncs
		leader.transact(kv.Pair{Key: []byte("large"), Value: make([]byte, s.oversized)})
		s.pass(time.Second)
		s.expect(leader.replica.log.bytes() > s.oversized, "the log lacks the entry")
		s.expect(leader.disk.syncs-syncs < 5, "the log is written without end")
		s.settle()
	})
}

func TestErasingSendsNoSnapshotToAReplicaThatIsALittleBehind(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, _, a, _ *machine) {
		a.pausedUntil = s.now + time.Second
		a.cutOff(time.Second)
		s.checkErasing(2 * time.Second)
		s.expect(s.counts["snapshot"] == 0, "it was sent one")
	})
}

func TestANewLeaderErasesWhatTheLastDeleted(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, _, _ *machine) {
		s.commit(time.Second, kv.Pair{Key: secretKey})
		leader.kill()
		s.expect(s.await(6*time.Second, s.erased), "it is still there")
	})
}

func TestStoppingFinishesErasing(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, _, b *machine) {
		b.replica.Leave()
		s.await(time.Second, b.replica.Left)
		b.kill()
		s.commit(time.Second, kv.Pair{Key: secretKey})
		leader.reclaim(func(error) {})
		s.pass(100 * time.Millisecond)
		s.expect(leader.disk.holds(secret), "the log does not wait for the peer")
		leader.replica.Stop()
		s.pass(100 * time.Millisecond)
		s.expect(!leader.disk.holds(secret), "it is still there")
	})
}

// The log is cut and erased many times while one snapshot is on its way.
func TestALongSnapshotOutlastsCutsAndHoldsUpNoErasing(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, _, a, _ *machine) {
		s.fill('z')
		a.disk = newDisk()
		a.start()
		s.load(20 * time.Millisecond)
		s.expect(s.await(time.Second, func() bool { return a.disk.holds(secret) }), "the snapshot does not begin")
		in := a.replica.incoming
		s.checkErasing(300 * time.Millisecond)
		s.expect(a.replica.incoming == in && in != nil, "the snapshot ended too soon to tell")
		s.settle()
		s.expect(in.latest.Last && s.counts["snapshot"] == 1 && len(a.replica.state.State.(*memory).rows) > 400, "it took another snapshot")
	})
}

func TestAReplicaOfAnotherStoreIsKeptOut(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, _ *machine) {
		a.disk = convertedDisk(8)
		a.start()
		s.pass(5 * time.Second)
		s.expect(s.commits(time.Second) && a.replica.applied.Index == 1, "it took part")
		s.expect(leader.replica.Status().Members[a.id-1].Phase == Foreign && a.replica.Status().Members[leader.id-1].Phase == Foreign, "the status hides why")
	})
}

func TestAStateThatDoesNotFitTheLogIsRefused(t *testing.T) {
	t.Parallel()
	for _, at := range []raftlog.Position{{}, {Term: 1, Index: 2}, {Term: 2, Index: 1}} {
		d := convertedDisk(1)
		saved, _ := raftlog.Read(d, "")
		write(d.state.rows, []kv.Pair{Mark{Position: at}.Write()})
		if _, err := New(Config{Self: 1, Roster: raftlog.FirstRoster(1, 2, 3), Saved: saved, State: d.state}); !errors.Is(err, ErrMismatch) {
			t.Errorf("a state at %v: %v", at, err)
		}
	}
}
