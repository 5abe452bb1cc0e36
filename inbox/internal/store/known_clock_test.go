//go:build knownbugs

package store

import "testing"

// The store sees the same as in TestAMachineThatStartsWithItsClockAheadDeletesNothingEarly.
func TestKnownBugRetentionLate(t *testing.T) {
	m := newMachine(t, 2*aDay)
	s := m.newMessage(1)
	if m.offFor(365 * aDay); m.holds(s) {
		t.Error("a machine that was off for a year still serves a message")
	}
}
