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
