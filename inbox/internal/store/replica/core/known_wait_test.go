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

func TestKnownBugReplicasWaitAfterACleanStop(t *testing.T) {
	for name, count := range map[string]int{"one": 1, "both": 2} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, a, b, dead *machine) {
				s.pass(time.Second)
				dead.kill()
				s.awaitPair()
				stopped := []*machine{a, b}[:count]
				for _, m := range stopped {
					m.replica.Stop()
					s.pass(time.Second)
					m.kill()
				}
				for _, m := range stopped {
					m.start()
				}
				s.expect(s.commits(time.Minute), "the pair serves nothing")
			})
		})
	}
}
