package store

import (
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

func TestDatesAreRightAsSoonAsAFastClockIs(t *testing.T) {
	for _, fastFor := range []time.Duration{100 * time.Second, time.Hour} {
		for name, then := range map[string]func(*machine){
			"at once":         func(*machine) {},
			"after a sweep":   func(m *machine) { m.run(2 * time.Second) },
			"after a restart": func(m *machine) { m.stopFor(time.Second) },
		} {
			m := newMachine(t, aDay)
			m.wrongBy.Store(int64(8 * time.Hour))
			for range 10 {
				m.run(fastFor / 10)
			}
			m.wrongBy.Store(0)
			then(m)
			s := m.newMessage(1)
			entry := testkit.Must(m.ReadStream(t.Context(), s.id, Ref{}, 1))[0]
			if off := entry.Time.Sub(m.Now()); off.Abs() > time.Second {
				t.Errorf("%s, and fast for %v: the date is off by %v", name, fastFor, off)
			}
			m.wrongBy.Store(int64(8 * time.Hour)) // before any sweep has seen it right
			m.outlasts(s)
		}
	}
}
