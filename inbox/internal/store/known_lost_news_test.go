//go:build knownbugs

package store

import (
	"testing"

	"lanternpost/internal/lab/testkit"
)

// The process has been silent for so long that the other has taken it for gone, and then dies in its first commit.
func TestKnownBugReplyWakesNobody(t *testing.T) {
	s := newSurvivor(t)
	testkit.Must(0, s.dying.Announce(t.Context(), "alive"))
	for range 10 {
		testkit.Must(0, s.Announce(t.Context(), "alive"))
	}
	if !s.wakesReaders() {
		t.Error("no reader was woken")
	}
}
