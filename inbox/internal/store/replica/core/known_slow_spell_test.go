//go:build knownbugs

package core

import (
	"testing"
	"time"
)

// Leases grow with the round trips, and the dead machine's must run out.
func TestKnownBugReplicasWaitAfterASlowSpell(t *testing.T) {
	for name, slowDown := range slowUplinks {
		inCalmWith(t, 20, func(s *sim, leader, _, _ *machine) {
			s.load(100 * time.Millisecond)
			leader.uplink = new(uplink)
			slowDown(leader)
			s.pass(15 * time.Second)
			leader.kill()
			s.expect(s.commits(3*time.Second), "writes wait for over 3 s after the death of one that "+name)
		})
	}
}
