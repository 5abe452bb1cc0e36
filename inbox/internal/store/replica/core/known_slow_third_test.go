//go:build knownbugs

package core

import (
	"fmt"
	"testing"
	"time"
)

func TestKnownBugReplicasWaitBesideASlowThird(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(dead, slow *machine){
		"a power cut": func(dead, _ *machine) { dead.cutPower() },
		"a cut":       func(dead, _ *machine) { dead.cutOff(8 * time.Second) },
		"a pause":     func(dead, _ *machine) { dead.pausedUntil = dead.sim.now + 8*time.Second },
		"after the slow one has hung": func(dead, slow *machine) {
			slow.pausedUntil = dead.sim.now + 4*time.Second
			dead.sim.pass(5500 * time.Millisecond)
			dead.kill()
		},
		"as the slow one stalls": func(dead, slow *machine) {
			dead.kill()
			slow.pausedUntil = dead.sim.now + time.Second
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, _, slow, _ *machine) {
				dead, _ := s.makeSlow(slow)
				fault(dead, slow)
				stall := max(0, slow.pausedUntil-s.now)
				gap := s.longestGap(func() { s.pass(7 * time.Second) })
				s.expect(gap < 5*time.Second+stall, fmt.Sprint("writes wait for ", gap))
				if slow.lag = 0; dead.process == nil {
					dead.start()
				}
				s.settle()
				s.expect(s.await(10*time.Second, s.isWhole), "a replica stays out")
			})
		})
	}
}

func TestKnownBugReplicasWaitBesideANewcomer(t *testing.T) {
	t.Parallel()
	withSpares(t, func(s *sim, leader, a, b, spare, _ *machine) {
		spare.byteTime = 200 * time.Microsecond
		s.gap = time.Hour // the line is too slow for the load
		s.pass(100 * time.Millisecond)
		s.fill('z')
		s.expect(s.move(a, spare, time.Second), "the seat does not move")
		s.pass(2 * time.Second)
		s.expect(spare.replica.incoming != nil, "it is not being filled")
		dead := pick(s, leader, b)
		dead.cutPower()
		s.pass(4 * time.Second)
		spare.byteTime = 0
		s.expect(s.commits(5*time.Second), "the two do not go on")
		dead.start()
	})
}
