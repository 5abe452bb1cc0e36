package store

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

func (m *machine) offFor(d time.Duration) {
	m.boot = randomID()
	m.stopFor(d)
}

// A time server may have set that clock, before the store could see another.
func TestAMachineThatStartsWithItsClockAheadDeletesNothingEarly(t *testing.T) {
	m := newMachine(t, 2*aDay)
	s := m.newMessage(1)
	m.wrongBy.Store(int64(365 * aDay))
	m.offFor(0)
	if m.run(2*aDay - time.Minute); !m.holds(s) {
		t.Error("a message went early")
	}
	if m.run(2 * time.Minute); m.holds(s) {
		t.Error("a message is late")
	}
}

func TestManyStartsDoNotMakeAWrongClockBelieved(t *testing.T) {
	m := newMachine(t, 2*aDay)
	s := m.newMessage(1)
	for range 2 * maxJumps {
		m.wrongBy.Add(int64(3 * aDay))
		m.offFor(0)
		m.run(time.Minute)
	}
	if m.run(2*aDay - (2*maxJumps+1)*time.Minute); !m.holds(s) {
		t.Error("a message went early")
	}
	if m.run(10 * time.Minute); m.holds(s) {
		t.Error("a message is late")
	}
}

// chrony runs a clock up to a twelfth fast, where others would set it.
func TestAClockThatRunsFastDeletesNothingEarly(t *testing.T) {
	const retention, sweeps = 2 * time.Hour, 36 * time.Second
	m := newMachine(t, retention)
	saved := map[*source]int64{}
	for step := range int(2 * retention / sweeps) {
		if step%50 == 0 {
			saved[m.newMessage(step)] = m.passed.Load()
		}
		m.wrongBy.Add(int64(sweeps / 12))
		m.run(sweeps)
		for s, at := range saved {
			if age := time.Duration(m.passed.Load() - at); age < retention-leastJump && !m.holds(s) || age > retention+time.Minute && m.holds(s) {
				t.Fatalf("a message of %v is held: %t", age, m.holds(s))
			}
		}
	}
}

// The clock is wrong either way at some starts, and is put right or not.
func TestNoSequenceOfBootsDeletesEarly(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		retention := time.Duration(1+random.IntN(12)) * aDay
		m, saved := newMachine(t, retention), map[*source]int64{}
		for step := range 40 {
			s := m.newMessage(step)
			saved[s] = m.passed.Load()
			m.run(0)
			switch d := time.Duration(random.Int64N(int64(aDay))); random.IntN(4) {
			case 0:
				m.wrongBy.Store(int64(random.IntN(2)) * (random.Int64N(int64(60*aDay)) - int64(30*aDay)))
				m.offFor(d)
			case 1:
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

func TestTheAgeingsOfEarlierFormatsAreRead(t *testing.T) {
	want := ageing{Wall: 1, Jumps: []jump{{By: aDay}}}
	value := encode(&want)
	for _, lacking := range []int{8, 8 + 8, 8 + 8 + 2} {
		if got := testkit.Must(decode[ageing](value[:len(value)-lacking])); !reflect.DeepEqual(got, want) {
			t.Errorf("without its last %d bytes, it is %+v", lacking, got)
		}
	}
}
