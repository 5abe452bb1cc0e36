//go:build knownbugs

package core

import (
	"testing"
	"time"
)

// Both copies of a write go back to snapshots, and the third replica has seen nothing since those were taken.
func TestKnownBugEveryCopyIsGoneUnseenByTheThird(t *testing.T) {
	if s := afterTwoReboots(0, true); !s.outcome() {
		t.Fatalf("the shard is not held: %v", s.failure)
	}
}

// The third has only heard of the write, and its power fails before its next sync.
func TestKnownBugEveryCopyIsGoneAsTheThirdLosesPower(t *testing.T) {
	inCalm(t, func(s *sim, a, b, third *machine) {
		s.pass(time.Second)
		backs := []func(){toOldDisk(a), toOldDisk(b)}
		s.loses = func(_, to *machine, f frame) bool { return to == third && len(f.message.GetEntries()) > 0 }
		s.expect(s.commit(time.Second, lateWrite), "nothing is committed")
		backs[0]()
		backs[1]()
		third.startOn(third.disk.image(nil))
		s.loses = nil
		s.expect(s.outcome(), "the shard is not held")
	})
}

// The third's power fails before it has synced that its last entry was committed.
func TestKnownBugEveryCopyIsGoneButARebootedThirds(t *testing.T) {
	inCalm(t, func(s *sim, a, b, third *machine) {
		s.goBackTogether(a, b, third, 1, 0, func() { third.cutPower() })
		third.start()
		s.expectHoldOnReturn(third)
	})
}
