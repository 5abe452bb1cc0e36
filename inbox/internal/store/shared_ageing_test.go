package store

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The correction looks like a clock that has fallen behind, which the other process might have missed.
func TestCorrectingAServersClockThatWasLongAheadMakesNoLaterMessageLate(t *testing.T) {
	shared := &server{db: newMemory(), wrongBy: 30 * aDay}
	first, second := shared.newMachine(t, aDay), shared.newMachine(t, aDay)
	run := func(m, other *machine, hours int) {
		for range hours {
			other.passed.Add(int64(time.Hour))
			m.run(time.Hour)
		}
	}
	run(first, second, 48)
	shared.wrongBy = 0
	for range 48 { // by when the dates have followed
		run(first, second, 1)
		second.run(0)
	}
	for number, m := range []*machine{first, second} {
		other, s := []*machine{second, first}[number], m.newMessage(number)
		for range 23 {
			run(m, other, 1)
			m.stopFor(0)
		}
		if !m.holds(s) {
			t.Errorf("message %d went early", number)
		}
		if run(m, other, 2); m.holds(s) {
			t.Errorf("message %d is late", number)
		}
	}
}

// While one process sees the server's clock change, the other is paused or restarted. They swap roles at random.
func TestNoPauseBesideAWrongServersClockDeletesEarly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random, shared := rand.New(rand.NewPCG(seed, 0)), &server{db: newMemory()}
		awake, other, saved := shared.newMachine(t, aDay), shared.newMachine(t, aDay), map[*source]int64{}
		pausedFor := 0
		for step := range 120 {
			if random.IntN(8) == 0 {
				shared.wrongBy = time.Duration(random.IntN(2)) * -time.Duration(random.Int64N(int64(3*aDay)))
				awake.run(0)
			}
			other.passed.Add(int64(time.Hour))
			awake.run(time.Hour)
			saved[awake.newMessage(step)] = awake.passed.Load()
			if pausedFor--; pausedFor < 0 && random.IntN(4) == 0 {
				other.stopFor(0)
			} else if pausedFor < 0 {
				other.run(0)
				if pausedFor = random.IntN(2) * random.IntN(40); random.IntN(2) == 0 {
					awake, other = other, awake
				}
			}
			for s, at := range saved {
				if age := time.Duration(awake.passed.Load() - at); age >= aDay-time.Second {
					delete(saved, s)
				} else if !awake.holds(s) {
					t.Fatalf("seed %d, step %d: a message of %v is gone", seed, step, age)
				}
			}
		}
	}
}

// Three machines sweep in turn, seconds apart, and their own clocks drift. They boot and pause at random, and the server's clock leaps.
func TestProcessesThatTakeTurnsKeepTheRetention(t *testing.T) {
	t.Parallel()
	const retention, slack = 3 * time.Hour, 2 * time.Minute
	for _, seed := range []uint64{1, 2, 3, 4, 5, 40} {
		random, shared := rand.New(rand.NewPCG(seed, 1)), &server{db: newMemory()}
		var machines []*machine
		var now time.Duration
		for range 3 {
			m := shared.newMachine(t, retention)
			m.db = withClock{shared.db, func() time.Duration { return now + shared.wrongBy - time.Duration(m.passed.Load()) }}
			m.stopFor(0)
			machines = append(machines, m)
		}
		leaps := seed != 4 // which can make a message late
		saved, pausedUntil := map[*source]time.Duration{}, make([]time.Duration, len(machines))
		for step := 0; now < 3*retention; step++ {
			gap := time.Duration(1+random.IntN(12)) * time.Second
			now += gap
			for i, m := range machines {
				drift := time.Duration(i-1) * gap / 5000
				m.passed.Add(int64(gap + drift))
			}
			turn := random.IntN(len(machines))
			m := machines[turn]
			if now < pausedUntil[turn] {
				continue
			}
			switch chance := random.IntN(300); {
			case now > retention:
			case chance == 0 && leaps:
				shared.wrongBy = time.Duration(random.IntN(2)*random.IntN(10)) * time.Hour
			case chance == 1:
				m.offFor(0)
			case chance == 2 && turn > 0:
				pausedUntil[turn] = now + time.Duration(random.IntN(120))*time.Minute
			}
			if m.run(0); step%100 != 0 {
				continue
			}
			saved[m.newMessage(step)] = now
			for s, at := range saved {
				if held := m.holds(s); !held && now-at < retention-slack {
					t.Fatalf("seed %d: a message of %v is gone", seed, now-at)
				} else if held && !leaps && now-at > retention+slack {
					t.Fatalf("seed %d: a message of %v is still there", seed, now-at)
				} else if !held {
					delete(saved, s)
				}
			}
		}
	}
}
