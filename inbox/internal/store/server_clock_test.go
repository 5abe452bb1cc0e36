package store

import (
	"math"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// withClock is one process's view of a database whose server has a clock.
type withClock struct {
	kv.DB
	clock func() time.Duration
}

func (w withClock) Clock() time.Duration { return w.clock() }

// server runs on while its machines come and go.
type server struct {
	db      kv.DB
	wrongBy time.Duration
}

func (s *server) newMachine(t *testing.T, retention time.Duration) *machine {
	m := &machine{process: process{t: t}, retention: retention, boot: randomID()}
	m.db = withClock{s.db, func() time.Duration { return s.wrongBy - time.Duration(m.wrongBy.Load()) }}
	m.start()
	t.Cleanup(func() { m.Close() })
	return m
}

func TestOneProcessesWrongClockMakesNoMessageEarlyOrLate(t *testing.T) {
	for _, wrongBy := range []time.Duration{30 * aDay, -30 * aDay} {
		shared := &server{db: newMemory()}
		wrong, right := shared.newMachine(t, aDay), shared.newMachine(t, aDay)
		run := func(d time.Duration) {
			right.passed.Add(int64(d))
			wrong.run(d)
			right.run(0)
		}
		wrong.wrongBy.Store(int64(wrongBy))
		run(time.Minute)
		run(2 * aDay)
		for number, m := range []*machine{wrong, right} {
			s := m.newMessage(number)
			if run(aDay - time.Minute); !m.holds(s) {
				t.Errorf("with a clock wrong by %v, message %d went early", wrongBy, number)
			}
			if run(2 * time.Minute); m.holds(s) {
				t.Errorf("with a clock wrong by %v, message %d is late", wrongBy, number)
			}
		}
	}
}

// The last process may have run on another machine, so another boot shows no second clock.
func TestAProcessThatStartsUnderTheServersWrongClockDeletesNothingEarly(t *testing.T) {
	for _, boots := range []bool{false, true} {
		shared := &server{db: newMemory()}
		m := shared.newMachine(t, 2*aDay)
		s := m.newMessage(1)
		testkit.Must(0, m.Close())
		shared.wrongBy = 365 * aDay
		if m.wrongBy.Store(int64(shared.wrongBy)); boots {
			m.boot = randomID()
		}
		if m.start(); !m.holds(s) {
			t.Errorf("a message went early, with a boot: %t", boots)
		}
	}
}

func TestAProcessThatMissedTheServersWrongClockDeletesNothingEarly(t *testing.T) {
	shared := &server{db: newMemory()}
	paused, other := shared.newMachine(t, aDay), shared.newMachine(t, aDay)
	run := func(d time.Duration) {
		other.passed.Add(int64(d))
		paused.run(d)
	}
	shared.wrongBy = -30 * aDay
	for range 3 {
		paused.passed.Add(int64(10 * time.Minute))
		other.run(10 * time.Minute)
	}
	s := other.newMessage(1)
	shared.wrongBy = 0
	if run(aDay - time.Minute); !paused.holds(s) {
		t.Error("the message went early")
	}
	if run(time.Hour); paused.holds(s) {
		t.Error("the message is late")
	}
}

func TestAServersClockThatWasAheadMakesNothingLateAndHidesNoJumpBack(t *testing.T) {
	shared := &server{db: newMemory()}
	first, second := shared.newMachine(t, aDay), shared.newMachine(t, aDay)
	run := func(awake, paused *machine, wrongBy, d time.Duration) {
		shared.wrongBy = wrongBy
		paused.passed.Add(int64(d))
		awake.run(d)
	}
	aheadForAMoment := func() {
		run(second, first, 30*aDay, time.Minute)
		run(second, first, 0, time.Hour)
	}
	aheadForAMoment()
	s := second.newMessage(1)
	if run(second, first, 0, aDay+time.Minute); second.holds(s) {
		t.Error("a message is late")
	}
	run(first, second, 0, 0)
	aheadForAMoment()
	run(first, second, 0, 0)
	for range 3 {
		run(first, second, -30*aDay, 10*time.Minute)
	}
	s = first.newMessage(2)
	if run(second, first, 0, 20*time.Hour); !second.holds(s) {
		t.Error("a message went early")
	}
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
