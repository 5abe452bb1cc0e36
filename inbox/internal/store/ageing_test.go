package store

import (
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

const aDay = 24 * time.Hour

// machine runs one process at a time, with clocks that only the test moves.
type machine struct {
	process
	db              kv.DB
	retention, step time.Duration
	passed, wrongBy atomic.Int64
	boot            [16]byte
}

func newMachine(t *testing.T, retention time.Duration) *machine {
	m := &machine{process: process{t: t}, db: newMemory(), retention: retention}
	m.start()
	t.Cleanup(func() { m.Close() })
	return m
}

func (m *machine) start() {
	limits, began, boot := roomy, m.passed.Load(), m.boot
	limits.Retention, limits.TimeStep = m.retention, m.step
	m.Store = testkit.Must(Open(m.t.Context(), []kv.DB{m.db}, Options{Limits: limits, Logger: slog.New(slog.DiscardHandler), Clocks: Clocks{
		Now:    func() time.Time { return time.Unix(1.8e9, m.passed.Load()+m.wrongBy.Load()) },
		Uptime: func() time.Duration { return time.Duration(m.passed.Load() - began) },
		Boot:   func() Boot { return Boot{boot, time.Duration(m.passed.Load())} },
	}}))
	m.run(0)
}

func (m *machine) run(d time.Duration) {
	m.passed.Add(int64(d))
	testkit.Must(m.Sweep(m.t.Context()))
}

func (m *machine) stopFor(d time.Duration) {
	testkit.Must(0, m.Close())
	m.passed.Add(int64(d))
	m.start()
}

func (m *machine) holds(s *source) bool {
	return len(testkit.Must(m.ReadStream(m.t.Context(), s.id, Ref{}, 1))) > 0
}

func (m *machine) newMessage(number int) *source {
	s := newSource(number)
	m.send(s, []byte("unread"))
	return s
}

// Each message goes at its true age, however the clock leaps ahead and the process stops.
func TestRetentionKeepsTimeWithinOneBoot(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		retention := time.Duration(1+random.IntN(12)) * aDay
		m, saved := newMachine(t, retention), map[*source]int64{}
		for step := range 40 {
			saved[m.newMessage(step)] = m.passed.Load()
			m.run(time.Minute)
			if random.IntN(6) == 0 {
				m.wrongBy.Add(random.Int64N(int64(30 * aDay)))
				m.run(0)
			}
			if d := time.Duration(random.Int64N(int64(aDay))); random.IntN(4) == 0 {
				m.stopFor(d)
			} else {
				m.run(d)
			}
			for s, at := range saved {
				if age := time.Duration(m.passed.Load() - at); (age-retention).Abs() > time.Second && m.holds(s) != (age < retention) {
					t.Fatalf("seed %d: with a retention of %v, a message of %v is held: %t", seed, retention, age, m.holds(s))
				}
			}
		}
	}
}

func TestCorrectingASlowClockDeletesNothingEarly(t *testing.T) {
	for _, wrongFor := range []int{1, 60, 600} {
		m := newMachine(t, aDay)
		m.wrongBy.Store(int64(-365 * aDay))
		for range wrongFor {
			m.run(time.Minute)
		}
		s := m.newMessage(1)
		m.wrongBy.Store(0)
		m.run(0)
		if m.run(aDay - time.Minute); !m.holds(s) {
			t.Errorf("after %d minutes of a slow clock, a message went early", wrongFor)
		}
		if m.run(2 * time.Minute); m.holds(s) {
			t.Errorf("after %d minutes of a slow clock, a message is late", wrongFor)
		}
	}
}

func TestASweepFindsAnOldReplyAmongMany(t *testing.T) {
	m := newMachine(t, aDay)
	var sources []*source
	var drafts []Draft
	for number := range 16 {
		s := m.newMessage(number)
		testkit.Must(m.Reply(t.Context(), Draft{Stream: s.id, Body: []byte("old")}))
		for range walkStep / 4 {
			drafts = append(drafts, Draft{Stream: s.id, Body: []byte("new")})
		}
		sources = append(sources, s)
	}
	m.run(aDay / 2)
	m.ReplyAll(t.Context(), drafts)
	m.run(aDay/2 + time.Minute)
	for _, s := range sources {
		for _, reply := range testkit.Must(m.Replies(t.Context(), s.id, 0, 1)) {
			if string(reply.Body) == "old" {
				t.Fatal("a reply has outlasted the retention")
			}
		}
	}
}
