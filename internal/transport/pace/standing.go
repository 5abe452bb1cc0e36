package pace

import (
	"time"

	"lanternpost/internal/base/clock"
)

const (
	// RetestPeriod is how often a Controller checks again whose a standing queue is. Nodes
	// behind one bottleneck must check together, so their clocks are aligned to it.
	RetestPeriod = 12 * time.Second
	// A queue that outlasts this much backing off, and twice its own length, is someone else's.
	patience = 1500 * time.Millisecond
)

// standingQueue tells a queue of our own making from one that TCP keeps full. Giving way
// to the second would only starve us.
type standingQueue struct {
	since           clock.Time // when the queue grew long, or zero
	longest         time.Duration
	rateBefore      float64
	delivered, peak float64       // smoothed, since then
	foreign         time.Duration // what backing off did not drain, with a margin
	retestAt        clock.Time
}

// observe reports whether the queue has just proved to be someone else's.
func (s *standingQueue) observe(now clock.Time, queue, target time.Duration, rate, delivered float64) bool {
	switch {
	case queue == Unknown:
		s.since = 0
		return false
	case queue < 2*target+s.allowed(now):
		s.since = 0
		if now >= s.retestAt {
			s.foreign = 0
		}
		return false
	case s.since == 0:
		s.since, s.longest, s.rateBefore, s.delivered, s.peak = now, 0, rate, delivered, 0
	}
	s.longest = max(s.longest, queue)
	s.delivered += (delivered - s.delivered) / 4
	s.peak = max(s.peak, s.delivered)
	// Where chat gives way too, we have not backed off until we deliver less.
	if now-s.since < patience+2*max(s.longest-s.foreign, 0) || queue > chatQueue+s.foreign && s.delivered > s.peak/2 {
		return false
	}
	s.since, s.foreign, s.retestAt = 0, 2*s.longest, (now/RetestPeriod+1)*RetestPeriod
	return true
}

func (s *standingQueue) allowed(now clock.Time) time.Duration {
	if now < s.retestAt {
		return s.foreign
	}
	return 0
}
