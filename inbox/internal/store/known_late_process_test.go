//go:build knownbugs

package store

import (
	"testing"
	"time"
)

// The sender never heard of the deletion, and dates its term before the deletion's.
func TestKnownBugALateProcessDeletesAReplyThatItsSourceHas(t *testing.T) {
	m := newMachines(t)
	restore := m.begin("first", "late")
	m.now = m.now.Add(time.Hour)
	m.run(nil, "first", "late")
	m.withdraw()
	m.now = m.now.Add(-2 * time.Minute) // the next machine's clock is behind
	m.run(restore, "stranger")
	got := m.deliver()
	m.now = m.now.Add(2 * time.Minute)
	m.resume(m.run(nil, "late"), got)
}
