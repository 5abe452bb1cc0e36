package core

import (
	"testing"
	"time"
)

// unbegun is three empty replicas that have no leave to begin.
func unbegun() *sim {
	s := newSim(1, false, whole)
	s.waitsToBegin = true
	for _, m := range s.machines {
		m.start()
	}
	return s
}

func TestEmptyReplicasBeginAStoreOnlyAtTheOperatorsWord(t *testing.T) {
	t.Parallel()
	for told := range 3 {
		s := unbegun()
		s.expect(!s.commits(20*time.Second), "they serve an empty store")
		s.expect(s.machines[told].replica.Status().Lost, "the status hides why not")
		s.machines[told].replica.Begin()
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
