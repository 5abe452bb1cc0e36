package core

import (
	"fmt"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

// outcome runs a shard under load until it is held, or has confirmed a write. As in a store, each leader asks once
// whether to hold before it serves. The simulation fails if one serves without a confirmed write.
func (s *sim) outcome() (held bool) {
	clear(s.digests)
	clear(s.leaders)
	asked := map[*machine]uint64{}
	for _, m := range s.machines {
		if m.process != nil && m.shown.State != nil {
			asked[m] = m.shown.Term
		}
	}
	s.onStep = func(m *machine) {
		if m.shown.State != nil && asked[m] != m.shown.Term {
			asked[m], held = m.shown.Term, held || m.replica.AskOld() == WentBack
		}
	}
	s.load(100 * time.Millisecond)
	before := s.latest
	s.expect(s.await(30*time.Second, func() bool { return held || s.latest != before }), "the shard neither serves nor is held")
	return held
}

// expectResumed plays the hold and the operator's word, after which the shard must serve and ask for no second hold.
func (s *sim) expectResumed() {
	if s.failure != nil {
		return
	}
	leader := s.leader()
	s.latest, s.onStep = versionIn(leader.shown.State.(*memory)), nil
	leader.replica.NoteHeld(leader.shown.Term)
	s.settle()
	s.pass(3 * time.Second)
	for _, m := range s.machines {
		s.expect(m.disk.doubt == Doubt{} && m.replica.AskOld() == 0, "the doubt stays")
	}
}

// A setback notes how a machine is, and returns what puts it back.
type setback func(*machine) func()

func toMemory(m *machine) func() {
	thaw := m.freeze()
	return func() { thaw(m.sim.chance(0.5)) }
}

func toOldDisk(m *machine) func() {
	old := m.disk.image(m.sim.dice)
	return func() { m.passes = [2]Passes{}; m.startOn(old) }
}

func toEmptyDisk(m *machine) func() {
	return func() { m.passes = [2]Passes{}; m.startOn(newDisk()) }
}

func toOldFolder(m *machine) func() {
	old := m.disk.image(m.sim.dice)
	return func() { m.disk = old; m.start() }
}

func toEmptyFolder(m *machine) func() {
	return func() { m.disk = newDisk(); m.start() }
}

var setbacks = map[string]setback{
	"memory": toMemory, "an old disk": toOldDisk, "an empty disk": toEmptyDisk, "an old folder": toOldFolder, "an empty folder": toEmptyFolder,
}

var lateWrite = kv.Pair{Key: []byte("late"), Value: secret}

func TestAShardIsHeldIfBothCopiesOfAWriteGoBack(t *testing.T) {
	t.Parallel()
	onlyHears := func(s *sim, third *machine) {
		s.loses = func(_, to *machine, f frame) bool { return to == third && len(f.message.GetEntries()) > 0 }
		s.expect(s.commit(time.Second, lateWrite), "nothing is committed")
	}
	for what, write := range map[string]func(s *sim, third *machine){
		"has only heard": onlyHears,
		"has heard, and pauses": func(s *sim, third *machine) {
			onlyHears(s, third)
			third.pausedUntil = s.now + 7*time.Second
		},
		"has heard, and restarts": func(s *sim, third *machine) {
			onlyHears(s, third)
			third.start()
		},
		"has heard, and reboots": func(s *sim, third *machine) {
			onlyHears(s, third)
			s.pass(time.Second / 2)
			third.passes = [2]Passes{}
			third.startOn(third.disk.image(nil))
		},
		"is cut off": func(s *sim, third *machine) {
			s.expect(s.commits(time.Second), "nothing is committed")
			s.pass(time.Second)
			third.cutOff(time.Hour)
			s.expect(s.commit(5*time.Second, lateWrite), "no pair forms")
			s.pass(10 * time.Millisecond)
			third.cutOff(0)
		},
	} {
		for first, one := range setbacks {
			for second, other := range setbacks {
				if first > second || what != "has only heard" && first == "memory" { // those two can pair without the third
					continue
				}
				t.Run(fmt.Sprintf("%s and %s beside a third that %s", first, second, what), func(t *testing.T) {
					inCalmWith(t, *seeds/60, func(s *sim, a, b, third *machine) {
						if s.waitsToBegin = true; s.chance(0.5) {
							a, b = b, a
						}
						s.pass(time.Second)
						backs := []func(){one(a), other(b)}
						write(s, third)
						backs[0]()
						backs[1]()
						s.loses = nil
						s.expect(s.outcome(), "the shard is not held")
						s.expectResumed()
					})
				})
			}
		}
	}
}

// The third may or may not have stored the write.
func TestAShardKeepsAWriteOrIsHeldBesideASlowDisk(t *testing.T) {
	t.Parallel()
	for _, syncTime := range []time.Duration{0, 30 * time.Millisecond, 300 * time.Millisecond} {
		inCalmWith(t, *seeds/15, func(s *sim, a, b, third *machine) {
			third.syncTime = syncTime
			for range 30 {
				s.commits(time.Second)
				s.pass(200 * time.Millisecond)
			}
			backs := []func(){toMemory(a), toEmptyDisk(b)}
			s.expect(s.commit(time.Second, lateWrite), "nothing is committed")
			backs[0]()
			backs[1]()
			if !s.outcome() {
				third.syncTime, third.pausedUntil = 0, s.now+7*time.Second
				s.pass(20 * time.Second)
			}
		})
	}
}

// The two pair up while the third is away, and nothing can stop that. The hold comes with its return.
func TestAThirdThatReturnsLateHoldsTwoThatWentBackWithTheirMemory(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, a, b, third *machine) {
		s.pass(time.Second)
		s.await(time.Second, func() bool { return a.canFreeze() && b.canFreeze() })
		thaws, before := []func(bool){a.freezeNow(), b.freezeNow()}, s.latest
		s.loses = func(_, to *machine, f frame) bool { return to == third && len(f.message.GetEntries()) > 0 }
		s.expect(s.commit(time.Second, lateWrite), "nothing is committed")
		third.cutOff(time.Hour)
		a.kill()
		b.kill()
		s.pass(Tick)
		thaws[0](true)
		thaws[1](true)
		s.loses, s.latest = nil, before
		clear(s.digests)
		s.expect(s.commits(5*time.Second) && s.commits(time.Second), "the two do not go on")
		third.cutOff(0)
		s.expect(s.await(5*time.Second, func() bool { return s.leader() != nil && s.leader().replica.AskOld() == WentBack }), "the shard is not held")
	})
}

// goBackTogether has two lose some writes that the third has, and some that it has only heard of. They then serve for long without it.
func (s *sim) goBackTogether(a, b, third *machine, lost, heard int, then func()) {
	s.pass(time.Second)
	s.await(time.Second, func() bool { return a.canFreeze() && b.canFreeze() })
	thaws, before := []func(bool){a.freezeNow(), b.freezeNow()}, s.latest
	for i := range lost + heard {
		s.loses = func(_, to *machine, f frame) bool {
			return i >= lost && to == third && len(f.message.GetEntries()) > 0
		}
		s.expect(s.commit(time.Second, lateWrite), "nothing is committed")
	}
	s.pass(Tick)
	decided := third.replica.decided
	third.cutOff(time.Hour)
	then()
	a.kill()
	b.kill()
	s.pass(Tick)
	thaws[0](true)
	thaws[1](true)
	s.loses, s.latest = nil, before
	clear(s.digests)
	for range 300 {
		s.expect(s.commits(5*time.Second), "the two do not go on")
	}
	s.missErasing(0)
	s.expect(min(a.replica.log.Cut.Index, b.replica.log.Cut.Index) > decided.Entry.Index, "a log is not cut")
	clear(s.digests)
}

func (s *sim) expectHoldOnReturn(third *machine) {
	third.cutOff(0)
	s.expect(s.await(5*time.Second, func() bool { return s.leader() != nil && s.leader().replica.AskOld() == WentBack }), "the shard is not held")
	s.pass(time.Second) // in which the other two may ask as well
	s.expectResumed()
}

// The two have passed the lost writes' places in the same term, and have cut their logs.
func TestAThirdThatReturnsAfterACutHoldsTwoThatWentBackWithTheirMemory(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(*machine){
		"it ran on":   func(*machine) {},
		"it restarts": (*machine).start,
		"it reboots":  func(m *machine) { m.passes = [2]Passes{}; m.startOn(m.disk) },
		"all reboot": func(m *machine) {
			for _, m := range m.sim.machines {
				m.passes = [2]Passes{}
				m.startOn(m.disk)
			}
		},
	} {
		for _, c := range []struct{ lost, heard int }{{0, 1}, {2, 0}, {40, 0}, {40, 5}} {
			t.Run(fmt.Sprintf("%s with %+v", name, c), func(t *testing.T) {
				inCalm(t, func(s *sim, a, b, third *machine) {
					s.goBackTogether(a, b, third, c.lost, c.heard, func() {})
					comeBack(third)
					s.expectHoldOnReturn(third)
				})
			})
		}
	}
}

func TestAThirdThatRestartsHoldsTwoThatLostJustItsLastWrite(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(third *machine){
		"it is killed at once": (*machine).kill,
		"its power fails in a lull": func(m *machine) {
			m.sim.after(time.Duration(lullTicks)*Tick+time.Second/2, m.cutPower)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, a, b, third *machine) {
				s.goBackTogether(a, b, third, 1, 0, func() { fault(third) })
				s.expect(third.process == nil, "the third still runs")
				third.start()
				s.expectHoldOnReturn(third)
			})
		})
	}
}

// No log has fallen back from what the third saw of it. One process knows that it has gone back, and one disk is empty.
func TestAProcessThatHasGoneBackAsksForAHoldBesideAnEmptyDisk(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, a, b, third *machine) {
		s.pass(time.Second)
		backs := []func(){toMemory(a), toEmptyDisk(b)}
		s.pass(time.Second)
		third.cutOff(time.Hour)
		s.expect(s.commit(5*time.Second, lateWrite), "no pair forms")
		backs[0]()
		backs[1]()
		third.cutOff(0)
		s.expect(s.outcome(), "the shard is not held")
		s.expectResumed()
	})
}

func TestTwoBadDisksNeedNoHoldIfATokenShowsThatNothingIsGone(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, a, b, _ *machine) {
		backs := []func(){toOldFolder(a), pick[setback](s, toEmptyFolder, toEmptyDisk)(b)}
		s.expect(s.commit(time.Second, lateWrite), "nothing is committed")
		s.pass(time.Second)
		a.kill()
		b.kill()
		s.pass(7 * time.Second)
		backs[0]()
		backs[1]()
		s.expect(!s.outcome(), "the shard is held")
	})
}

// afterTwoReboots cuts a third off, and has the other two reboot. They may first confirm a write, and lose it with their disks.
func afterTwoReboots(seed uint64, lose bool) *sim {
	s := newSim(seed, false, whole)
	s.settle()
	s.pass(time.Second)
	a := s.leader()
	b, third := a.others()
	third.cutOff(time.Hour)
	backs := []func(){toOldDisk(a), toOldDisk(b)}
	if lose {
		s.expect(s.commit(5*time.Second, lateWrite), "no pair forms")
	}
	a.kill()
	b.kill()
	s.pass(time.Minute - s.now)
	s.dice = newSim(seed, false, whole).dice
	backs[0]()
	backs[1]()
	third.cutOff(0)
	return s
}

// This is why no rule can hold the one history: the other is a power cut, after which the shard must serve.
func TestTwoRebootsLookJustLikeTwoDisksThatWentBackUnseen(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		sound, lost := afterTwoReboots(seed, false), afterTwoReboots(seed, true)
		for i, m := range sound.machines {
			one, other := m.replica, lost.machines[i].replica
			knows := func(r *Replica) string {
				return fmt.Sprint(r.log.Term, r.log.tip(), r.log.Commit, r.decided, r.doubt, r.peers[0].committed, r.peers[1].committed, r.peers[0].passes.Held, r.peers[1].passes.Held)
			}
			if knows(one) != knows(other) {
				t.Errorf("seed %d: replica %d can tell %s from %s", seed, m.id, knows(one), knows(other))
			}
		}
		if sound.outcome() || sound.failure != nil {
			t.Errorf("seed %d: the shard does not come back by itself: %v", seed, sound.failure)
		}
	}
}

// The operator's order has no evidence with it, since neither of the two is empty.
func TestGoingOnWithoutTheLastCopyOfWhatTheThirdHeardEndsInAHold(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, dead, old, third *machine) {
		s.pass(time.Second)
		back := toOldDisk(old)
		s.loses = func(_, to *machine, f frame) bool { return to == third && len(f.message.GetEntries()) > 0 }
		s.expect(s.commit(time.Second, lateWrite), "nothing is committed")
		dead.kill()
		back()
		s.loses = nil
		s.order(dead, 0)
		s.expect(s.outcome(), "the shard is not held")
	})
}

// The old leader has missed some terms, which the other two have forgotten but for one token.
func TestATokenAloneHoldsAShardThatHasLostTerms(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, third, a, b *machine) {
		s.pass(time.Second)
		backs := []func(){toOldFolder(a), toOldDisk(b)}
		third.cutOff(time.Hour)
		for range 3 {
			if s.expect(s.commits(10*time.Second), "no pair forms"); s.failure == nil {
				s.leader().start()
			}
		}
		s.expect(s.commit(10*time.Second, lateWrite), "the pair has ended")
		s.pass(10 * time.Millisecond)
		backs[0]()
		backs[1]()
		third.cutOff(0)
		s.expect(s.outcome(), "the shard is not held")
	})
}

// The third saw both peers commit more than they have after the hold.
func TestOneLossCausesNoSecondHold(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, a, b, third *machine) {
		s.pass(time.Second)
		backs := []func(){toOldDisk(a), toOldDisk(b)}
		s.loses = func(_, to *machine, f frame) bool { return to == third && f.kind != kindReport }
		for range 50 {
			s.expect(s.commit(5*time.Second, lateWrite), "nothing is committed")
		}
		s.pass(time.Second)
		backs[0]()
		backs[1]()
		s.loses = nil
		s.expect(s.outcome(), "the shard is not held")
		s.gap = time.Hour
		s.expectResumed()
		third.pausedUntil = s.now + 7*time.Second
		s.expect(!s.await(15*time.Second, func() bool { return third.replica.doubt.Unmended }), "the third asks for another hold")
	})
}
