//go:build knownbugs

package core

import (
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

// The trial's disk shows no name, as under the earlier release.
func TestKnownBugEarlierStoreOverwritesANewOne(t *testing.T) {
	inCalm(t, func(s *sim, last, a, b *machine) {
		s.settle(kv.Pair{Key: nameKey, Value: []byte{101}})
		s.settle()
		last.kill()
		b.kill()
		a.startOn(s.asEarlierReleases(a.disk))
		b.startOn(s.asEarlierReleases(b.disk))
		last.startOn(s.asEarlierReleases(trialDisks(1)[last.id-1]))
		s.expect(!s.await(10*time.Second, func() bool {
			a.replica.peer(last.id).holds.knowsNames, b.replica.peer(last.id).holds.knowsNames = false, false
			return last.replica.leads()
		}), "it has won")
	})
}
