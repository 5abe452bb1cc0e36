package flow

import (
	"math"
	"time"

	"lanternpost/internal/base/clock"
)

// An exit that writes to a destination more slowly than cells arrive gives no credit once it holds readAhead
// of that writing, and a few cells. More would only take the lines from cells that someone is waiting for.
const readAhead, leastAhead = time.Second, 24

// reader is how a stream's cells have lately been read.
type reader struct {
	cells        float64 // in about the last readAhead
	peak         float64 // of cells, fading over peakMemory
	at           clock.Time
	waitingSince clock.Time // when it last had nothing to read
}

func (r *reader) recent(now clock.Time) float64 {
	return r.cells * math.Exp(-float64(now-r.at)/float64(readAhead))
}

func (r *reader) read(now clock.Time, n int) {
	const peakMemory = 8 * time.Second
	r.cells = r.recent(now) + float64(n)/MaxSegment
	r.peak, r.at = max(r.peak*(1-float64(now-r.at)/float64(peakMemory)), r.cells), now
}

// earned is how many cells a reader so quick may have on their way. A repair holds up reading for a few round trips.
func (r *reader) earned() int { return int(2 * r.peak) }

// lags reports whether so many cells are more than the reader will soon take.
func (r *reader) lags(now clock.Time, cells int) bool {
	return cells > leastAhead && now-r.waitingSince > readAhead && float64(cells) > leastAhead+r.recent(now)
}
