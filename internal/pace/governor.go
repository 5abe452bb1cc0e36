package pace

import (
	"math"
	"os"
	"strconv"
	"time"

	"lanternpost/internal/clock"
)

func Env(name string, def float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return def
}

var (
	// tolerableWait is how long packets may lie unread, on average, before a node sheds bulk.
	tolerableWait = time.Duration(Env("TW", 15) * 1e6)
	leastShare    = 1.0 / Env("LS", 64)
	regrowth      = Env("RG", 1)
)

// Governor follows how much bulk a node's processor can carry, which may be less
// than its link can. The zero value allows the whole link.
type Governor struct {
	shed    float64 // 1 - Share
	since   clock.Time
	waited  time.Duration
	packets int
	bytes   [2]int
}

// Share returns the part of the link that bulk may use.
func (g *Governor) Share() float64 { return 1 - g.shed }

// Carried counts bulk that came in and went out.
func (g *Governor) Carried(in, out int) { g.bytes[0], g.bytes[1] = g.bytes[0]+in, g.bytes[1]+out }

// Observe takes how long a packet lay unread at a node whose link carries rate.
func (g *Governor) Observe(now clock.Time, wait time.Duration, rate float64) {
	g.waited += wait
	g.packets++
	elapsed := now - g.since
	if elapsed < limiterPeriod {
		return
	}
	share, used := g.Share(), float64(max(g.bytes[0], g.bytes[1]))/elapsed.Seconds()/rate
	if excess := g.waited/time.Duration(g.packets) - tolerableWait; excess > 0 {
		share = max(min(share, used)*(0.95-min(5*excess.Seconds(), 0.45)), share/2, leastShare)
	} else {
		share = min(share*math.Exp(regrowth*elapsed.Seconds()), 1)
	}
	*g = Governor{shed: 1 - share, since: now}
}
