//go:build knownbugs

package store

import (
	"math"
	"testing"

	"lanternpost/internal/message"
)

// Without a synchronised clock, the store sees the same as in TestAMachineThatStartsWithItsClockAheadDeletesNothingEarly.
func TestKnownBugRetentionLate(t *testing.T) {
	m := newMachine(t, 2*aDay)
	s := m.newMessage(1)
	if m.offFor(365 * aDay); m.holds(s) {
		t.Error("a machine that was off for a year still serves a message")
	}
}

func TestKnownBugIdleStreamExpiresEarly(t *testing.T) {
	m := newMachine(t, math.MaxInt64)
	s := m.newMessage(1)
	m.wrongBy.Store(int64(1000 * aDay))
	for range 9 {
		m.run(aDay)
	}
	if m.send(s, []byte("again")).Refusal == message.ErrExpired {
		t.Error("a stream has expired nine days after its last use")
	}
}
