package relay

import (
	"testing"
	"time"

	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
)

func TestABuildThatCameBeforeItsEpochIsNotNewInIt(t *testing.T) {
	for ahead := uint64(1); ahead <= 3; ahead++ {
		e := newEarlyData(1<<20, true)
		for _, inForce := range []uint64{5, 5 + ahead} {
			e.follow(&consensus.Document{Epoch: inForce, Start: time.Now()}, time.Time{})
			if e.admit(onion.Tag{3: 1}, 5+ahead, inForce) {
				t.Errorf("a build of epoch %d brought its data in epoch %d", 5+ahead, inForce)
			}
		}
		if ahead == 1 && !e.admit(onion.Tag{3: 2}, 6, 6) {
			t.Error("a new build was taken for an old one")
		}
	}
}
