//go:build knownbugs

package core

import (
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

func TestKnownBugBothCopiesGoBack(t *testing.T) {
	for seed := range uint64(8) {
		s := newSim(seed, false, whole)
		s.settle(kv.Pair{Key: secretKey, Value: secret})
		s.pass(time.Second)
		leader := s.leader()
		follower, third := leader.others()
		third.syncTime = 300 * time.Millisecond
		for range 30 {
			s.commits(time.Second)
			s.pass(200 * time.Millisecond)
		}
		thaw := leader.freeze()
		if !s.commit(time.Second, kv.Pair{Key: []byte("late"), Value: secret}) {
			continue
		}
		follower.startOn(newDisk())
		thaw(false)
		s.load(100 * time.Millisecond)
		s.pass(13 * time.Second)
		third.syncTime, third.pausedUntil = 0, s.now+7*time.Second
		if s.pass(20 * time.Second); s.failure != nil {
			t.Fatalf("seed %d: the shard went on without a confirmed write: %v", seed, s.failure)
		}
	}
}
