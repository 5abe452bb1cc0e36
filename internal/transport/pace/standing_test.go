package pace

import (
	"testing"
	"time"
)

// watch shows a standingQueue some queues in turn, a round each, for a while.
func watch(s *standingQueue, now *time.Duration, length time.Duration, queues ...time.Duration) {
	for i := range int(length / RoundLength) {
		*now += RoundLength
		s.observe(*now, Round{Elapsed: RoundLength, Queue: queues[i%len(queues)]}, 50*ms)
	}
}

func TestOnlyAQueueThatBackingOffDoesNotDrainIsAnothers(t *testing.T) {
	for name, test := range map[string]struct {
		queues  []time.Duration
		length  time.Duration
		foreign bool
	}{
		"long":              {[]time.Duration{200 * ms}, 3 * second, true},
		"seldom measured":   {[]time.Duration{200 * ms, Unknown}, 3 * second, true},
		"dipping":           {[]time.Duration{70 * ms, 60 * ms, 50 * ms}, 3 * second, true},
		"about the target":  {[]time.Duration{55 * ms}, time.Minute, false},
		"falling by half":   {[]time.Duration{400 * ms, 200 * ms}, time.Minute, false},
		"too deep to drain": {[]time.Duration{2 * second}, 4 * second, false},
	} {
		s, now := new(standingQueue), second
		if watch(s, &now, test.length, test.queues...); (s.foreign > 0) != test.foreign {
			t.Errorf("%s: it allows %v", name, s.foreign)
		}
	}
}

func TestAQueueThatDrainsToTheTargetIsOurOwn(t *testing.T) {
	s, now := new(standingQueue), second
	watch(s, &now, RoundLength, 70*ms)
	watch(s, &now, time.Minute, 46*ms, 50*ms, 58*ms)
	within(t, "the seconds allowed", s.foreign.Seconds(), 0, 0)
}

func TestAnothersQueueIsPutUpWithUntilItHasGone(t *testing.T) {
	s, now := new(standingQueue), second
	watch(s, &now, 3*second, 100*ms)
	within(t, "the ms allowed, with room for TCP to add to it", s.foreign.Seconds()*1000, 200, 400)
	s.retesting = true
	watch(s, &now, 3*second, 45*ms, 60*ms)
	within(t, "after a retest in which it only dipped", s.foreign.Seconds()*1000, 100, 400)
	watch(s, &now, RoundLength, 0)
	within(t, "once it has gone", s.foreign.Seconds(), 0, 0)
}

func TestRetestsGrowRarerOnlyBehindADeepQueueThatOverflows(t *testing.T) {
	for _, c := range []struct {
		r       Round
		retests float64
	}{{Round{Queue: 900 * ms, Lost: 1}, 6}, {Round{Queue: 900 * ms}, 20}, {Round{Queue: 300 * ms, Lost: 1}, 20}} {
		var s standingQueue
		retests := 0.0
		for now := second; now < 245*second; now += RoundLength {
			before := s.retesting
			c.r.Elapsed = RoundLength
			if s.observe(now, c.r, 50*ms); s.retesting && !before {
				retests++
			}
		}
		within(t, "the retests in four minutes", retests, c.retests, c.retests+1)
	}
}
