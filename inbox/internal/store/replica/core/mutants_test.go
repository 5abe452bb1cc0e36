package core

import (
	"math"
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
	case m == hearNobody:
		r.peers[0].heard.Term, r.peers[1].heard.Term = math.MaxUint64, math.MaxUint64
	}
}

func TestSimulationFindsTheFailureWithoutEachRule(t *testing.T) {
	for _, m := range []mutant{oneGreeting, noFloor, keepLeading, tokenOnce, endlessLease, hearNobody, oneVote, noDigests} {
		additions := []func(*storm){(*storm).withMemories}
		if m[1] == ':' {
			additions = nil
		}
		t.Run(string(m), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(1500) {
				if s := play(seed, m, additions...); s.failure != nil {
					t.Logf("seed %d: %v", seed, s.failure)
					if err := play(seed, whole, additions...).failure; err != nil {
						t.Errorf("it fails with the rule too: %v", err)
					}
					return
				}
			}
			t.Error("no seed fails")
		})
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
