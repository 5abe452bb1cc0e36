package clock

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "lanternpost/internal/testkit/seeded"
)

type alarm struct {
	timer Timer
	wake  func(now Time)
}

func (a *alarm) Wake(now Time) { a.wake(now) }

func TestTimersWakeOnceInOrderAndOnTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var timers Timers
		var now, last Time
		alarms, due := make([]alarm, 8), slices.Repeat([]Time{Never}, 8)
		for i := range alarms {
			alarms[i].wake = func(at Time) {
				if due[i] > at || due[i] < last {
					t.Fatalf("a timer due at %d woke at %d, after one due at %d", due[i], at, last)
				}
				last, due[i] = due[i], Never
			}
		}
		which, delay := rapid.IntRange(0, len(alarms)-1), rapid.Int64Range(0, 100)
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				i, at := which.Draw(t, "timer"), now+Time(delay.Draw(t, "delay"))
				timers.WakeBy(&alarms[i].timer, &alarms[i], at)
				due[i] = min(due[i], at)
			},
			"stop": func(t *rapid.T) {
				i := which.Draw(t, "timer")
				timers.Stop(&alarms[i].timer)
				due[i] = Never
			},
			"fire": func(t *rapid.T) {
				now += Time(delay.Draw(t, "delay"))
				if timers.FireUpTo(now, now); slices.Min(due) <= now {
					t.Fatalf("a timer due at %d slept through %d", slices.Min(due), now)
				}
			},
			"": func(t *rapid.T) {
				if timers.Next() != slices.Min(due) {
					t.Fatalf("next is %d, want %d", timers.Next(), slices.Min(due))
				}
			},
		})
	})
}

func TestTimerSetForThePastCannotSpin(t *testing.T) {
	var timers Timers
	var a alarm
	wakes := 0
	a.wake = func(now Time) {
		if wakes++; wakes < 100 {
			timers.WakeBy(&a.timer, &a, now)
		}
	}
	timers.WakeBy(&a.timer, &a, 0)
	if timers.FireUpTo(1, 1); wakes != 1 {
		t.Errorf("woke %d times in one call", wakes)
	}
}

func TestLazyIsNeverEarly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		due := Time(rapid.Int64Range(0, int64(1000*time.Hour)).Draw(t, "due"))
		if lazy := Lazy(due); lazy < due || lazy >= due+lazyGrid || Lazy(Never) != Never {
			t.Fatalf("%v became %v", due, lazy)
		}
	})
}

func TestFloorRemembersOneSpanAndForgetsAfterTwo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const span = 10
		var floor Floor
		samples := rapid.SliceOfN(rapid.Int64Range(-50, 50), 1, 100).Draw(t, "samples")
		for i, sample := range samples {
			above := floor.Add(Time(i), time.Duration(sample), span)
			least := func(age int) time.Duration { return time.Duration(slices.Min(samples[max(i-age, 0) : i+1])) }
			if v := floor.Value(); v > least(span) || v < least(2*span+2) || above != time.Duration(sample)-v {
				t.Fatalf("after sample %d the floor is %d", i, v)
			}
		}
	})
}
