//go:build knownbugs

package store

import (
	"testing"

	"lanternpost/internal/lab/testkit"
)

// The process dies in mid-commit before the other has heard any announcement of it.
func TestKnownBugReplyWakesNobody(t *testing.T) {
	s := newSurvivor(t)
	grown := s.Grown()
	s.line.cut.Store(true)
	s.dying.send(newSource(1), []byte("last"))
	for range 10 {
		testkit.Must(0, s.Announce(t.Context(), "alive"))
	}
	select {
	case <-grown:
	default:
		t.Error("no reader was woken")
	}
}
