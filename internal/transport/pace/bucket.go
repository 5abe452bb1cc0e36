// Package pace decides how fast a node and its peers may send. It is handed its
// time. Rates are in bytes a second, IP headers included.
package pace

import (
	"time"

	"lanternpost/internal/base/clock"
)

// Bucket is a token bucket that can go a second or so into debt. The zero value fills at its
// first Refill.
type Bucket struct {
	tokens float64
	at     clock.Time
}

// Refill adds what rate has earned since the last call, up to depth, and returns
// the balance.
func (b *Bucket) Refill(now clock.Time, rate, depth float64) float64 {
	if b.at == 0 {
		b.tokens = depth
	}
	b.tokens, b.at = min(max(b.tokens, -rate-depth)+rate*(now-b.at).Seconds(), depth), now
	return b.tokens
}

// Take spends n tokens.
func (b *Bucket) Take(n int) { b.tokens -= float64(n) }

// Allow spends n tokens if the bucket has them.
func (b *Bucket) Allow(now clock.Time, rate, depth float64, n int) bool {
	if b.Refill(now, rate, depth) < float64(n) {
		return false
	}
	b.Take(n)
	return true
}

// Reaches returns when the balance will pass level.
func (b *Bucket) Reaches(level, rate float64) clock.Time {
	return b.at + time.Duration((level-b.tokens)/rate*float64(time.Second)) + time.Microsecond
}

// A circuit is sparse, in one direction, only while it stays within this rate and burst, or this part of its line.
const sparseRate, sparseBurst, sparsePart = 40 << 10, 48 << 10, 0.25

// Meter tells whether a circuit is sparse enough to go ahead of others.
type Meter struct{ bucket Bucket }

// Chat reports whether n more bytes may go ahead of bulk, on a line of the given rate.
func (m *Meter) Chat(now clock.Time, line float64, n int) bool {
	return m.bucket.Allow(now, max(sparseRate, sparsePart*line), sparseBurst, n)
}

// TalkRate is the bytes a second of a conversation that stay chat behind a node that sheds bulk, and a second's worth may come at once.
const TalkRate = 256 << 10

// Talk is Chat at such a node. It leaves room for headers and for jitter.
func (m *Meter) Talk(now clock.Time, n int) bool {
	return m.bucket.Allow(now, TalkRate*5/4, TalkRate*3/2, n)
}
