//go:build knownbugs

package store

import (
	"testing"
	"time"
)

// The store sees the same in both of these tests, so at most one of them can pass.

func TestKnownBugFastClockDeletes(t *testing.T) {
	m := newMachine(t, 2*aDay)
	s := m.newMessage(1)
	m.boot = randomID()
	m.wrongBy.Store(int64(365 * aDay))
	m.stopFor(0)
	if m.run(3 * time.Hour); !m.holds(s) {
		t.Error("a machine that started with its clock ahead has deleted a message of three hours")
	}
}

func TestKnownBugRetentionLate(t *testing.T) {
	m := newMachine(t, 2*aDay)
	s := m.newMessage(1)
	m.boot = randomID()
	if m.stopFor(365 * aDay); m.holds(s) {
		t.Error("a machine that was off for a year still serves a message")
	}
}
