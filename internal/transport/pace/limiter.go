package pace

import (
	"time"

	"lanternpost/internal/base/clock"
)

const (
	limiterPeriod = 100 * time.Millisecond
	// A queue that every packet of a period met is in the node's own access link.
	standingQueue = 25 * time.Millisecond
	longQueue     = 250 * time.Millisecond
	minSamples    = 4
	minRate       = 2 << 10
	// guessedRate is where a node that has no bandwidth setting starts.
	guessedRate = 20e6 / 8
)

// Limiter follows what one direction of a node's access link really carries,
// which may be less than its setting.
type Limiter struct {
	ceiling, rate float64
	since         clock.Time
	cuts          int // since the rate was last at the ceiling
	cutAt         clock.Time
	crawling      bool // it has met a queue that only a very slow link has
	bytes         int
	samples       int
	leastQueue    time.Duration
	peer          uint32
	shared        bool // the samples are of more than one peer
}

// SetCeiling sets the most that Rate returns. Zero means that it is unknown.
func (l *Limiter) SetCeiling(rate float64) {
	l.ceiling, l.rate = rate, rate
	if rate == 0 {
		l.rate = guessedRate
	}
}

// Rate returns the current estimate.
func (l *Limiter) Rate() float64 { return l.rate }

// QuietRate is Rate, except that a node with no setting does not hold chat back on
// the strength of a short queue, which may be its peer's.
func (l *Limiter) QuietRate() float64 {
	if l.ceiling == 0 && !l.crawling {
		return max(l.rate, quietRate)
	}
	return l.rate
}

// Carried counts bytes that crossed the link.
func (l *Limiter) Carried(n int) { l.bytes += n }

// Observe takes the queueing delay that a packet to or from peer met.
func (l *Limiter) Observe(now clock.Time, peer uint32, queue time.Duration) {
	// A period starts with a sample, so the backlog after a pause of our own never fills one.
	if l.samples == 0 {
		l.since, l.bytes, l.leastQueue, l.peer, l.shared = now, 0, queue, peer, false
	}
	l.leastQueue, l.shared = min(l.leastQueue, queue), l.shared || peer != l.peer
	l.samples++
	elapsed := now - l.since
	if elapsed < limiterPeriod || l.samples < minSamples {
		return
	}
	carried, least := float64(l.bytes)/elapsed.Seconds(), max(minRate, l.ceiling/64)
	l.crawling = l.leastQueue > 2*longQueue || l.crawling && l.rate < quietRate
	// A node with a setting does not take one peer's word against it.
	switch believed := l.shared || l.ceiling == 0; {
	case believed && l.leastQueue > longQueue:
		l.cut(now, max(min(l.rate, 0.8*carried), l.rate/16, least))
	case believed && l.leastQueue > standingQueue && elapsed < 10*limiterPeriod:
		l.cut(now, max(min(l.rate, 0.95*carried), l.rate/2, least))
	case l.ceiling > 0:
		if l.rate = min(l.rate*(1+l.growth(now, carried)*elapsed.Seconds()), l.ceiling); l.rate == l.ceiling {
			l.cuts = 0
		}
	case l.leastQueue > standingQueue:
	case carried > l.rate/2:
		l.rate *= 1.25
	case l.rate < guessedRate && !l.crawling: // the queue may have been the peer's
		l.rate = min(l.rate*(1+elapsed.Seconds()), guessedRate)
	}
	l.samples = 0
}

func (l *Limiter) cut(now clock.Time, rate float64) {
	l.rate, l.cutAt = rate, now
	l.cuts++
}

// growth is how fast the rate returns to its ceiling, a second. One or two cuts may
// be a hiccup. After more, the link has really shrunk, and each burst would flood
// it if the rate went back untested.
func (l *Limiter) growth(now clock.Time, carried float64) float64 {
	const convincing = 3
	switch {
	case l.cuts < convincing:
		return 1
	case carried > 0.7*l.rate:
		return min(0.1+0.2*(now-l.cutAt).Seconds(), 1)
	}
	return 0.02
}
