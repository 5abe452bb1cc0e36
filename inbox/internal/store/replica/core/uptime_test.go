package core

import (
	"testing"
	"time"
)

// The one peer within reach has heard nothing since the machine was saved, so it holds no later pass.
func TestAReplicaWhoseUptimeHasGoneBackWaits(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(*machine){"the peer restarts": (*machine).start, "the peer ran on": func(*machine) {}} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, whole, old, behind *machine) {
				s.pass(time.Second)
				behind.cutOff(time.Hour)
				s.pass(time.Second)
				thaw, savedAt := old.freeze(), s.now
				s.expect(s.commits(5*time.Second), "nothing is committed")
				s.pass(3 * time.Second)
				whole.kill()
				old.bootedAt += s.now - savedAt
				thaw()
				behind.cutOff(0)
				comeBack(behind)
				s.expect(!s.commits(20*time.Second), "they went on without the whole copy")
				old.start()
				s.expect(!s.commits(20*time.Second), "a restart has ended the wait")
				whole.start()
				s.settle()
			})
		})
	}
}

// A process that goes on from its memory still has its links, and greets nobody.
func TestASuspendedMachineHearsBothPeersBeforeItGoesOn(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, suspended, _, third *machine) {
		s.pass(time.Second)
		third.kill()
		suspended.pausedUntil = s.now + 3*time.Second
		suspended.bootedAt += 3 * time.Second
		s.expect(!s.commits(20*time.Second), "it went on")
		third.startOn(newDisk())
		s.settle()
	})
}

func TestNoOrdinaryFaultLooksLikeAGapInUptime(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(m, third *machine){
		"a paused process": func(m, _ *machine) {
			m.pausedUntil = m.sim.now + time.Minute
			m.sim.pass(time.Minute)
		},
		"late frames": func(m, _ *machine) {
			m.sim.weather.late = 0.5
			m.sim.pass(time.Minute)
			m.sim.weather.late = 0
		},
		"a clock that drifts while the process is away": func(m, _ *machine) {
			m.kill()
			m.sim.pass(20 * time.Minute)
			m.bootedAt += 3 * time.Second
			m.start()
		},
		"a replacement that booted long ago": func(m, third *machine) {
			third.start()
			m.startOn(newDisk())
			m.bootedAt = -1000 * time.Hour
			m.sim.expect(!m.sim.await(5*time.Second, func() bool { return !third.recovered() }), "a peer doubts itself")
			third.kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, _, m, third *machine) {
				s.pass(time.Second)
				third.kill()
				fault(m, third)
				s.expect(s.commits(20*time.Second), "two sound replicas serve nothing")
			})
		})
	}
}
