package core

import (
	"testing"
	"time"
)

func TestOneMachineThatKnowsOfAStoreKeepsTheOthersFromBeginningAnew(t *testing.T) {
	t.Parallel()
	for knowing := range 3 {
		s := newSim(1, false, whole)
		s.machines[knowing].replica.past = HadStore
		s.expect(!s.commits(20*time.Second), "they serve an empty store")
		s.expect(s.machines[(knowing+1)%3].replica.Status().Lost, "a peer's status hides why not")
		s.machines[(knowing+1)%3].replica.past = GivenUp
		if s.settle(); s.failure != nil {
			t.Error(s.failure)
		}
	}
}

func TestRestoredReplicasElectNoLeaderUntilTwoAreReleased(t *testing.T) {
	t.Parallel()
	s := newSim(1, false, whole)
	for _, m := range s.machines {
		m.startOn(restoredDisk(10*m.id + 1))
		m.replica.held = true
	}
	for _, m := range s.machines[:2] {
		s.expect(!s.commits(10*time.Second), "they have begun")
		m.replica.Release()
	}
	s.settle()
	s.leader().kill()
	if s.settle(); s.failure != nil {
		t.Error(s.failure)
	}
}
