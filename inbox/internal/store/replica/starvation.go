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
	// A second account grows only while a replica lags in a shard that keeps its sources waiting. One stall leaves it below harmfulDebt.
	harmfulDebt = 6 * time.Second
	// A machine without replicas cannot tell whether it has recovered. So it counts as starved for firstRest, and each later time for twice as long.
	firstRest, longestRest = 10 * time.Minute, 24 * time.Hour
	// longestNote keeps one pause from counting for much.
	longestNote = 2 * time.Second
)

// starvation is noted by one goroutine, and read by any.
type starvation struct {
	notedAt, starvedAt time.Time
	debt, harm, rest   time.Duration

	heldUp           atomic.Uint64 // a bit for each shard that keeps its sources waiting
	lagging, starved atomic.Bool
}

// note takes a bit for each shard in which this machine lags.
func (s *starvation) note(lags uint64, now time.Time) {
	passed := min(now.Sub(s.notedAt), longestNote)
	account := func(debt time.Duration, grows bool, most time.Duration) time.Duration {
		if grows {
			return min(debt+passed, most)
		}
		return max(debt-passed, 0)
	}
	s.notedAt, s.debt, s.harm = now, account(s.debt, lags != 0, starvedDebt), account(s.harm, lags&s.heldUp.Load() != 0, harmfulDebt)
	if s.debt == starvedDebt || s.harm == harmfulDebt {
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

// NoteHeldUp takes a bit for each shard that keeps its sources waiting at any machine.
func (h *Host) NoteHeldUp(shards uint64) { h.starvation.heldUp.Store(shards) }

func laggingIn(groups []*Group) (shards uint64) {
	for _, g := range groups {
		if g.status.Load().Lags {
			shards |= 1 << g.number
		}
	}
	return shards
}

// Relieved reports whether the machine has lost all its replicas for its slowness, and so has no peers left to judge it.
func (h *Host) Relieved() bool { return h.starvation.starved.Load() && h.Held() == 0 }
