//go:build knownbugs

package core

import (
	"testing"
	"time"
)

func TestKnownBugEarlierStoreOverwritesANewOne(t *testing.T) {
	inCalm(t, func(s *sim, leader, a, b *machine) {
		a.cutPower()
		s.after(time.Second, a.start)
		leader.startOnTrialsTwin()
		s.expect(s.leader() != leader && b.has(secretKey), "it has won")
	})
}
