package pace

import (
	"math"
	"time"

	"lanternpost/internal/clock"
)

const (
	// tolerableWait is how long packets may lie unread, on average, before a node sheds bulk.
	tolerableWait = 10 * time.Millisecond
	leastShare    = 1.0 / 64
)

// Governor follows how much bulk a node's processor can carry, which may be less
// than its link can. The zero value allows the whole link.
type Governor struct {
	shed    float64 // 1 - Share
	since   clock.Time
	waited  time.Duration
	packets int
	in, out int
}

// Share returns the part of the link that bulk may use.
func (g *Governor) Share() float64 { return 1 - g.shed }

// Carried counts bulk that came in and went out.
func (g *Governor) Carried(in, out int) { g.in, g.out = g.in+in, g.out+out }

// Observe takes how long a packet lay unread at a node whose link carries rate.
func (g *Governor) Observe(now clock.Time, wait time.Duration, rate float64) {
	if now-g.since > time.Second && wait < tolerableWait { // it has been idle
		*g = Governor{since: now}
	}
	g.waited += wait
	g.packets++
	elapsed := now - g.since
	if elapsed < limiterPeriod {
		return
	}
	share, used := g.Share(), float64(max(g.in, g.out))/elapsed.Seconds()/rate
	if excess := g.waited/time.Duration(g.packets) - tolerableWait; excess > 0 {
		// It at most halves, so that one stumble costs a node little.
		share = max(min(share, used)*(0.95-min(3*excess.Seconds(), 0.45)), share/2, leastShare)
	} else {
		share = min(share*math.Exp(elapsed.Seconds()), 1)
	}
	*g = Governor{shed: 1 - share, since: now}
}
