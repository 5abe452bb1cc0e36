//go:build knownbugs

package core

import "testing"

// The leader's power fails just after it has confirmed a write, before its disk says that the write was committed.
func TestKnownBugReturningDiskLosesItsLastWrite(t *testing.T) {
	inCalm(t, func(s *sim, away, emptied, behind *machine) {
		if s.giveUp(1, away, emptied, behind, away.cutPower); s.failure == nil {
			away.cutOff(0)
			away.start()
			s.expectStray(away)
		}
	})
}

// Both orders ended in a hold, so either side may have the later term. The third returns without a reboot.
func TestKnownBugReturningDiskWinsAfterTwoLosses(t *testing.T) {
	leapOnBothSides(t, WentBack, (*sim).expectStray)
}
