package core

import (
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

func TestAHandOverTakesAFewRoundTrips(t *testing.T) {
	t.Parallel()
	for _, oneIsDead := range []bool{false, true} {
		inCalm(t, func(s *sim, leader, a, _ *machine) {
			if s.load(5 * time.Millisecond); oneIsDead {
				a.kill()
			}
			s.pass(3 * time.Second)
			leader.later(0, leader.replica.Leave)
			s.expect(s.await(50*time.Millisecond, leader.replica.Left), "it has not left")
			if !oneIsDead {
				leader.kill()
			}
			s.expect(s.commits(30*time.Millisecond) && s.leader() != leader, "no other commits")
		})
	}
}

func TestAStopBesideAFarReplicaCostsAFewRoundTrips(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{40 * time.Millisecond, 75 * time.Millisecond, 125 * time.Millisecond} {
		inCalmWith(t, 30, func(s *sim, leader, far, near *machine) {
			far.lag = lag
			s.load(30 * time.Millisecond)
			s.pass(s.upTo(6 * time.Second))
			gap := s.longestGap(func() {
				pick(s, leader, leader, near).stop()
				s.pass(3 * time.Second)
			})
			s.expect(gap < 1500*time.Millisecond, "writes wait for "+gap.String())
		})
	}
}

func TestAHandOverLeavesNoCommitInDoubt(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, _, _ *machine) {
		r, term, answers := leader.replica, leader.shown.Term, map[string]error{}
		commit := func(key string) {
			entry, _ := Encode([]kv.Pair{{Key: []byte(key), Value: []byte{1}}})
			r.Commit(term, entry, func(err error) { answers[key] = err })
			r.Flush()
		}
		commit("before")
		r.Leave()
		s.await(time.Second, func() bool { return len(answers) == 1 })
		commit("after")
		s.await(time.Second, func() bool { return len(answers) == 2 })
		s.settle()
		s.expect(len(answers) == 2 && answers["before"] == nil && answers["after"] != nil, "the answers are wrong")
		s.expect(leader.disk.state.rows["before"] != nil && leader.disk.state.rows["after"] == nil, "the state belies them")
	})
}

func TestAnHeirThatDiesIsPassedOver(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, _, _ *machine) {
		s.pass(time.Second)
		leader.replica.Leave()
		s.machines[leader.replica.handOver.heir.id-1].kill()
		s.expect(s.commits(2700*time.Millisecond) && s.await(200*time.Millisecond, leader.replica.Left), "the group waits")
	})
}

func TestTheLeadGoesHomeEverMoreSlowly(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, _, _, _ *machine) {
		home, last := s.machines[homeID-1], 2*time.Second
		isHome := func() bool { return s.leader() == home }
		s.load(200 * time.Millisecond)
		for range 3 {
			home.kill()
			s.pass(3 * time.Second)
			home.start()
			began := s.now
			s.expect(s.await(time.Minute, isHome) && s.now-began > last*3/2, "it does not return, or too soon")
			last = s.now - began
		}
		view := home.shown
		s.expect(!s.await(time.Minute, func() bool { return home.shown != view }), "it does not stay")
	})
}

func TestTheLeadStaysAwayFromAHomeThatIsPartlyCutOff(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, _, _, _ *machine) {
		home := s.machines[homeID-1]
		home.cutOff(3 * time.Second)
		s.pass(3 * time.Second)
		leader := s.leader()
		view := leader.shown
		s.isolate(home, s.machines[5-home.id-leader.id], time.Hour)
		s.expect(!s.await(time.Minute, func() bool { return leader.shown != view }), "the leader has changed")
	})
}

func TestTheLeadStaysAwayFromTheOnlyFullDisk(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, _, _, _ *machine) {
		home := s.machines[homeID-1]
		isHome := func() bool { return s.leader() == home }
		stays := func() bool {
			leader, view := s.leader(), s.leader().shown
			return !s.await(time.Minute, func() bool { return leader.shown != view })
		}
		s.await(time.Minute, isHome)
		home.disk.state.taken = 1 << 30
		s.pass(2 * time.Second)
		s.expect(!isHome() && stays(), "it leads, or the lead swings")
		s.machines[2].disk.state.taken = 1 << 30
		s.expect(s.await(time.Minute, isHome) && stays(), "the lead does not rest at home, though no two have more room")
	})
}

// inBursts calls stall for 300 ms of every 320, while lasts holds.
func (s *sim) inBursts(lasts func() bool, stall func(until time.Duration)) {
	if lasts() {
		stall(s.now + 300*time.Millisecond)
	}
	s.after(320*time.Millisecond, func() { s.inBursts(lasts, stall) })
}

func TestASlowLeaderGivesUpUntilItIsQuickAgain(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]func(m *machine, until time.Duration){
		"CPU":     func(m *machine, until time.Duration) { m.pausedUntil = until },
		"state":   func(m *machine, until time.Duration) { m.stuckUntil = until },
		"log":     func(m *machine, _ time.Duration) { m.syncTime = 200 * time.Millisecond },
		"network": func(m *machine, _ time.Duration) { m.lag = 80 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, _, _, _ *machine) {
				home, slow := s.machines[homeID-1], true
				isHome := func() bool { return s.leader() == home }
				s.await(time.Minute, isHome)
				s.load(100 * time.Millisecond)
				s.inBursts(func() bool { return slow }, func(until time.Duration) { stall(home, until) })
				s.expect(s.await(5*time.Second, func() bool { return !isHome() }), "it keeps leading")
				s.expect(!s.await(40*time.Second, isHome), "it leads again while it is slow")
				slow, home.syncTime, home.lag = false, 0, 0
				s.expect(s.await(time.Minute, isHome), "it never leads again")
			})
		})
	}
}

func TestAMachineThatIsSlowOnlyAsALeaderIsTriedEverLessOften(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, _, _, _ *machine) {
		home, slowFor := s.machines[homeID-1], time.Duration(0)
		s.inBursts(func() bool { return s.leader() == home }, func(until time.Duration) { home.pausedUntil, slowFor = until, slowFor+until-s.now })
		s.pass(5 * time.Minute)
		s.expect(slowFor > 0 && slowFor < 25*time.Second, "it has led for "+slowFor.String())
	})
}

func TestALeaderStaysIfAllAreSlowOrOnlyAFollowerIs(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, _, _, _ *machine) {
		home := s.machines[homeID-1]
		s.await(time.Minute, func() bool { return s.leader() == home })
		view := home.shown
		for _, slow := range [][]*machine{s.machines[2:], s.machines[:]} {
			for _, m := range slow {
				m.lag = 80 * time.Millisecond
			}
			s.expect(!s.await(30*time.Second, func() bool { return home.shown != view }), "the leader has changed")
		}
	})
}

func TestOnlyAReplicaThatIsSlowerThanBothPeersSaysThatItLags(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, slow *machine) {
		lags := func(m *machine) bool { return m.replica.Status().Lags }
		s.load(100 * time.Millisecond)
		slow.lag = 80 * time.Millisecond
		s.pass(5 * time.Second)
		s.expect(!s.await(5*time.Second, func() bool { return !lags(slow) || lags(leader) || lags(a) }), "it does not say so, or another does")
		leader.lag, a.lag = slow.lag, slow.lag
		s.expect(s.await(10*time.Second, func() bool { return !slices.ContainsFunc(s.all, lags) }), "one lags although all are slow")
	})
}

func TestABacklogMovesALeadOnlyToAMachineWithoutOne(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, b *machine) {
		s.load(200 * time.Millisecond)
		withBacklogs := func(d time.Duration, machines ...*machine) {
			for until := s.now + d; s.now < until; s.pass(Tick) {
				for _, m := range machines {
					m.replica.NoteBacklog(m == leader, true)
				}
			}
		}
		view := leader.shown
		withBacklogs(time.Second, a, b)
		withBacklogs(time.Minute, leader, a, b)
		s.expect(leader.shown == view, "the lead has moved among machines that all have a backlog")
		withBacklogs(10*time.Second, leader, a)
		s.expect(s.leader() == b, "the machine without one does not lead")
	})
}
