package store

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestASmallStepOfTheClockDeletesNothingEarly(t *testing.T) {
	m := newMachine(t, aDay)
	s := m.newMessage(1)
	m.wrongBy.Store(int64(4 * time.Second))
	if m.run(aDay - time.Millisecond); !m.holds(s) {
		t.Error("a clock that was put forward by 4 s has deleted a message early")
	}
	if m.run(time.Second); m.holds(s) {
		t.Error("the message has outstayed its retention")
	}
}

// Readings are saved only now and then, and the two steps cancel out.
func TestARestartForgetsNoSmallStepOfTheClock(t *testing.T) {
	m := &machine{process: process{t: t}, db: disk{newMemory(), 1 << 30}, retention: aDay, step: time.Minute}
	m.start()
	t.Cleanup(func() { m.Close() })
	m.wrongBy.Store(int64(-4 * time.Second))
	m.run(time.Minute + 2*time.Second)
	s := m.newMessage(1)
	m.wrongBy.Store(0)
	m.stopFor(0)
	if m.run(aDay - time.Millisecond); !m.holds(s) {
		t.Error("a message that was dated while the clock was 4 s behind has gone early")
	}
}

func TestNoSmallStepsOfTheClockDeleteEarly(t *testing.T) {
	const retention = 40 * time.Second
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 2))
		m := &machine{process: process{t: t}, db: disk{newMemory(), 1 << 30}, retention: retention, step: time.Duration(seed%3) * 3 * time.Second}
		m.start()
		saved := map[*source]int64{}
		for step := range 150 {
			if random.IntN(4) == 0 {
				m.wrongBy.Add(random.Int64N(int64(12*time.Second)) - int64(6*time.Second))
			}
			saved[m.newMessage(step)] = m.passed.Load()
			if d := time.Duration(random.Int64N(int64(2 * time.Second))); random.IntN(6) == 0 {
				m.stopFor(d)
			} else {
				m.run(d)
			}
			for s, at := range saved {
				if age := time.Duration(m.passed.Load() - at); age >= retention {
					delete(saved, s)
				} else if !m.holds(s) {
					t.Fatalf("seed %d: a message of %v has gone", seed, age)
				}
			}
		}
		m.Close()
	}
}
