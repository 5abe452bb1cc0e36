package pace

import (
	"time"

	"lanternpost/internal/base/clock"
)

// throughput is the most that a busy line has lately delivered. On a long line each mistake costs a round trip's
// worth of losses and then a lull, and a mean over those says little of the line. The zero value is ready.
type throughput struct {
	// The sample that is being gathered.
	bytes, packets int
	elapsed        time.Duration

	best clock.Floor // negated
	at   clock.Time  // of the last sample
	// full is the best when the line was last full, at fullAt.
	full   float64
	fullAt clock.Time
}

func (t *throughput) add(now clock.Time, r *Round) {
	// Reports cover tens of packets at a time, so fewer than this say little of a rate.
	const leastPackets = 200
	t.bytes, t.packets, t.elapsed = t.bytes+r.Delivered, t.packets+r.Packets-r.Lost, t.elapsed+r.Elapsed
	if t.elapsed < max(r.delay()/2, RoundLength) {
		return
	}
	if t.packets >= leastPackets {
		if t.recent(now, r) == 0 {
			t.best = clock.Floor{}
		}
		t.best.Add(now, -time.Duration(float64(t.bytes)/t.elapsed.Seconds()), 2*r.delay())
		t.at = now
	}
	t.bytes, t.packets, t.elapsed = 0, 0, 0
}

// recent returns the best rate of the last few round trips, or zero if too little was sent to tell.
func (t *throughput) recent(now clock.Time, r *Round) float64 {
	if now-t.at > 3*r.delay() {
		return 0
	}
	return float64(-t.best.Value())
}

// ceiling returns the most that is worth trying on a line that has lately been full, or zero. Like CUBIC's
// window, it stays near what the line then delivered for a few round trips, and then rises ever faster.
func (t *throughput) ceiling(now clock.Time, r *Round) float64 {
	const doubledAfter = 12 // round trips
	age := float64(now-t.fullAt) / float64(doubledAfter*r.delay())
	return t.full * (1.01 + age*age*age)
}
