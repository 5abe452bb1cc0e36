package core

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

var onlyCopy = []byte("only copy")

// order is the operator's to the other two.
func (s *sim) order(away *machine, against Evidence) {
	a, b := away.others()
	s.pass(7 * time.Second)
	a.replica.GoOnWithout(away.id, against)
	b.replica.GoOnWithout(away.id, against)
}

// goOnWithout is that order, and the hold that follows.
func (s *sim) goOnWithout(away *machine, against Evidence) {
	s.order(away, against)
	if !s.await(10*time.Second, func() bool { return s.leader() != nil }) {
		s.fail("nobody leads")
		return
	}
	s.leader().replica.NoteHeld(s.leader().shown.Term)
}

// loseTwo has two replicas commit some writes. The first dies, and the second loses its disk.
func (s *sim) loseTwo(writes int, away, emptied, behind *machine, die func()) {
	s.pass(time.Second)
	shared := s.latest
	behind.cutOff(time.Hour)
	for range writes - 1 {
		s.expect(s.commits(5*time.Second), "nothing is committed")
	}
	s.expect(s.commit(5*time.Second, kv.Pair{Key: onlyCopy, Value: secret}), "nothing is committed")
	die()
	s.waitsToBegin, s.latest = true, shared // the operator accepts that the two go back
	clear(s.digests)
	emptied.startOn(newDisk())
	s.isolate(behind, emptied, 0)
}

func (s *sim) giveUp(writes int, away, emptied, behind *machine, die func()) {
	s.loseTwo(writes, away, emptied, behind, die)
	s.goOnWithout(away, WentBack)
}

// afterEachSequel runs a history with each thing that the two may do before the third returns.
func afterEachSequel(t *testing.T, history func(s *sim, away, a, b *machine, sequel func())) {
	refill := func(s *sim, away, m *machine) {
		s.pass(time.Second)
		a, b := away.others()
		a.cutPower()
		b.cutPower()
		m.disk = newDisk()
		a.start()
		b.start()
		s.goOnWithout(away, WentBack)
		s.pass(3 * time.Second)
		s.expect(m.recovered() && m.has(secretKey), "the empty disk is not filled")
	}
	for name, then := range map[string]func(s *sim, away, a, b *machine){
		"nothing": func(*sim, *machine, *machine, *machine) {},
		"a cut":   func(s *sim, _, _, _ *machine) { s.missErasing(0) },
		"refills": func(s *sim, away, a, b *machine) { // so only snapshots and notes pass the past on
			s.missErasing(0)
			refill(s, away, b)
			refill(s, away, a)
		},
	} {
		for _, writes := range []int{0, 1, 2, 300} {
			t.Run(fmt.Sprintf("%d writes and %s", writes, name), func(t *testing.T) {
				t.Parallel()
				inCalm(t, func(s *sim, away, a, b *machine) {
					history(s, away, a, b, func() {
						for range writes {
							s.expect(s.commits(time.Second), "the two do not serve")
						}
						if s.failure == nil {
							then(s, away, a, b)
						}
					})
				})
			})
		}
	}
}

// expectStray waits for a replica that has returned to halt, and then refills it as the manual says.
func (s *sim) expectStray(away *machine) {
	away.disk.strays = true
	stray := s.await(20*time.Second, func() bool { return errors.Is(away.replica.halted, ErrStray) })
	s.expect(away.has(onlyCopy) || away.disk.holds(onlyCopy), "the only copy of a confirmed write was overwritten")
	s.expect(stray, "it has not halted")
	for _, member := range away.replica.Status().Members {
		s.expect(member.Phase != Foreign, "it blames a sound peer")
	}
	s.expect(s.commits(10*time.Second), "the other two do not serve")
	away.startOn(newDisk())
	s.settle()
}

func TestAReturningDiskKeepsWhatItsPeersGaveUp(t *testing.T) {
	t.Parallel()
	for name, absence := range map[string]struct{ begin, end func(*machine) }{
		"killed":  {(*machine).kill, func(m *machine) { m.cutOff(0); m.start() }},
		"cut off": {func(m *machine) { m.cutOff(time.Hour) }, func(m *machine) { m.cutOff(0) }},
	} {
		t.Run(name, func(t *testing.T) {
			afterEachSequel(t, func(s *sim, away, emptied, behind *machine, sequel func()) {
				s.giveUp(1+s.dice.IntN(3), away, emptied, behind, func() {
					s.pass(time.Second)
					absence.begin(away)
				})
				if sequel(); s.failure == nil {
					absence.end(away)
					s.expectStray(away)
				}
			})
		})
	}
}

func TestAReturningDiskCatchesUpIfNothingWasGivenUp(t *testing.T) {
	t.Parallel()
	afterEachSequel(t, func(s *sim, away, a, b *machine, sequel func()) {
		s.pass(time.Second)
		away.kill()
		s.waitsToBegin = true
		a.cutPower()
		b.cutPower()
		a.start()
		b.start()
		s.goOnWithout(away, WentBack)
		sequel()
		away.start()
		s.settle()
	})
}

// The leader's power fails just after it has confirmed a write, before its disk says that the write was committed.
func TestAReturningDiskKeepsItsVeryLastWrite(t *testing.T) {
	t.Parallel()
	afterEachSequel(t, func(s *sim, away, emptied, behind *machine, sequel func()) {
		s.giveUp(1, away, emptied, behind, away.cutPower)
		if sequel(); s.failure == nil {
			away.cutOff(0)
			away.start()
			s.expectStray(away)
		}
	})
}

// The order comes with no evidence, but one of the two has its own.
func TestAReturningDiskKeepsALastWriteThatAnOldDiskLost(t *testing.T) {
	t.Parallel()
	loseALastWrite(t, func(m *machine, old *disk) { m.kill(); m.disk = old; m.start() })
}

// The second copy of a write goes back to a snapshot, which leaves no evidence, and the first never learnt of its commit.
func TestAReturningDiskKeepsALastWriteThatASnapshotLost(t *testing.T) {
	t.Parallel()
	loseALastWrite(t, (*machine).startOn)
}

func loseALastWrite(t *testing.T, goBack func(*machine, *disk)) {
	inCalm(t, func(s *sim, away, a, behind *machine) {
		s.pass(time.Second)
		behind.cutOff(time.Hour)
		s.expect(s.commits(5*time.Second), "the two do not serve")
		s.pass(time.Second)
		shared, old := s.latest, a.disk.image(s.dice)
		s.expect(s.commit(time.Second, kv.Pair{Key: onlyCopy, Value: secret}), "nothing is committed")
		away.cutPower()
		s.waitsToBegin, s.latest = true, shared
		clear(s.digests)
		goBack(a, old)
		s.isolate(behind, a, 0)
		s.goOnWithout(away, 0)
		away.cutOff(0)
		away.start()
		s.expectStray(away)
	})
}

// The third greets the two after their order, and before they have committed their leap.
func TestADiskThatReturnsDuringALeapKeepsItsLastWrite(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, away, emptied, behind *machine) {
		s.loseTwo(1, away, emptied, behind, away.cutPower)
		s.order(away, WentBack)
		s.expect(s.await(10*time.Second, func() bool { return len(behind.replica.log.leaps()) > 0 }), "nobody leaps")
		behind.cutPower()
		emptied.cutPower()
		for _, m := range s.machines {
			m.cutOff(0)
			m.start()
		}
		s.expectStray(away)
	})
}

func TestAReturningDiskThatHadLeaptTooDoesNotWin(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(away, a, b *machine){
		"it restarts": func(away, _, _ *machine) { away.start() },
		"it reboots":  func(away, _, _ *machine) { away.startOn(away.disk) },
		"all reboot": func(away, a, b *machine) {
			a.startOn(a.disk)
			b.startOn(b.disk)
			away.startOn(away.disk)
		},
	} {
		for _, orders := range [][2]Evidence{{0, 0}, {0, WentBack}, {WentBack, 0}, {WentBack, WentBack}} {
			t.Run(fmt.Sprint(name, orders), func(t *testing.T) {
				t.Parallel()
				inCalm(t, func(s *sim, away, a, b *machine) {
					if s.leapWithout(b, orders[0], away, a); s.failure == nil {
						s.goOnWithout(away, orders[1])
						s.missErasing(3)
						comeBack(away, a, b)
						s.expectStray(away)
					}
				})
			})
		}
	}
}

// The third greets the two as they commit their own leap. Either history may win, and the simulation checks each receipt.
func TestOneOfTwoHistoriesThatMeetDuringALeapServes(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 20*time.Millisecond; delay += 4 * time.Millisecond {
		inCalm(t, func(s *sim, away, emptied, behind *machine) {
			s.leapWithout(behind, WentBack, away, emptied)
			s.order(away, 0)
			s.expect(s.await(10*time.Second, func() bool { return len(behind.replica.log.leaps()) > 0 }), "nobody leaps")
			s.pass(delay)
			away.disk.strays, behind.disk.strays = true, true
			away.start()
			s.pass(10 * time.Second)
			s.expect(s.leader() != nil && away.has(onlyCopy), "nobody serves, or a write was overwritten")
		})
	}
}

// Neither of the two that leap apart restarts, so their link was greeted before both leaps.
func TestNoLinkOutlastsALeap(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, away, emptied, behind *machine) {
		s.pass(time.Second)
		shared := s.latest
		behind.cutOff(time.Hour)
		s.waitsToBegin = true
		emptied.startOn(emptied.disk)
		s.goOnWithout(behind, WentBack)
		s.expect(s.commit(time.Second, kv.Pair{Key: onlyCopy, Value: secret}), "nothing is committed")
		s.pass(time.Second)
		away.cutOff(time.Hour)
		s.latest = shared
		clear(s.digests)
		emptied.startOn(newDisk())
		s.isolate(behind, emptied, 0)
		s.goOnWithout(away, 0)
		s.expect(s.commits(time.Second), "the two do not serve")
		s.isolate(away, behind, 0)
		s.pass(5 * time.Second)
		away.cutOff(0)
		s.expectStray(away)
	})
}

// leapWithout goes on without one machine. Then that machine's disk and an empty one are all that is left.
func (s *sim) leapWithout(behind *machine, against Evidence, away, emptied *machine) {
	s.pass(time.Second)
	shared := s.latest
	behind.kill()
	s.waitsToBegin = true
	away.startOn(away.disk.image(s.dice))
	emptied.startOn(emptied.disk.image(s.dice))
	s.goOnWithout(behind, against)
	s.expect(s.commit(time.Second, kv.Pair{Key: onlyCopy, Value: secret}), "nothing is committed")
	s.pass(time.Second)
	away.kill()
	s.latest = shared
	clear(s.digests)
	emptied.startOn(newDisk())
	behind.startOn(behind.disk.image(s.dice))
}

// Only the last write of the latest term can have been confirmed. Any other is replaced, as Raft has it.
func TestAWriteThatALaterLeaderHadReplacedHaltsNobody(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, away, a, b *machine) {
		away.cutOff(time.Hour)
		away.transact(kv.Pair{Key: onlyCopy, Value: secret})
		s.pass(time.Second)
		away.cutPower()
		s.expect(s.commits(10*time.Second), "the two do not serve")
		s.waitsToBegin = true
		a.startOn(a.disk)
		b.startOn(b.disk)
		s.goOnWithout(away, WentBack)
		away.cutOff(0)
		away.start()
		s.settle()
	})
}
