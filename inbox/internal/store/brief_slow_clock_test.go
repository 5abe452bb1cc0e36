package store

import (
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// outlasts checks that a message which was saved just now is kept for the retention, and hardly longer.
func (m *machine) outlasts(s *source) {
	m.t.Helper()
	m.run(0)
	if m.run(m.retention - leastJump); !m.holds(s) {
		m.t.Error("the message went early")
	}
	if m.run(time.Minute); m.holds(s) {
		m.t.Error("the message is late")
	}
}

func TestAClockThatIsBehindOnlyBetweenTwoSweepsDeletesNothingEarly(t *testing.T) {
	m := newMachine(t, aDay)
	m.wrongBy.Store(int64(-aDay))
	m.passed.Add(int64(9 * time.Second))
	s := m.newMessage(1)
	m.wrongBy.Store(0)
	m.outlasts(s)
}

// The second process has followed the clock less far back, so its sweep notes a jump ahead before the first dates a message.
func TestProcessesThatFollowASlowClockUnevenlyDeleteNothingEarly(t *testing.T) {
	shared := &server{db: newMemory()}
	first, second := shared.newMachine(t, aDay), shared.newMachine(t, aDay)
	pass := func(d time.Duration) {
		first.passed.Add(int64(d))
		second.passed.Add(int64(d))
	}
	testkit.Must(0, first.Close())
	first.Others = func() int { return 1 }
	first.Store = testkit.Must(Open(t.Context(), []kv.DB{first.db}, first.Options))
	first.run(0)
	pass(10 * time.Second)
	second.run(0)
	shared.wrongBy = -aDay
	first.run(0)
	second.run(0)
	pass(20 * time.Second)
	s := first.newMessage(1)
	shared.wrongBy = 0
	first.outlasts(s)
}
