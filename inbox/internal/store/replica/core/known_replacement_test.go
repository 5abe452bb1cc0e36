//go:build knownbugs

package core

import (
	"testing"
	"time"
)

func TestKnownBugAReplacementOnTheEarlierReleaseTurnsForeign(t *testing.T) {
	const earlierOrigin = 5
	s := newSim(1, false, whole)
	s.settle()
	replaced, _ := s.leader().others()
	replaced.startOn(newDisk())
	r := replaced.replica
	r.log.Origin = earlierOrigin
	filled := s.await(20*time.Second, func() bool {
		for _, p := range r.peers { // it plays the earlier release, which greets without a postscript and takes no origin from a greeting
			p.holds.origin = r.log.Origin
			s.machines[p.id-1].replica.peer(r.id).holds = frame{greeting: greeting{Origin: r.log.Origin}}.holding()
		}
		return r.log.Commit > 0
	})
	if s.failure != nil {
		t.Fatal(s.failure)
	} else if filled && r.log.Origin == earlierOrigin {
		t.Error("it was filled from the log and kept its own origin, so its next greeting makes it foreign")
	}
}
