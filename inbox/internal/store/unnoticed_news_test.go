package store

import (
	"sync/atomic"
	"testing"

	"lanternpost/internal/testkit"
)

// The process has been silent for so long that the other has taken it for gone, and then dies in its first commit.
func TestWhatAProcessCommitsAfterItWasTakenForGoneWakesTheOthers(t *testing.T) {
	s := newSurvivor(t)
	var rechecks atomic.Int64
	s.shards[0].OnMissed = func(int) { rechecks.Add(1) }
	announce := func(times int) {
		for range times {
			testkit.Must(0, s.Announce(t.Context(), "alive"))
		}
	}
	testkit.Must(0, s.dying.Announce(t.Context(), "alive"))
	announce(10)
	if rechecks.Store(0); !s.wakesReaders() {
		t.Error("no reader was woken")
	}
	if announce(recheckAfter); rechecks.Load() == 0 {
		t.Error("no source was woken")
	}
}
