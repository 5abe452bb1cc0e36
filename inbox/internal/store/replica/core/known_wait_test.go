//go:build knownbugs

package core

import (
	"testing"
	"time"
)

func TestKnownBugReplicasWait(t *testing.T) {
	inCalm(t, func(s *sim, dead, rebooted, _ *machine) {
		dead.kill()
		rebooted.cutPower()
		rebooted.start()
		s.expect(s.commits(time.Minute), "two sound replicas serve nothing")
	})
}

// The leaver has left, and the newcomer has yet to meet both stayers.
func TestKnownBugReplicasWaitInAMove(t *testing.T) {
	withSpares(t, func(s *sim, _, leaver, stayer, spare, _ *machine) {
		s.expect(s.move(leaver, spare, time.Second), "the seat does not move")
		stayer.cutOff(10 * time.Second)
		s.expect(s.commits(5*time.Second), "a stayer and the newcomer serve nothing")
	})
}
