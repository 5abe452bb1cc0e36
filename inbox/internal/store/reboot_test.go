package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"lanternpost/internal/lab/testkit"
)

func newSynchronisedMachine(t *testing.T, retention time.Duration, synchronised bool) *machine {
	m := newMachine(t, retention)
	m.synchronised.Store(synchronised)
	m.run(0)
	return m
}

func (m *machine) offFor(d time.Duration) {
	m.boot = randomID()
	m.stopFor(d)
}

func TestAMachineThatStartsWithItsClockAheadDeletesNothingEarly(t *testing.T) {
	for _, wasSynchronised := range []bool{false, true} {
		m := newSynchronisedMachine(t, 2*aDay, wasSynchronised)
		s := m.newMessage(1)
		m.wrongBy.Store(int64(365 * aDay))
		m.synchronised.Store(false)
		m.offFor(0)
		if m.run(2*aDay - time.Minute); !m.holds(s) {
			t.Error("a message went early")
		}
		if m.run(2 * time.Minute); m.holds(s) {
			t.Error("a message is late")
		}
	}
}

func TestManyStartsDoNotMakeAWrongClockBelieved(t *testing.T) {
	m := newMachine(t, 2*aDay)
	s := m.newMessage(1)
	m.wrongBy.Store(int64(365 * aDay))
	for range 2 * maxJumps {
		m.offFor(time.Minute)
	}
	if !m.holds(s) {
		t.Error("a message went early")
	}
}

func TestTimeSpentOffCountsOnceTheClockIsSynchronised(t *testing.T) {
	for _, startsWrongBy := range []time.Duration{0, 365 * aDay} {
		m := newSynchronisedMachine(t, 10*aDay, true)
		old := m.newMessage(1)
		m.run(5 * aDay)
		recent := m.newMessage(2)
		m.wrongBy.Store(int64(startsWrongBy))
		m.synchronised.Store(false)
		m.offFor(6 * aDay)
		m.run(time.Minute)
		m.wrongBy.Store(0)
		m.synchronised.Store(true)
		if m.run(time.Second); m.holds(old) || !m.holds(recent) {
			t.Errorf("after a start that was wrong by %v, a message of 11 days is held: %t, and one of 6: %t", startsWrongBy, m.holds(old), m.holds(recent))
		}
	}
}

// The clock is wrong either way at some starts, and is put right or not.
func TestNoSequenceOfBootsDeletesEarly(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		retention := time.Duration(1+random.IntN(12)) * aDay
		m, saved := newSynchronisedMachine(t, retention, true), map[*source]int64{}
		for step := range 40 {
			s := m.newMessage(step)
			saved[s] = m.passed.Load()
			m.run(0)
			switch d := time.Duration(random.Int64N(int64(aDay))); random.IntN(4) {
			case 0:
				m.synchronised.Store(false)
				m.wrongBy.Store(int64(random.IntN(2)) * (random.Int64N(int64(60*aDay)) - int64(30*aDay)))
				m.offFor(d)
			case 1:
				m.synchronised.Store(true)
				m.wrongBy.Store(0)
				m.run(0)
			default:
				m.run(d)
			}
			for s, at := range saved {
				if age := time.Duration(m.passed.Load() - at); age < retention-time.Second && !m.holds(s) {
					t.Fatalf("seed %d, step %d: with a retention of %v, a message of %v is gone", seed, step, retention, age)
				}
			}
		}
	}
}

func TestAnAgeingWithoutFlagsIsRead(t *testing.T) {
	value := encode(&ageing{Wall: 1, Jumps: []jump{{By: aDay, Off: true}}, Sure: true})
	if got := testkit.Must(decode[ageing](value[:len(value)-2])); got.Sure || got.Jumps[0] != (jump{By: aDay}) {
		t.Errorf("got %+v", got)
	}
}
