//go:build knownbugs

package core

import (
	"testing"
	"time"
)

// The machine's uptime runs on.
func TestKnownBugMemoryGoesBackUnseen(t *testing.T) {
	inCalm(t, func(s *sim, whole, old, behind *machine) {
		behind.kill()
		thaw := old.freeze()
		s.settle()
		whole.kill()
		thaw()
		behind.start()
		s.expect(!s.commits(20*time.Second), "they went on without the whole copy")
	})
}
