package core

import (
	"errors"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

func TestASecondRestorePrevailsWhicheverPeerGreetsFirst(t *testing.T) {
	t.Parallel()
	for turn := range 3 {
		s := newSim(1, false, whole)
		twice, once, late := s.machines[turn], s.machines[(turn+1)%3], s.machines[(turn+2)%3]
		twice.startOn(restoredDisk(11))
		once.startOn(restoredDisk(21))
		late.startOn(convertedDisk(8))
		s.expect(s.commit(10*time.Second, kv.Pair{Key: secretKey, Value: secret}), "the first restore does not serve")
		twice.cutPower()
		once.cutPower()
		s.record = newRecord()
		once.start()
		late.startOn(restoredDisk(33))
		s.pass(3 * time.Second)
		once.disk.state.marked = nil // it holds another store
		twice.startOn(restoredDisk(13))
		s.expect(s.commits(10*time.Second) && !late.has(secretKey) && once.disk.holds(secret), "the second restore is undone")
		if s.failure != nil {
			t.Error(s.failure)
		}
	}
}

// startOnTrialsTwin starts it on a disk of another store with the same origin, as an earlier release made them.
func (m *machine) startOnTrialsTwin() {
	d := trialDisks(1)[m.id-1]
	saved, _ := raftlog.Read(d, "")
	saved.Origin = m.replica.log.Origin
	if err := raftlog.New(d, "").Replace(saved); err != nil {
		panic(err)
	}
	m.startOn(d)
	if m.sim.pass(5 * time.Second); errors.Is(m.replica.halted, ErrStray) {
		m.sim.failure, m.pausedUntil = nil, time.Hour // the simulation takes any halt for a failure
	}
}

func TestAnotherStoreWithTheSameOriginDoesNotWin(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, b *machine) {
		leader.startOnTrialsTwin()
		s.expect(s.commits(5*time.Second) && a.has(secretKey) && b.has(secretKey), "it has won")
		s.expect(leader.disk.holds(trialText) && !leader.has(secretKey), "it has been overwritten")
	})
}
