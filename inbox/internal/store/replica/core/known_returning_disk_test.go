//go:build knownbugs

package core

import (
	"errors"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

// The operator goes on from an empty disk and one that is behind. The third returns after the others' logs have been cut.
func TestKnownBugReturningDiskIsOverwritten(t *testing.T) {
	onlyCopy := []byte("only copy")
	inCalm(t, func(s *sim, away, emptied, behind *machine) {
		s.pass(time.Second)
		shared := s.latest
		behind.cutOff(time.Hour)
		s.awaitPair()
		s.expect(s.commit(5*time.Second, kv.Pair{Key: onlyCopy, Value: secret}), "nothing is committed")
		s.pass(time.Second)

		away.kill()
		s.waitsToBegin, s.latest = true, shared // the operator accepts that the two go back
		clear(s.digests)
		emptied.startOn(newDisk())
		behind.cutOff(0)
		s.pass(7 * time.Second)
		emptied.replica.GoOnWithout(away.id, WentBack)
		behind.replica.GoOnWithout(away.id, WentBack)
		if !s.await(10*time.Second, func() bool { return s.leader() != nil }) {
			s.fail("nobody leads")
			return
		}
		s.leader().replica.NoteHeld(s.leader().shown.Term)
		for range 300 {
			s.expect(s.commits(time.Second), "the two do not serve")
		}
		s.expect(away.has(onlyCopy), "the disk lacks it before its return")

		away.start()
		if s.pass(20 * time.Second); errors.Is(away.replica.halted, ErrStray) {
			s.failure = nil // here a halt is right
		}
		s.expect(away.has(onlyCopy), "the only copy of a confirmed write was overwritten")
	})
}
