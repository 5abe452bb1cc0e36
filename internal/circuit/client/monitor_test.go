package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/silence"
	"lanternpost/internal/circuit/onion"
)

// runUntil takes every step that comes due up to a time, waking only when the monitor asks.
func (m *monitor) runUntil(t *testing.T, now, until clock.Time, took func(clock.Time, silence.Step)) {
	for ; now <= until; now = m.due(2) {
		for s := m.next(now, 2); s != silence.Rest; s = m.next(now, 2) {
			took(now, s)
		}
		if m.due(2) <= now {
			t.Fatalf("at %v the monitor rests, and asks to be woken at %v", now, m.due(2))
		}
	}
}

func TestASilentPathCostsAFewTestsAndEndsAtTheLease(t *testing.T) {
	var m monitor
	m.wait(0, 100*time.Millisecond, 0, false)
	var steps []silence.Step
	var last clock.Time
	m.runUntil(t, 0, time.Hour, func(now clock.Time, s silence.Step) { steps, last = append(steps, s), now })
	if n := len(steps); steps[0] != silence.Ask || steps[1] != silence.Try || n > 12 || steps[n-1] != silence.End || last != onion.Lease {
		t.Errorf("the steps were %v, the last at %v", steps, last)
	}
}

func TestSlowAnswersPutOffDoubtForAWhile(t *testing.T) {
	var m monitor
	m.wait(0, 100*time.Millisecond, 0, false)
	m.answered(3 * time.Second)
	m.wait(4*time.Second, 100*time.Millisecond, 0, false)
	m.runUntil(t, 4*time.Second, 7*time.Second, func(now clock.Time, s silence.Step) { t.Errorf("step %d at %v", s, now) })
	m.answered(7 * time.Second)
	if m.wait(time.Minute, 100*time.Millisecond, 0, false); m.due(2) != time.Minute+silence.PathLate {
		t.Errorf("a minute later the path is late at %v", m.due(2))
	}
}

func TestOneMiddlesWordHasTheOthersAskedAtOnceAndOnlyOnce(t *testing.T) {
	var m monitor
	m.wait(0, 100*time.Millisecond, 0, false)
	for i, want := range []bool{true, false} {
		if m.testify(time.Millisecond, 0); m.asksMiddles(2) != want || m.next(time.Millisecond, 2) != silence.Rest {
			t.Errorf("after word %d, asking the others was not %v", i, want)
		}
	}
}

func TestMonitorKeepsItsPromisesWhateverHappens(t *testing.T) {
	for seed := range uint64(2000) {
		var m monitor
		var now, waitingSince clock.Time
		rng, witnesses := rand.New(rand.NewPCG(seed, 1)), map[int]bool{}
		for range 40 {
			switch rng.IntN(5) {
			case 0:
				m.answered(now)
				clear(witnesses)
				if m.State != silence.Working || m.due(2) != clock.Never {
					t.Fatalf("seed %d: an answer left the monitor at %+v", seed, m)
				}
			case 1:
				slot := rng.IntN(onion.MaxLegs)
				if m.testify(now, slot); m.Waiting() {
					witnesses[slot] = true
				}
			case 2:
				m.move(now)
				m.heldUp(now, time.Duration(rng.IntN(9000))*time.Millisecond)
				m.cutOff = rng.IntN(3) == 0
			default:
				if !m.Waiting() {
					waitingSince = now
				}
				m.wait(now, time.Duration(rng.IntN(2000))*time.Millisecond, 0, false)
			}
			until := now + time.Duration(rng.Int64N(int64(time.Second)<<rng.IntN(10)))
			m.runUntil(t, now, until, func(at clock.Time, s silence.Step) {
				if m.asksMiddles(2) && len(witnesses) == 0 || at-waitingSince < silence.PathLate || s == silence.End && at-waitingSince < onion.Lease || s == silence.Leave && len(witnesses) < 2 {
					t.Fatalf("seed %d: step %d after %v, with %d witnesses", seed, s, at-waitingSince, len(witnesses))
				}
			})
			if now = until; m.Waiting() && now-waitingSince >= onion.Lease && m.State != silence.Lapsed {
				t.Fatalf("seed %d: the circuit has outlived its lease", seed)
			}
		}
	}
}

func TestDistanceAndASlowExitPutOffTheMiddlesWordButNotASlowEntry(t *testing.T) {
	for lastAnswer, want := range map[time.Duration]clock.Time{200 * time.Millisecond: time.Second, 2 * time.Second: 2500 * time.Millisecond} {
		var m monitor
		m.slow.Note(0, lastAnswer)
		m.wait(0, 800*time.Millisecond, 2*time.Second, false)
		m.testify(0, 0)
		m.testify(0, 1)
		var desertedAt clock.Time
		m.runUntil(t, 0, time.Minute, func(now clock.Time, s silence.Step) {
			if s == silence.Leave {
				desertedAt = now
			}
		})
		if desertedAt != want {
			t.Errorf("after an answer in %v, the exit was given up at %v", lastAnswer, desertedAt)
		}
	}
}

func TestAClientsOwnPausePutsOffItsTestOfAnotherEntry(t *testing.T) {
	var m monitor
	m.allowForPauses(time.Minute) // before the wait
	m.wait(time.Hour, 100*time.Millisecond, 0, false)
	for range 2 {
		m.allowForPauses(time.Minute + 3*time.Second)
	}
	if got := m.TryAt - m.Since; got != silence.PathDoubt+3*time.Second {
		t.Errorf("it tries after %v", got)
	}
}
