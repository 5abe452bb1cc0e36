package core

import (
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

// stop ends a process as a group does. Its last erasing rewrites the log.
func (m *machine) stop() {
	m.replica.Leave()
	m.sim.await(time.Second, m.replica.Left)
	m.replica.Stop()
	m.sim.pass(time.Second)
	m.kill()
}

// inPair plays a history in which two serve without a dead third, and have something to erase as they stop.
func inPair(t *testing.T, history func(s *sim, a, b, dead *machine)) {
	t.Helper()
	inCalm(t, func(s *sim, a, b, dead *machine) {
		s.pass(time.Second)
		dead.kill()
		s.awaitPair()
		s.expect(s.commit(time.Second, kv.Pair{Key: secretKey}), "the pair deletes nothing")
		s.pass(time.Second)
		history(s, a, b, dead)
	})
}

func TestAPairOutlastsACleanStop(t *testing.T) {
	t.Parallel()
	for name, places := range map[string][]int{"leader": {0}, "follower": {1}, "both": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			inPair(t, func(s *sim, a, b, dead *machine) {
				pair := []*machine{a, b}
				for _, i := range places {
					pair[i].stop()
					s.expect(!pair[i].disk.holds(secret), "the stop has erased nothing")
				}
				for _, i := range places {
					pair[i].start()
				}
				s.expect(s.commits(5*time.Second), "the pair serves nothing")
				dead.start()
				s.settle()
			})
		})
	}
}

func TestAPairDoesNotOutlastACleanStopOntoAnOldDisk(t *testing.T) {
	t.Parallel()
	inPair(t, func(s *sim, a, b, third *machine) {
		old := a.disk.image(nil)
		s.expect(s.commits(time.Second), "the pair serves nothing")
		a.stop()
		b.stop()
		a.disk = old
		a.start()
		third.start()
		s.expect(!s.commits(20*time.Second), "two that lack a write serve")
		b.start()
		s.settle()
	})
}

// withCleanStops stops machines, mostly those of a pair. Any other fault may strike while they erase.
func (w *storm) withCleanStops() {
	w.after(w.upTo(3*time.Second), func() {
		if w.over {
			return
		}
		w.withCleanStops()
		m := pick(w.sim, w.machines[:]...)
		if w.chance(0.3) {
			w.stop(m)
		} else {
			w.when(func() bool { return m.process != nil && m.replica.paired }, func() { w.stop(m) })
		}
	})
}

func (w *storm) stop(m *machine) {
	p := m.process
	if p == nil {
		return
	}
	step := func(within time.Duration, do func()) {
		p.later(w.upTo(within), func() {
			if !w.over {
				do()
			}
		})
	}
	step(time.Millisecond, func() {
		p.replica.Leave()
		step(300*time.Millisecond, func() {
			w.noteRecoveries()
			if w.counts["clean stop"]++; m.partner != 0 {
				w.counts["clean stop in a pair"]++
			}
			p.replica.Stop()
			w.after(w.upTo(300*time.Millisecond), func() {
				if m.process == p {
					m.kill()
					w.restart(m)
				}
			})
		})
	})
}

func TestSimulatedStormsWithCleanStops(t *testing.T) {
	t.Parallel()
	for name, addition := range map[string]func(*storm){"busy": (*storm).busy, "going back": (*storm).withMemories} {
		t.Run(name, func(t *testing.T) {
			playSeeds(t, []string{"write", "clean stop"}, []string{"clean stop in a pair"}, addition, (*storm).withCleanStops)
		})
	}
}
