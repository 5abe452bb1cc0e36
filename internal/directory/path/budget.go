package path

import "time"

// A Budget allows RedrawBurst redraws at once, and one more each RedrawInterval.
const (
	RedrawBurst    = 4
	RedrawInterval = 2 * time.Minute
)

// Budget limits redraws, so that relays cannot steer a client by refusing or
// stalling until it draws an accomplice. The zero value is full.
type Budget struct{ fullAt time.Time }

// Spend takes one redraw, if there is one.
func (b *Budget) Spend(now time.Time) bool {
	if b.NextAt(now).After(now) {
		return false
	}
	if b.fullAt.Before(now) {
		b.fullAt = now
	}
	b.fullAt = b.fullAt.Add(RedrawInterval)
	return true
}

// NextAt returns when Spend will next succeed: now, or later.
func (b *Budget) NextAt(now time.Time) time.Time {
	if next := b.fullAt.Add(-(RedrawBurst - 1) * RedrawInterval); next.After(now) {
		return next
	}
	return now
}
