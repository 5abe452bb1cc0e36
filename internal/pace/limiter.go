package pace

import (
	"time"

	"lanternpost/internal/clock"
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
	// A node with a setting does not take one peer's word against it.
	switch believed := l.shared || l.ceiling == 0; {
	case believed && l.leastQueue > longQueue:
		l.rate = max(min(l.rate, 0.8*carried), l.rate/16, least)
	case believed && l.leastQueue > standingQueue && elapsed < 10*limiterPeriod:
		l.rate = max(min(l.rate, 0.95*carried), l.rate/2, least)
	case l.ceiling > 0:
		l.rate = min(l.rate*(1+elapsed.Seconds()), l.ceiling)
	case carried > l.rate/2:
		l.rate *= 1.25
	}
	l.samples = 0
}
