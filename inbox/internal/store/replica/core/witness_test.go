package core

import (
	"fmt"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

// makeSlow leaves a machine aside under load, and returns the other two in either order.
func (s *sim) makeSlow(witness *machine) (a, b *machine) {
	witness.lag = 150 * time.Millisecond
	s.load(100 * time.Millisecond)
	s.pass(10 * time.Second)
	if a, b = witness.others(); s.chance(0.5) {
		a, b = b, a
	}
	s.expect(witness.replica.aside && a.replica.paired && b.replica.paired, "it does not step aside")
	return a, b
}

func TestASlowReplicaDoesNotTurnADeathIntoAWait(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(dead, witness *machine){
		"a power cut": func(dead, _ *machine) { dead.cutPower() },
		"a cut":       func(dead, _ *machine) { dead.cutOff(8 * time.Second) },
		"a pause":     func(dead, _ *machine) { dead.pausedUntil = dead.sim.now + 8*time.Second },
		"after the slow one has hung": func(dead, witness *machine) {
			witness.pausedUntil = dead.sim.now + 4*time.Second
			dead.sim.pass(5500 * time.Millisecond)
			dead.kill()
		},
		"as the slow one stalls": func(dead, witness *machine) {
			dead.kill()
			witness.pausedUntil = dead.sim.now + time.Second
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, _, witness, _ *machine) {
				dead, _ := s.makeSlow(witness)
				fault(dead, witness)
				stall := max(0, witness.pausedUntil-s.now)
				gap := s.longestGap(func() { s.pass(7 * time.Second) })
				s.expect(gap < 5*time.Second+stall, fmt.Sprint("writes wait for ", gap))
				if witness.lag = 0; dead.process == nil {
					dead.start()
				}
				s.settle()
				s.expect(s.await(10*time.Second, s.isWhole), "a replica stays out")
			})
		})
	}
}

func TestAStayersDeathDoesNotStopANewcomerThatIsBeingFilled(t *testing.T) {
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

func TestASurvivorThatHasGoneBackVouchesForNothing(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(witness *machine){
		"the witness has heard it":      func(*machine) {},
		"the witness has heard nothing": func(witness *machine) { witness.cutOff(4 * time.Second) },
		"the witness has a new link": func(witness *machine) {
			witness.cutOff(4 * time.Second)
			witness.sim.after(3900*time.Millisecond, witness.start)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, _, witness, _ *machine) {
				dead, survivor := s.makeSlow(witness)
				thaw := survivor.freeze()
				meanwhile(witness)
				s.pass(4 * time.Second)
				dead.kill()
				thaw(s.chance(0.5))
				s.expect(!s.commits(20*time.Second), "they went on without the whole copy")
				witness.lag = 0
				dead.start()
				s.settle()
			})
		})
	}
}

// Nothing shows the survivor that it has gone back, since its snapshot is younger than a lease.
func TestAWitnessRefusesASurvivorThatLacksAKnownCommit(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, witness, survivor *machine) {
		s.makeSlow(witness)
		s.trustsYoungSnapshots = true
		s.isolate(survivor, witness, 500*time.Millisecond)
		s.pass(200 * time.Millisecond)
		thaw := survivor.freeze()
		s.expect(s.commit(100*time.Millisecond, kv.Pair{Key: []byte("late"), Value: secret}), "nothing is committed")
		s.pass(280 * time.Millisecond)
		leader.kill()
		s.pass(10 * time.Millisecond)
		thaw(false)
		s.expect(!s.commits(20*time.Second) || survivor.has([]byte("late")), "they went on without a commit")
		witness.lag = 0
		leader.start()
		s.settle()
	})
}

// The survivor's snapshot is from the time when the two were a pair.
func TestOneThatWasVouchedForIsOutWhenItReturns(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(*machine){"it was cut off": func(*machine) {}, "it restarts with its token": (*machine).start} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, _, witness, _ *machine) {
				dead, survivor := s.makeSlow(witness)
				s.gap = time.Hour
				s.pass(time.Second)
				thaw := survivor.freeze()
				dead.cutOff(time.Hour)
				s.expect(s.commits(6*time.Second), "the two do not go on")
				witness.kill()
				s.pass(time.Second)
				thaw(true)
				comeBack(dead)
				dead.cutOff(0)
				s.expect(!s.commits(20*time.Second), "they went on without the whole copy")
				witness.lag = 0
				witness.start()
				s.settle()
			})
		})
	}
}

func TestTheOnlyWholeCopyDoesNotHaltBesideAWitnessAndOneThatHasGoneBack(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, _, witness, _ *machine) {
		whole, old := s.makeSlow(witness)
		thaw := old.freeze()
		witness.cutOff(time.Second)
		s.pass(time.Second)
		thaw(false)
		whole.startOn(whole.disk)
		witness.lag = 0
		s.settle()
	})
}

// withWitnesses makes one machine at a time slow, and takes another away for longer than a lease. Any may go back meanwhile.
func (w *storm) withWitnesses() {
	w.lull, w.spared = max(w.lull, pick(w.sim, 3*time.Second, 10*time.Second)), w.chance(0.5)
	for _, at := range []time.Duration{0, 10 * time.Second} {
		w.after(at, func() {
			if w.chance(0.7) { // or else all three seem slow
				w.weather = weather{}
			}
			witness := pick(w.sim, w.machines[:]...)
			witness.lag = pick(w.sim, 120*time.Millisecond, 300*time.Millisecond)
			w.after(9*time.Second, func() { witness.lag = 0 })
			w.after(2*time.Second, func() {
				w.when(func() bool { return witness.process != nil && witness.replica.aside }, func() { w.strikeBeside(witness) })
			})
		})
	}
}

func (w *storm) strikeBeside(witness *machine) {
	a, b := witness.others()
	w.after(500*time.Millisecond+w.upTo(3*time.Second), func() {
		if dead := pick(w.sim, a, b); !w.over {
			dead.cutOff(3*time.Second + w.upTo(3*time.Second))
		}
	})
	m := pick(w.sim, a, b, witness)
	w.after(w.upTo(3*time.Second), func() {
		w.when(m.canFreeze, func() {
			thaw := m.freezeNow()
			w.after(w.upTo(pick(w.sim, time.Second, 8*time.Second)), func() { w.goBack(m, thaw) })
		})
	})
}

func TestSimulatedStormsWithSlowWitnesses(t *testing.T) {
	t.Parallel()
	playSeeds(t, []string{"write", "pair"}, []string{"vouching", "going back"}, (*storm).withWitnesses)
}
