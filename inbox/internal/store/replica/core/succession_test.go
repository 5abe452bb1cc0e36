package core

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// beforeAMove returns a group under load, and a move's four machines: the leader, the other stayer, the leaver and the newcomer.
func beforeAMove(seed uint64, m mutant) (*sim, []*machine) {
	s := newSim(seed, false, m)
	s.settle()
	spare, _ := s.addSpares(pick(s, 5*time.Millisecond, 100*time.Millisecond))
	for _, m := range s.all {
		m.syncTime = pick(s, 0, time.Millisecond, 10*time.Millisecond)
	}
	s.load(50 * time.Millisecond)
	s.pass(2500 * time.Millisecond)
	stayer, leaver := s.leader().others()
	if s.chance(0.5) {
		stayer, leaver = leaver, stayer
	}
	return s, []*machine{s.leader(), stayer, leaver, spare}
}

// Nothing returns, and nobody tells the others anything.
func TestALossAtEachStepOfAMoveNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string][]int{"leader": {0}, "stayer": {1}, "leaver": {2}, "newcomer": {3}, "leaver's and newcomer's zone": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var longest time.Duration
			for seed := range max(1, *seeds/120) {
				for step, struck := 1, true; struck; step++ {
					s, four := beforeAMove(*firstSeed+seed, whole)
					struck = false
					s.atStep(step, func() {
						for _, i := range lost {
							pick(s, four[i].kill, func() { four[i].cutOff(time.Hour) })()
						}
						struck = true
					})
					four[0].askMove(four[2].id, four[3], func(error) {})
					gap := s.longestGap(func() { s.pass(7 * time.Second) })
					if longest = max(longest, gap); s.failure != nil || gap > 3*time.Second {
						t.Fatalf("seed %d, step %d: writes wait for %v: %v%s", *firstSeed+seed, step, gap, s.failure, s.describe())
					}
				}
			}
			t.Log("writes wait for up to ", longest)
		})
	}
}

// splitInAMove has one of a move's four go back with its memory, while the network parts them two and two.
func splitInAMove(seed uint64) *sim {
	s, four := beforeAMove(seed, whole)
	back := pick(s, four[0], four[1], four[2], four[2], four[2], four[3])
	s.atStep(1+s.dice.IntN(8), func() {
		order := pick(s, []int{0, 2, 1, 3}, []int{0, 3, 1, 2}, []int{0, 2, 1, 3}, []int{0, 3, 1, 2}, []int{0, 1, 2, 3})
		sides := [2][]*machine{{four[order[0]], four[order[1]]}, {four[order[2]], four[order[3]], s.all[4]}}
		part := func(a, b *machine) { s.isolate(a, b, 9*time.Second) }
		part(four[0], four[1])
		thaw := func(bool) { back.startOn(newDisk()) }
		if back.process != nil {
			thaw = nil
		}
		s.after(0, func() { s.holdStill(back, &thaw) })
		s.after(s.upTo(pick(s, 10*time.Millisecond, 300*time.Millisecond, 3*time.Second)), func() {
			for _, a := range sides[0] {
				for _, b := range sides[1] {
					part(a, b)
				}
			}
			if thaw != nil {
				s.counts["going back"]++
				thaw(s.chance(0.5))
			}
		})
	})
	if s.chance(0.5) { // the stayer that has the leaver on its side hears no gossip
		deaf := pick(s, four[0], four[1])
		s.isolate(deaf, s.all[4], 9*time.Second)
		s.isolate(deaf, four[3], 9*time.Second)
	}
	four[0].askMove(four[2].id, four[3], func(error) {})
	s.pass(14 * time.Second)
	s.settle()
	return s
}

// holdStill freezes a machine as soon as it can be, unless that is done.
func (s *sim) holdStill(m *machine, thaw *func(bool)) {
	if *thaw != nil {
		return
	} else if m.canFreeze() {
		*thaw = m.freezeNow()
	} else {
		s.after(100*time.Microsecond, func() { s.holdStill(m, thaw) })
	}
}

func TestSimulatedStormsThatSplitAMove(t *testing.T) {
	t.Parallel()
	playEach(t, *seeds, []string{"write"}, []string{"going back", "succession"}, splitInAMove)
}

// A stayer misses the roster. The other goes on with the newcomer, and later returns with an old disk, as the leaver does.
func TestAStayerThatMissedASuccessionWaitsBesideTwoOldDisks(t *testing.T) {
	t.Parallel()
	for m, waits := range map[mutant]bool{whole: true, needNoWord: false} {
		s, four := beforeAMove(*firstSeed, m)
		leader, stayer, leaver, newcomer := four[0], four[1], four[2], four[3]
		backs := []func(){toOldDisk(leader), toOldDisk(leaver)}
		s.onStep = func(*machine) {
			if leader.replica.log.Roster != firstRoster {
				s.onStep = nil
				stayer.kill()
			}
		}
		s.expect(s.move(leaver, newcomer, time.Second) && s.commits(3*time.Second), "the two do not go on")
		newcomer.cutOff(time.Hour)
		s.all[4].cutOff(time.Hour)
		leader.cutOff(time.Second) // until all gossip has passed
		leaver.cutOff(time.Second)
		s.pass(time.Second)
		backs[0]()
		backs[1]()
		stayer.start()
		if s.pass(10 * time.Second); (s.failure == nil && !stayer.replica.counts()) != waits {
			t.Errorf("%q: %v%s", m, s.failure, s.describe())
		}
	}
}

func TestAMoveBesideAnEarlierReleaseHasNoWarning(t *testing.T) {
	t.Parallel()
	for old := range 3 {
		s, four := beforeAMove(*firstSeed, whole)
		four[1+old].isOld = true
		s.pass(time.Second)
		s.onSend = func(_ *machine, f frame) { s.expect(f.stamp.Moving&warned == 0, "a replica expects a succession") }
		gap := s.longestGap(func() {
			s.expect(s.move(four[2], four[3], 2*time.Second) && s.await(5*time.Second, s.isAtRest), "the seat does not move")
		})
		if s.expect(gap < time.Second, fmt.Sprint("writes wait for ", gap)); s.failure != nil {
			t.Error(old, s.failure)
		}
	}
}

// A replica of an earlier release may be filled from a log that has a warning.
func TestAWarningIsAMoveThatChangesNothing(t *testing.T) {
	t.Parallel()
	own := firstRoster.Moved(2, 4)
	if next, ok := parseMove(encodeWarning(own, 3, 5)); !ok || next.Version() != own.Version() || !slices.Equal(next[:2], own[:2]) {
		t.Errorf("it is read as %v", next)
	}
}

// The third came in with a floor at an entry that the leader then forgets, as it does the commit before that.
func TestAThirdBelowItsFloorTakesNoRivalOfACommit(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, _, third *machine) {
		s.pass(time.Second)
		r := third.replica
		end := r.log.tip()
		r.peers[0].floor.Term, r.peers[0].floor.Index = end.Term, end.Index+2
		leader.transact(lateWrite)
		s.pass(4 * time.Millisecond)
		s.expect(r.log.tip() == end, "it takes an entry that is not committed")
	})
}
