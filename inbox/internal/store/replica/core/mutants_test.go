package core

import (
	"math"
	"slices"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// mutant takes one of the guard's rules out. It does so from outside, so the product has no switch for that.
type mutant string

const (
	whole        mutant = ""
	oneGreeting  mutant = "2: one greeting is enough"
	noFloor      mutant = "4: there is no floor"
	neverReopen  mutant = "4: a floor is never asked for again"
	keepLeading  mutant = "5: a leader keeps its record of a peer"
	tokenOnce    mutant = "6: the token is written once"
	endlessLease mutant = "a lease never ends"
	hearNobody   mutant = "a commit does not wait for the third"
	oneVote      mutant = "one peer's vote is enough"
	noDigests    mutant = "rivals look the same"
	forgetHeard  mutant = "what was heard of is no floor"
	needNoWord   mutant = "S2: the newcomer is not asked"
	neverAside   mutant = "M2: a leaver does not make way for a move"
)

// garble changes a frame as it arrives.
func (m mutant) garble(r *Replica, from ID, encoded []byte) []byte {
	if m == whole {
		return encoded
	}
	f, _ := parseFrame(encoded)
	switch {
	case m == oneVote && f.kind == kindRaft:
		r.other(r.peer(from)).vote = f.message
	case m == neverAside:
		f.stamp.Moving = 0
	case m == noDigests:
		f.digest, f.stamp.End.Digest, f.greeting.End.Digest = 0, 0, 0
	case m == noFloor && !r.leads():
		f.greeting.End, f.stamp.End = tip{}, tip{}
	case m == keepLeading && f.kind == kindGreeting:
		if r.Flush(); r.leads() {
			f.greeting.End, f.greeting.Origin = r.log.tip(), r.log.Origin
		}
	}
	return f.encode()
}

// meddle follows each step.
func (m mutant) meddle(r *Replica) {
	switch {
	case m == oneGreeting && r.node == nil && (r.peers[0].met || r.peers[1].met):
		r.join()
	case m == neverReopen:
		r.lostFor = 0
	case m == endlessLease:
		r.leaseEnd = math.MaxInt64
	case m == needNoWord:
		r.wordAt = r.uptime()
	case m == forgetHeard:
		r.heardOf = tip{}
	case m == hearNobody:
		r.peers[0].heard.Term, r.peers[1].heard.Term = math.MaxUint64, math.MaxUint64
	}
}

// Each search begins at a seed that has failed before, to be quick.
func TestSimulationFindsTheFailureWithoutEachRule(t *testing.T) {
	memories, moves := []func(*storm){(*storm).withMemories}, []func(*storm){(*storm).withMoves}
	for m, c := range map[mutant]struct {
		first     uint64
		additions []func(*storm)
	}{oneGreeting: {first: 596}, noFloor: {}, keepLeading: {}, tokenOnce: {first: 4818}, hearNobody: {0, memories}, noDigests: {0, memories}, neverAside: {0, moves}} {
		t.Run(string(m), func(t *testing.T) {
			t.Parallel()
			for seed := c.first; seed < c.first+3000; seed++ {
				if s := play(seed, m, c.additions...); s.failure != nil {
					t.Logf("seed %d: %v", seed, s.failure)
					if err := play(seed, whole, c.additions...).failure; err != nil {
						t.Errorf("it fails with the rule too: %v", err)
					}
					return
				}
			}
			t.Error("no seed fails")
		})
	}
}

// Storms find these only in about one seed of a thousand.
func TestAHistoryLosesAWriteWithoutALeaseOrWithoutTheThirdsVote(t *testing.T) {
	t.Parallel()
	for m, history := range map[mutant]func(s *sim, leader, a, b *machine){
		endlessLease: func(s *sim, leader, a, b *machine) {
			b.cutOff(4 * time.Second)
			thaw := a.freeze()
			s.awaitPair()
			leader.kill()
			thaw(false)
			s.commits(10 * time.Second)
			leader.start()
			s.settle()
		},
		forgetHeard: hearerLosesNothing,
		oneVote: func(s *sim, leader, a, b *machine) {
			thaws := map[*machine]func(bool){a: a.freeze(), b: b.freeze()}
			leader.pausedUntil = s.now + 700*time.Millisecond
			leader.cutOff(700 * time.Millisecond)
			s.pass(Tick)
			a.replica.quiet, b.replica.quiet = leaseTicks-1, leaseTicks-1 // so that all fits into one lease
			s.pass(640 * time.Millisecond)
			if b.replica.leads() {
				a, b = b, a
			}
			a.kill() // with the only entry of its term
			thaws[b](false)
			s.commits(5 * time.Second)
			s.commits(time.Second)
			for _, m := range s.machines {
				m.startOn(m.disk)
			}
			s.settle()
		},
	} {
		inCalm(t, history)
		if !slices.ContainsFunc([]uint64{0, 1, 2, 3, 4, 5}, func(seed uint64) bool {
			s := newSim(seed, false, m)
			s.settle()
			s.pass(time.Second)
			a, b := s.leader().others()
			history(s, s.leader(), a, b)
			return s.failure != nil
		}) {
			t.Errorf("nothing fails if %s", m)
		}
	}
}

// It takes some twenty steps in one order to leave floors that no log reaches any more, so this begins with them.
func TestFloorsThatNobodyReachesAreAskedForAgain(t *testing.T) {
	t.Parallel()
	for m, recovers := range map[mutant]bool{whole: true, neverReopen: false} {
		s := newSim(1, false, m)
		s.await(time.Second, s.isWhole)
		for _, machine := range s.machines {
			machine.replica.peers[0].floor = tip{Position: raftlog.Position{Term: 1, Index: 9}}
		}
		if s.settle(); (s.failure == nil) != recovers {
			t.Errorf("%q: %v", m, s.failure)
		}
	}
}
