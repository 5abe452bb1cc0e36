//go:build knownbugs

package core

import (
	"testing"
	"time"
)

// The one that goes back is empty, and holds passes from before its peers rebooted. So they think that they went back too.
func TestKnownBugNeedlessHold(t *testing.T) {
	s := newSim(0, false, whole)
	s.loses = func(_, _ *machine, f frame) bool { return f.kind == kindRaft }
	s.pass(10 * time.Second)
	back := toMemory(s.machines[2])
	s.loses = nil
	s.settle()
	for _, m := range s.machines {
		m.cutPower()
	}
	for _, m := range s.machines {
		m.start()
	}
	s.settle()
	back()
	if s.outcome() || s.failure != nil {
		t.Fatalf("one machine has gone back, and the shard is held: %v", s.failure)
	}
}
