//go:build knownbugs

package core

import (
	"fmt"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

func TestKnownBugReplicasWait(t *testing.T) {
	inCalm(t, func(s *sim, dead, rebooted, _ *machine) {
		dead.kill()
		rebooted.cutPower()
		rebooted.start()
		s.expect(s.commits(time.Minute), "two sound replicas serve nothing")
	})
}

// A write needs two disks, so the one that is behind must first be sent all that it lacks.
func TestKnownBugReplicasWaitForOneThatCatchesUp(t *testing.T) {
	inCalm(t, func(s *sim, leader, behind, _ *machine) {
		behind.kill()
		for i := range 100 {
			s.expect(s.commit(time.Minute, kv.Pair{Key: []byte{'a', byte(i)}, Value: make([]byte, small.Piece)}), "nothing is committed")
		}
		behind.byteTime = time.Millisecond
		behind.start()
		s.expect(s.await(time.Second, func() bool { return !behind.replica.out }), "it does not come in")
		leader.kill()
		s.expect(s.commits(3*time.Second), "the two serve nothing for 3 s")
	})
}

// The leader goes back twice, and each follower has one of two entries with the same place.
func TestKnownBugReplicasWaitBetweenTwoRivals(t *testing.T) {
	inCalm(t, func(s *sim, leader, a, b *machine) {
		thaw := leader.freeze()
		for _, holder := range []*machine{a, b} {
			s.loses = func(from, to *machine, _ frame) bool { return from != leader || to != holder }
			leader.transact(kv.Pair{Key: []byte("rival"), Value: []byte{byte(holder.id)}})
			s.pass(10 * time.Millisecond)
			thaw(false)
		}
		s.loses = nil
		s.expect(a.replica.log.tip().rivals(b.replica.log.tip()), "there are no rivals")
		s.expect(s.commits(time.Minute), "all three run, and serve nothing")
	})
}

// Lateness that grows slowly shows late, and the last lease must then run out.
func TestKnownBugReplicasWaitBesideASlowLine(t *testing.T) {
	for name, slowDown := range slowUplinks {
		inCalmWith(t, 100, func(s *sim, leader, _, _ *machine) {
			s.load(20 * time.Millisecond)
			leader.uplink = new(uplink)
			slowDown(leader)
			gap := s.longestGap(func() { s.pass(10 * time.Second) })
			s.expect(gap < 3*time.Second, fmt.Sprint("writes wait for ", gap, " beside one that ", name))
		})
	}
}

// Such a replica answers too seldom to keep its lease, or its leader's quorum, at all times.
func TestKnownBugReplicasWaitBesideAVerySlowDisk(t *testing.T) {
	inCalmWith(t, 100, func(s *sim, leader, slow, other *machine) {
		slow.syncTime = 600 * time.Millisecond
		s.load(30 * time.Millisecond)
		s.pass(20*time.Second + s.upTo(5*time.Second))
		pick(s, leader, other).kill()
		s.expect(s.commits(time.Minute), "one death has stopped the shard")
	})
}
