package store

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestMessagesDatedInTheFutureGoWithTheNext(t *testing.T) {
	for _, count := range []int{1, 100} { // the second takes several pages
		checkAfterMisdated(t, 100*aDay, count)
	}
}

// The first message keeps the sweep from the misdated ones for a whole retention.
func checkAfterMisdated(t *testing.T, ahead time.Duration, count int) {
	m := newMachine(t, 10*aDay)
	m.newMessage(0)
	m.wrongBy.Store(int64(ahead))
	var sources []*source
	for i := range count {
		sources = append(sources, m.newMessage(2+i))
	}
	m.wrongBy.Store(0)
	m.run(time.Hour)
	sources = append(sources, m.newMessage(1))
	m.run(10*aDay - time.Minute)
	for _, due := range []bool{false, true} {
		for i, s := range sources {
			if m.holds(s) == due {
				t.Fatalf("message %d of %d is held: %t, and the last is due: %t", i+1, len(sources), due, due)
			}
		}
		m.run(2 * time.Minute)
	}
}

func TestNoRedatingDeletesEarly(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 1))
		retention := time.Duration(1+random.IntN(5)) * aDay
		m, saved := newMachine(t, retention), map[*source]int64{}
		for step := range 80 {
			if random.IntN(3) == 0 {
				m.wrongBy.Store([]int64{0, 0, 1, -1}[random.IntN(4)] * random.Int64N(int64(30*aDay)))
				m.run(0)
			}
			saved[m.newMessage(step)] = m.passed.Load()
			if d := time.Duration(random.Int64N(int64(aDay) >> random.IntN(12))); random.IntN(6) == 0 {
				m.stopFor(d)
			} else {
				m.run(d)
			}
			for s, at := range saved {
				if age := time.Duration(m.passed.Load() - at); age < retention-time.Minute && !m.holds(s) {
					t.Fatalf("seed %d: with a retention of %v, a message of %v has gone", seed, retention, age)
				}
			}
		}
	}
}

// By the time that the sweep comes to the misdated message, its date is in the past, and looks right.
func TestAMisdatedMessageHoldsNoLaterOneBack(t *testing.T) {
	checkAfterMisdated(t, 5*aDay, 1)
}
