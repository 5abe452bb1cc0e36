package replica

import (
	"sync/atomic"
	"time"

	"lanternpost/inbox/internal/store/plan"
)

// Each commit waits for all three replicas, so a machine that lags must lose more than its leads. It keeps one account for all its
// replicas, since their peers judge only by comparison, and miss it in a shard that has another slow machine.
const (
	// The account grows while any replica lags, and shrinks as fast otherwise. From laggingDebt on, none leads if it need not.
	laggingDebt, starvedDebt = 5 * time.Second, 30 * time.Second
	// A machine without replicas cannot tell whether it has recovered. So it counts as starved for firstRest, and each later time for twice as long.
	firstRest, longestRest = 10 * time.Minute, 24 * time.Hour
	// longestNote keeps one pause from counting for much.
	longestNote = 2 * time.Second
)

// starvation is noted by one goroutine, and read by any.
type starvation struct {
	notedAt, starvedAt time.Time
	debt, rest         time.Duration

	lagging, starved atomic.Bool
}

func (s *starvation) note(lags bool, now time.Time) {
	passed := min(now.Sub(s.notedAt), longestNote)
	if s.notedAt = now; lags {
		s.debt = min(s.debt+passed, starvedDebt)
	} else {
		s.debt = max(s.debt-passed, 0)
	}
	if s.debt == starvedDebt {
		if now.Sub(s.starvedAt) > s.rest+longestRest {
			s.rest = firstRest
		} else if !s.starved.Load() {
			s.rest = min(2*s.rest, longestRest)
		}
		s.starvedAt = now
	}
	s.lagging.Store(s.debt >= laggingDebt)
	s.starved.Store(now.Sub(s.starvedAt) < s.rest)
}

func (s *starvation) isLagging() bool { return s.lagging.Load() }

func (s *starvation) speed() plan.Speed {
	if s.starved.Load() {
		return plan.Starved
	} else if s.isLagging() {
		return plan.Lagging
	}
	return plan.Quick
}

// Relieved reports whether the machine has lost all its replicas for its slowness, and so has no peers left to judge it.
func (h *Host) Relieved() bool { return h.starvation.starved.Load() && h.Held() == 0 }
