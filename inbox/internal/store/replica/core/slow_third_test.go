package core

import (
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

// makeSlow leaves a machine aside under load, since it cannot even hear in time, and returns the other two in either order.
func (s *sim) makeSlow(slow *machine) (a, b *machine) {
	slow.lag = 700 * time.Millisecond
	s.load(100 * time.Millisecond)
	s.pass(10 * time.Second)
	if a, b = slow.others(); s.chance(0.5) {
		a, b = b, a
	}
	s.expect(slow.replica.aside && a.replica.paired && b.replica.paired, "it does not step aside")
	return a, b
}

// besideASlowThird plays a history with a third that is aside, and with one that still hears.
func besideASlowThird(t *testing.T, history func(s *sim, slow, a, b *machine)) {
	for _, slowDown := range []func(*sim, *machine) (a, b *machine){(*sim).makeSlow, (*sim).makeHearer} {
		inCalm(t, func(s *sim, _, slow, _ *machine) {
			a, b := slowDown(s, slow)
			history(s, slow, a, b)
		})
	}
}

func TestASurvivorThatHasGoneBackDoesNotGoOnWithASlowThird(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(slow *machine){
		"the third has heard it":      func(*machine) {},
		"the third has heard nothing": func(slow *machine) { slow.cutOff(4 * time.Second) },
		"the third has a new link": func(slow *machine) {
			slow.cutOff(4 * time.Second)
			slow.sim.after(3900*time.Millisecond, slow.start)
		},
	} {
		t.Run(name, func(t *testing.T) {
			besideASlowThird(t, func(s *sim, slow, dead, survivor *machine) {
				thaw := survivor.freeze()
				meanwhile(slow)
				s.pass(4 * time.Second)
				dead.kill()
				thaw(s.chance(0.5))
				s.expect(!s.commits(20*time.Second), "they went on without the whole copy")
				slow.lag = 0
				dead.start()
				s.settle()
			})
		})
	}
}

// The snapshot is younger than any lease, so nothing shows the survivor that it has gone back. See journal/slow-third.md.
func TestNoCommitIsLostBesideASlowThirdIfOneHolderDiesAndTheOtherGoesBack(t *testing.T) {
	t.Parallel()
	for name, heardFor := range map[string]time.Duration{"the third has not heard of it": 0, "it has": 280 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, leader, slow, survivor *machine) {
				s.makeSlow(slow)
				if s.isolate(survivor, slow, 500*time.Millisecond); heardFor == 0 {
					slow.cutOff(500 * time.Millisecond)
				}
				s.pass(200 * time.Millisecond)
				thaw := survivor.freeze()
				s.expect(s.commit(100*time.Millisecond, kv.Pair{Key: []byte("late"), Value: secret}), "nothing is committed")
				s.pass(heardFor)
				leader.kill()
				s.pass(10 * time.Millisecond)
				thaw(false)
				s.expect(!s.commits(20*time.Second) || survivor.has([]byte("late")), "they went on without a commit")
				slow.lag = 0
				leader.start()
				s.settle()
			})
		})
	}
}

// The survivor's snapshot is from the time when the two were a pair. They may wait or go on, but may lose no commit.
func TestAPairThatComesTogetherAgainLosesNothingOfASlowThirds(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(*machine){"it was cut off": func(*machine) {}, "it restarts with its token": (*machine).start} {
		t.Run(name, func(t *testing.T) {
			besideASlowThird(t, func(s *sim, slow, dead, survivor *machine) {
				s.gap = time.Hour
				s.pass(time.Second)
				thaw := survivor.freeze()
				dead.cutOff(time.Hour)
				wentOn := s.commits(6 * time.Second)
				slow.kill()
				s.pass(time.Second)
				thaw(true)
				comeBack(dead)
				dead.cutOff(0)
				s.expect(!s.commits(20*time.Second) || !wentOn, "they went on without the whole copy")
				slow.lag = 0
				slow.start()
				s.settle()
			})
		})
	}
}

func TestTheOnlyWholeCopyDoesNotHaltBesideASlowThirdAndOneThatHasGoneBack(t *testing.T) {
	t.Parallel()
	besideASlowThird(t, func(s *sim, slow, whole, old *machine) {
		thaw := old.freeze()
		slow.cutOff(time.Second)
		s.pass(time.Second)
		thaw(false)
		whole.startOn(whole.disk)
		slow.lag = 0
		s.settle()
	})
}

// withSlowThirds makes one machine at a time slow, and takes another away for longer than a lease. Any may go back meanwhile.
func (w *storm) withSlowThirds() {
	w.lull, w.spared = max(w.lull, pick(w.sim, 3*time.Second, 10*time.Second)), w.chance(0.5)
	for _, at := range []time.Duration{0, 10 * time.Second} {
		w.after(at, func() {
			if w.chance(0.7) { // or else all three seem slow
				w.weather = weather{}
			}
			slow := pick(w.sim, w.machines[:]...)
			slow.lag = pick(w.sim, 120*time.Millisecond, 300*time.Millisecond, 700*time.Millisecond)
			if w.chance(0.5) {
				slow.syncTime, slow.byteTime = pick(w.sim, 0, 200*time.Millisecond), pick(w.sim, 0, 2*time.Millisecond)
			}
			w.after(9*time.Second, func() { slow.lag, slow.syncTime, slow.byteTime = 0, 0, 0 })
			goesAside := slow.lag >= 700*time.Millisecond
			w.after(2*time.Second, func() {
				w.when(func() bool {
					return slow.process != nil && (slow.replica.aside || !goesAside && (slow.replica.slowFor > 0 || slow.replica.isBehind()))
				}, func() { w.strikeBeside(slow) })
			})
		})
	}
}

func (w *storm) strikeBeside(slow *machine) {
	a, b := slow.others()
	if slow.replica.aside {
		w.counts["fault beside a third that is aside"]++
	}
	w.after(500*time.Millisecond+w.upTo(3*time.Second), func() {
		if dead := pick(w.sim, a, b); !w.over {
			dead.cutOff(3*time.Second + w.upTo(3*time.Second))
		}
	})
	m := pick(w.sim, a, b, slow)
	w.after(w.upTo(3*time.Second), func() {
		w.when(m.canFreeze, func() {
			thaw := m.freezeNow()
			w.after(w.upTo(pick(w.sim, time.Second, 8*time.Second)), func() { w.goBack(m, thaw) })
		})
	})
}

func TestSimulatedStormsWithSlowThirds(t *testing.T) {
	t.Parallel()
	playSeeds(t, []string{"write", "pair", "hearing"}, []string{"going back", "fault beside a third that is aside"}, (*storm).withSlowThirds)
}
