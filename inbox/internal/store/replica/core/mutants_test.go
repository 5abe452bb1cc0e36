package core

import (
	"fmt"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// mutant takes one of the guard's rules out. It does so from outside, so the product has no switch for that.
type mutant string

const (
	whole       mutant = ""
	hearOldLink mutant = "1: frames of an earlier link are heard"
	oneGreeting mutant = "2: one greeting is enough"
	keepOwnTerm mutant = "3: the peers' terms are ignored"
	noFloor     mutant = "4: there is no floor"
	neverReopen mutant = "4: a floor is never asked for again"
	keepLeading mutant = "5: a leader keeps its record of a peer"
	tokenOnce   mutant = "6: the token is written once"
)

// nameless has one replica greet as a release that knows no names.
func nameless(id ID) mutant { return mutant(fmt.Sprint("replica ", id, " is nameless")) }

// garble changes a frame as it arrives.
func (m mutant) garble(r *Replica, from ID, encoded []byte) []byte {
	if m == whole {
		return encoded
	}
	f, _ := parseFrame(encoded)
	switch {
	case m == hearOldLink && f.kind == kindRaft:
		f.link = r.peer(from).link
	case f.kind == kindGreeting && m == nameless(from):
		f.sequel.KnowsNames = false
	case m == keepOwnTerm:
		f.greeting.Term = 0
	case m == noFloor && !r.leads():
		f.greeting.End = raftlog.Position{}
	case m == keepLeading && f.kind == kindGreeting:
		if r.Flush(); r.leads() {
			f.greeting.End, f.greeting.Origin = r.log.end(), r.log.Origin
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
	}
}

func TestSimulationFindsTheFailureWithoutEachRule(t *testing.T) {
	for _, m := range []mutant{hearOldLink, oneGreeting, keepOwnTerm, noFloor, keepLeading, tokenOnce} {
		t.Run(string(m), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(500) {
				if s := play(seed, m); s.failure != nil {
					t.Logf("seed %d: %v", seed, s.failure)
					if err := play(seed, whole).failure; err != nil {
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
		s.await(time.Second, func() bool { return s.allHave(0) })
		for _, machine := range s.machines {
			machine.replica.peers[0].floor = raftlog.Position{Term: 1, Index: 9}
		}
		if s.settle(); (s.failure == nil) != recovers {
			t.Errorf("%q: %v", m, s.failure)
		}
	}
}
