package store

import (
	"math"
	"testing"
	"time"

	"lanternpost/internal/message"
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

func TestAStreamInUseOutlastsTheCorrectionOfASlowClock(t *testing.T) {
	m := newMachine(t, math.MaxInt64)
	s := m.newMessage(1)
	m.wrongBy.Store(int64(1000 * aDay))
	for day := range 10 {
		m.run(aDay)
		if outcome := m.send(s, []byte("daily")); outcome.Refusal == message.ErrExpired {
			t.Fatalf("it expired on day %d", day)
		}
	}
}
