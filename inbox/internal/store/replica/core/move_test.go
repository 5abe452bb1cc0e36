package core

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

func TestSimulatedStormsWithMoves(t *testing.T) {
	t.Parallel()
	for name, additions := range map[string][]func(*storm){
		"bad disks":  {(*storm).withMoves},
		"busy":       {(*storm).busy, (*storm).withCleanStops, (*storm).withMoves},
		"slow third": {(*storm).withMoves, (*storm).withSlowThirds},
		"going back": {(*storm).withMemories, (*storm).withMoves},
	} {
		t.Run(name, func(t *testing.T) {
			playSeeds(t, []string{"write", "move"}, []string{"erasing", "move back", "fault in a move", "snapshot"}, additions...)
		})
	}
}

// withSpares plays a history under load, with two more machines. A cut has made the log too short for a newcomer.
func withSpares(t *testing.T, history func(s *sim, leader, a, b, spare, second *machine)) {
	t.Helper()
	inCalm(t, func(s *sim, leader, a, b *machine) {
		spare, second := s.addSpares(100 * time.Millisecond)
		s.load(30 * time.Millisecond)
		s.pass(2 * time.Second)
		s.expect(leader.replica.log.Cut.Index > 0, "the log is whole")
		history(s, leader, a, b, spare, second)
		s.settle()
		s.expect(s.await(10*time.Second, s.isAtRest), "a replica stays out, or a retired one stays")
	})
}

// longestGap lets time pass while do runs, and returns the longest time without a confirmed write.
func (s *sim) longestGap(do func()) (longest time.Duration) {
	latest, since, over := s.latest, s.now, false
	var look func()
	look = func() {
		if longest = max(longest, s.now-since); s.latest != latest {
			latest, since = s.latest, s.now
		}
		if !over {
			s.after(5*time.Millisecond, look)
		}
	}
	look()
	do()
	over = true
	return longest
}

func TestAllSeatsMoveAwayAndBackWithNoLongWait(t *testing.T) {
	t.Parallel()
	withSpares(t, func(s *sim, leader, a, b, spare, second *machine) {
		gap := s.longestGap(func() {
			for _, m := range [][2]*machine{{leader, spare}, {a, second}, {b, leader}, {spare, a}, {second, b}} {
				s.expect(s.move(m[0], m[1], 3*time.Second), "a seat does not move")
			}
			s.expect(s.await(5*time.Second, s.isAtRest), "the last move does not end")
		})
		s.expect(gap < time.Second, fmt.Sprint("writes wait for ", gap))
		s.expect(!spare.disk.holds(secret) && !second.disk.holds(secret), "a former replica is not erased")
		s.expect(leader.has(secretKey) && a.has(secretKey) && b.has(secretKey), "a replica lacks an early write")
	})
}

func TestAPairReplacesItsDeadThirdAndThenADeadNewcomer(t *testing.T) {
	t.Parallel()
	withSpares(t, func(s *sim, leader, a, _, spare, second *machine) {
		dead := pick(s, leader, a)
		dead.kill()
		spare.kill()
		s.expect(s.move(dead, spare, 4*time.Second), "the dead one's seat does not move")
		gap := s.longestGap(func() {
			s.pass(5 * time.Second)
			s.expect(s.move(spare, second, time.Second), "the dead newcomer's seat does not move")
			s.expect(s.await(5*time.Second, s.isWhole), "the second newcomer does not catch up")
		})
		s.expect(gap < time.Second, fmt.Sprint("writes wait for ", gap))
		s.leader().kill()
		s.expect(s.commits(3*time.Second), "the group does not bear the next death")
		for _, m := range s.all {
			m.start()
		}
	})
}

func TestAPairServesWhileTheNewcomersDiskIsFull(t *testing.T) {
	t.Parallel()
	withSpares(t, func(s *sim, _, a, _, spare, _ *machine) {
		s.expect(s.move(a, spare, time.Second), "the seat does not move")
		spare.onCrash = spare.kill
		gap := s.longestGap(func() {
			for range 4 {
				s.await(time.Second, func() bool { return spare.process != nil })
				spare.disk.fuse = 1 + s.dice.IntN(12)
				s.pass(4 * time.Second)
				s.expect(a.disk.holds(secret) || spare.recovered(), "the leaver has erased too soon")
				spare.start()
			}
		})
		s.expect(gap < 3*time.Second, fmt.Sprint("writes wait for ", gap))
	})
}

func TestARemovedMachineNeverVotesOrAnswersWithAnyDisk(t *testing.T) {
	t.Parallel()
	for name, keep := range map[string]func(m *machine) (bringBack func()){
		"its token": func(m *machine) func() { return m.start },
		"an old disk": func(m *machine) func() {
			image := m.disk.image(m.sim.dice)
			return func() { m.startOn(image) }
		},
		"an empty disk": func(m *machine) func() { return func() { m.startOn(newDisk()) } },
		"its memory": func(m *machine) func() {
			thaw := m.freeze()
			return func() { thaw(true) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			withSpares(t, func(s *sim, leader, a, b, spare, _ *machine) {
				bringBack, oldStayer := keep(leader), a.disk.image(s.dice)
				leader.kill()
				s.expect(s.move(leader, spare, 4*time.Second) && s.await(5*time.Second, s.isWhole), "the seat does not move")
				s.pass(time.Second)
				for _, m := range []*machine{b, spare, s.all[4]} { // so neither hears of the move
					s.isolate(leader, m, 10*time.Second)
					s.isolate(a, m, 10*time.Second)
				}
				s.isolate(leader, a, time.Second)
				s.pass(time.Second)
				s.badDisks++
				a.startOn(oldStayer)
				bringBack()
				s.await(8*time.Second, func() bool {
					s.expect(!leader.idle && !leader.replica.paired && a.replica.node == nil, "it takes part beside a stayer's old disk")
					return false
				})
				s.expect(s.await(5*time.Second, func() bool { return leader.idle }), "it does not retire")
			})
		})
	}
}

func TestARetiredReplicaTellsOthersAndStaysRetired(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, _ *machine) { // with no gossip
		spare := s.addMachine()
		s.expect(s.move(a, spare, 2*time.Second), "the seat does not move")
		s.expect(s.await(time.Second, func() bool { return a.shown.Retired }), "the leaver does not learn of it")
		s.onSend = func(from *machine, f frame) {
			s.expect(from != a || f.kind == kindRoster, "a retired replica sends more than its roster")
		}
		a.start()
		notice, _ := leader.replica.Notice()
		a.replica.Hear(notice)
		s.pass(3 * time.Second)
		s.expect(a.shown.Retired && a.replica.Status().Members[0].Phase == Retired, "a restart ends its retirement")
		s.expect(!a.replica.Status().Erasable, "it may be erased before its successor has begun")
		notice.Settled, notice.Origin = true, notice.Origin+1
		a.replica.Hear(notice)
		s.expect(!a.replica.Status().Erasable, "another store's notice lets it be erased")
	})
}

func TestARosterOfAnotherStoreIsIgnored(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, _, _ *machine) {
		notice, _ := leader.replica.Notice()
		notice.Roster, notice.Origin = notice.Roster.Moved(leader.id, 4), notice.Origin+1
		leader.replica.Hear(notice)
		s.expect(leader.shown.Roster == firstRoster && s.commits(100*time.Millisecond), "it is taken")
	})
}

func TestARetiredReplicaKeepsCommitsThatWereGivenUp(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, away, emptied, behind *machine) {
		s.giveUp(3, away, emptied, behind, away.kill)
		spare, _ := s.addSpares(100 * time.Millisecond)
		s.expect(s.move(away, spare, 2*time.Second) && s.await(5*time.Second, s.isWhole), "the seat does not move")
		s.pass(time.Second)
		away.disk.notice = spare.disk.notice
		away.start()
		if status := away.replica.Status(); status.Erasable || !errors.Is(status.Failure, ErrStray) {
			s.fail("it may be erased: %v", status.Failure)
		}
	})
}

func TestAnOperatorGoesOnWithoutAStayerThatDiedBeforeItMetTheOther(t *testing.T) {
	t.Parallel()
	withSpares(t, func(s *sim, leader, a, b, spare, _ *machine) {
		a.isOld = true
		s.pass(time.Second)
		s.expect(s.move(a, spare, time.Second), "the seat does not move")
		b.kill()
		s.pass(7 * time.Second)
		s.expect(s.leader() == nil && !spare.replica.peer(leader.id).greeted && !leader.replica.peer(a.id).greeted, "the newcomer has a link")
		leader.replica.GoOnWithout(b.id, 0)
		spare.replica.GoOnWithout(b.id, 0)
		s.expect(s.commits(5*time.Second), "the two do not go on")
		b.start()
	})
}

// A stayer that is cut off seems well for half a second more.
func TestAMoveThatIsAskedForJustAfterACutStopsNothing(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, leaver, stayer *machine) {
		spare := s.addMachine()
		s.pass(time.Second)
		stayer.cutOff(time.Hour)
		s.pass(s.upTo(200 * time.Millisecond))
		leader.askMove(leaver.id, spare, func(error) {})
		s.pass(100 * time.Millisecond)
		s.expect(s.commits(3*time.Second), "the other two do not go on")
	})
}

func TestMovesThatAreRefused(t *testing.T) {
	t.Parallel()
	withSpares(t, func(s *sim, leader, a, b, spare, second *machine) {
		ask := func(seat ID, to *machine) (answer error) {
			answered := false
			leader.askMove(seat, to, func(err error) { answer, answered = err, true })
			s.expect(s.await(4*time.Second, func() bool { return answered }), "a request has no answer")
			return answer
		}
		s.expect(errors.Is(ask(a.id, b), errNoMove) && errors.Is(ask(4, spare), errNoMove), "a move that cannot be is not refused")
		b.kill()
		s.awaitPair()
		s.expect(errors.Is(ask(a.id, spare), ErrNotNow) && errors.Is(ask(leader.id, spare), ErrNotNow), "one of a pair is moved")
		s.expect(ask(b.id, spare) == nil && leader.shown.Roster == firstRoster.Moved(b.id, spare.number), "a move's answer comes without its roster")
		s.expect(s.commits(time.Second) && second.idle, "the group does not go on")
	})
}

// Each fault strikes each of a move's four machines, at each step of that move.
func TestEachFaultAtEachStepOfAMove(t *testing.T) {
	t.Parallel()
	type faultOf func(s *sim, m *machine) (strike func())
	later := func(m *machine) { m.sim.after(m.sim.upTo(3*time.Second), m.start) }
	for name, prepare := range map[string]faultOf{
		"kill":      func(_ *sim, m *machine) func() { return func() { m.kill(); later(m) } },
		"power cut": func(_ *sim, m *machine) func() { return func() { m.cutPower(); later(m) } },
		"pause":     func(s *sim, m *machine) func() { return func() { m.pausedUntil = s.now + 3*time.Second } },
		"cut":       func(_ *sim, m *machine) func() { return func() { m.cutOff(3 * time.Second) } },
		"old disk": func(s *sim, m *machine) func() {
			image := m.disk.image(s.dice)
			return func() { s.badDisks++; m.startOn(image) }
		},
		"memory": func(s *sim, m *machine) func() {
			if m.idle {
				return func() { m.startOn(newDisk()) }
			}
			thaw := m.freeze()
			return func() { thaw(s.chance(0.5)) }
		},
		"all power": func(s *sim, _ *machine) func() {
			return func() {
				for _, m := range s.all {
					m.cutPower()
					later(m)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for victim := range 4 {
				for step := 1; faultAtStep(t, *firstSeed, victim, step, prepare); step++ {
				}
			}
		})
	}
}

// faultAtStep reports whether a move has so many steps.
func faultAtStep(t *testing.T, seed uint64, victim, step int, prepare func(*sim, *machine) func()) bool {
	s := newSim(seed, false, whole)
	s.settle()
	spare, _ := s.addSpares(100 * time.Millisecond)
	s.load(50 * time.Millisecond)
	s.await(time.Minute, func() bool { return s.machines[0].replica.log.Cut.Index > 0 })
	leaver, _ := s.leader().others()
	strike := prepare(s, s.all[victim])
	struck := false
	s.atStep(step, func() {
		struck = true
		strike()
	})
	s.expect(s.move(leaver, spare, 20*time.Second) && s.await(20*time.Second, s.isAtRest), "the move does not end")
	s.onStep = nil
	if s.settle(); s.failure != nil {
		t.Fatalf("machine %d at step %d: %v", victim+1, step, s.failure)
	}
	return struck
}

// atStep counts any change in how a machine stands as a step.
func (s *sim) atStep(step int, strike func()) {
	type standing struct {
		stance
		raftlog.Seating
		Phase
		leads, committed bool
	}
	standingOf := func(r *Replica) standing {
		_, index := r.log.unfinishedMove()
		return standing{r.stance(), r.log.Seating, r.phase(), r.leads(), index != 0 && index <= r.log.Commit}
	}
	var last [mostMachines]standing
	for i, m := range s.machines {
		last[i] = standingOf(m.replica)
	}
	left := step
	s.onStep = func(m *machine) {
		if now := standingOf(m.replica); now != last[m.number-1] {
			if last[m.number-1], left = now, left-1; left == 0 {
				s.after(0, strike)
			}
		}
	}
}

// The leaver is a newcomer that is still empty, and only it remembers the roster.
func TestStayersBelieveAnEmptyLeaverAboutTheirOwnMove(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, stayer, first *machine) {
		leaver, next := s.addMachine(), s.addMachine()
		s.waitsToBegin = true
		s.loses = func(_, to *machine, f frame) bool { return to == leaver && f.kind == kindRaft }
		s.expect(s.move(first, leaver, 5*time.Second), "the first move fails")
		s.pass(time.Second)
		leaver.disk.notice, _ = leader.replica.Notice()
		leaver.start()
		s.pass(time.Second)
		back := toOldDisk(leader)
		s.loses = func(_, to *machine, _ frame) bool {
			return to == stayer && stayer.replica.moving() != 0 && leader.replica.log.Commit > stayer.replica.log.Commit
		}
		s.expect(s.move(leaver, next, 5*time.Second), "the second move fails")
		s.expect(s.await(time.Second, func() bool { return leaver.replica.log.Retired }), "the leaver does not retire")
		s.loses = nil
		back()
		s.pass(time.Second)
		next.disk.notice, _ = stayer.replica.Notice() // as gossip would tell it
		next.start()
		s.expect(s.commits(5*time.Second), "both stayers run, and serve nothing")
	})
}

func TestAnEmptyReplicaOfAnotherStoreFinishesNoMove(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, leaver, stayer *machine) {
		s.loses = func(_, to *machine, f frame) bool { return to == stayer && len(f.message.GetEntries()) > 0 }
		leader.askMove(leaver.id, s.addMachine(), func(error) {})
		r := leader.replica
		s.expect(s.await(time.Second, func() bool { _, index := r.log.unfinishedMove(); return index != 0 }), "no move is proposed")
		proposed, _ := r.log.unfinishedMove()
		r.Receive(leaver.number, frame{kind: kindRoster, greeting: greeting{Origin: r.log.Origin + 1, Roster: proposed}}.encode())
		s.expect(r.log.Roster == firstRoster, "it takes a roster that was never committed")
	})
}
