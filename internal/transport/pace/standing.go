package pace

import (
	"time"

	"lanternpost/internal/base/clock"
)

const (
	// RetestPeriod is how often a sender checks again whose a standing queue is. Nodes
	// behind one bottleneck must check together, so their clocks are aligned to it.
	RetestPeriod = 12 * time.Second
	// A queue that does not fall in this much backing off, and twice its own length, is someone else's.
	patience = 1500 * time.Millisecond
)

// StandingQueue tells a queue of our own making from one that TCP keeps full. Giving way
// to the second would only starve us. The zero value is ready.
type StandingQueue struct {
	since   clock.Time // when the queue grew long or last fell, or zero
	longest time.Duration
	before  float64 // the sender's size then
	// foreign is what backing off did not drain, with a margin.
	foreign time.Duration
	// retesting says that the sender is backing off again, to see whether that still holds.
	retesting bool
}

// Observe takes a queue, and the sender's size in any unit. When the queue has just proved to be
// someone else's, it returns the size from which the sender backed off, and otherwise zero.
func (s *StandingQueue) Observe(now clock.Time, queue, target time.Duration, size float64) float64 {
	// TCP's queue dips after each loss, so it takes less to stay long than to become so.
	long := target + s.foreign - 5*time.Millisecond
	if s.since == 0 {
		long += 15 * time.Millisecond
	}
	switch {
	case queue == Unknown:
		return 0
	case queue < target/2:
		*s = StandingQueue{}
		return 0
	case queue < long && !s.retesting:
		s.since = 0
		return 0
	case s.since == 0 || queue < s.longest*3/5: // it is draining: TCP's falls by less
		s.since, s.longest, s.before = now, 0, size
	}
	s.longest = max(s.longest, queue)
	if now-s.since < patience+2*s.longest {
		return 0
	}
	s.since, s.foreign, s.retesting = 0, 3*s.longest, false
	return s.before
}

// Allowed returns how much of a queue to put up with now.
func (s *StandingQueue) Allowed() time.Duration {
	if s.retesting {
		return 0
	}
	return s.foreign
}
