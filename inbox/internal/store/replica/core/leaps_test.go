package core

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

var onlyCopy = []byte("only copy")

// goOnWithout is the operator's order to the other two, and the hold that follows.
func (s *sim) goOnWithout(away *machine, against Evidence) {
	a, b := away.others()
	s.pass(7 * time.Second)
	a.replica.GoOnWithout(away.id, against)
	b.replica.GoOnWithout(away.id, against)
	if !s.await(10*time.Second, func() bool { return s.leader() != nil }) {
		s.fail("nobody leads")
		return
	}
	s.leader().replica.NoteHeld(s.leader().shown.Term)
}

// giveUp has two replicas commit some writes. The first dies, the second loses its disk, and the operator goes on.
func (s *sim) giveUp(writes int, away, emptied, behind *machine, die func()) {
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
	s.await(20*time.Second, func() bool { return away.replica.halted != nil })
	stray := errors.Is(away.replica.halted, ErrStray)
	if stray {
		s.failure = nil // the simulation takes any halt for a failure
	}
	s.expect(away.has(onlyCopy) || away.disk.holds(onlyCopy), "the only copy of a confirmed write was overwritten")
	s.expect(stray, "it has not halted")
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

func TestAReturningDiskThatHadLeaptTooDoesNotWin(t *testing.T) {
	t.Parallel()
	leapOnBothSides(t, 0, (*sim).expectStray)
}

func TestHistoriesThatBothGaveUpWritesAreNotMixed(t *testing.T) {
	t.Parallel()
	leapOnBothSides(t, WentBack, func(s *sim, away *machine) {
		s.pass(20 * time.Second)
		if slices.ContainsFunc(s.machines[:], func(m *machine) bool { return errors.Is(m.replica.halted, ErrStray) }) {
			s.failure = nil // the first failure ends the simulation, so it was this halt
		} else {
			s.fail("nobody has halted")
		}
		s.expect(away.has(onlyCopy), "the only copy of a confirmed write was overwritten")
	})
}

// leapOnBothSides goes on without one machine, and then from that machine's disk without another.
func leapOnBothSides(t *testing.T, first Evidence, check func(s *sim, away *machine)) {
	inCalm(t, func(s *sim, away, emptied, behind *machine) {
		s.pass(time.Second)
		shared := s.latest
		behind.kill()
		s.waitsToBegin = true
		away.startOn(away.disk.image(s.dice))
		emptied.startOn(emptied.disk.image(s.dice))
		s.goOnWithout(behind, first)
		s.expect(s.commit(time.Second, kv.Pair{Key: onlyCopy, Value: secret}), "nothing is committed")
		s.pass(time.Second)
		away.kill()
		s.latest = shared
		clear(s.digests)
		emptied.startOn(newDisk())
		behind.startOn(behind.disk.image(s.dice))
		s.goOnWithout(away, WentBack)
		if s.failure == nil {
			s.missErasing(3)
			away.start()
			check(s, away)
		}
	})
}
