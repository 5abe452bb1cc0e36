package pace

import (
	"math"
	"time"

	"lanternpost/internal/base/clock"
)

const (
	// tolerableWait is how long packets may lie unread, on average, before a node sheds bulk.
	tolerableWait = 10 * time.Millisecond
	// Each period, a node gives up the part of its bulk that the excess is of wholeWait,
	// and at most half, so that one stumble costs it little.
	wholeWait  = 250 * time.Millisecond
	leastShare = 1.0 / 64
)

// Governor follows how much bulk a node's processor can carry, which may be less
// than its link can. The zero value allows the whole link.
type Governor struct {
	shed    float64 // 1 - Share
	since   clock.Time
	waited  time.Duration
	packets int
}

// Share returns the part of the link that bulk may use.
func (g *Governor) Share() float64 { return 1 - g.shed }

// Observe takes how long a packet lay unread.
func (g *Governor) Observe(now clock.Time, wait time.Duration) {
	if now-g.since > time.Second && wait < tolerableWait { // it has been idle
		*g = Governor{since: now}
	}
	g.waited += wait
	g.packets++
	elapsed := now - g.since
	if elapsed < limiterPeriod {
		return
	}
	factor := math.Exp(elapsed.Seconds())
	if excess := g.waited/time.Duration(g.packets) - tolerableWait; excess > 0 {
		factor = max(1-float64(excess)/float64(wholeWait), 0.5)
	}
	*g = Governor{shed: 1 - min(max(g.Share()*factor, leastShare), 1), since: now}
}
