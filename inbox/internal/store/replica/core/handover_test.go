package core

import (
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
			s.pass(time.Second)
			leader.later(0, leader.replica.Leave)
			s.expect(s.await(30*time.Millisecond, leader.replica.Left), "it has not left")
			if !oneIsDead {
				leader.kill()
			}
			s.expect(s.commits(30*time.Millisecond) && s.leader() != leader, "no other commits")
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
		s.expect(s.commits(1200*time.Millisecond) && s.await(200*time.Millisecond, leader.replica.Left), "the group waits")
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
		home.cutOff(2 * time.Second)
		s.pass(2 * time.Second)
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
