//go:build knownbugs

package store

import "testing"

// Without a synchronised clock, the store sees the same as in TestAMachineThatStartsWithItsClockAheadDeletesNothingEarly.
func TestKnownBugRetentionLate(t *testing.T) {
	m := newMachine(t, 2*aDay)
	s := m.newMessage(1)
	if m.offFor(365 * aDay); m.holds(s) {
		t.Error("a machine that was off for a year still serves a message")
	}
}

// The sweep comes to the misdated message only once the one before it is due, and then dates it anew.
func TestKnownBugAMisdatedMessageHoldsLaterOnesBack(t *testing.T) {
	m := newMachine(t, 10*aDay)
	m.newMessage(1)
	m.wrongBy.Store(int64(100 * aDay))
	m.newMessage(2)
	m.wrongBy.Store(0)
	m.run(aDay)
	s := m.newMessage(3)
	for range 12 {
		m.run(aDay)
	}
	if m.holds(s) {
		t.Error("a rightly dated message of 12 days has outlasted a retention of 10")
	}
}
