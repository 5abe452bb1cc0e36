package pace

import (
	"time"

	"lanternpost/internal/base/clock"
)

// Turns deals out times at a steady rate, after a first burst. Whoever has one sleeps until then,
// so a crowd that waits costs no work. The zero value is ready.
type Turns struct{ next clock.Time }

// Book returns the next free time. If that is far off it books nothing, and returns when to ask again.
func (t *Turns) Book(now clock.Time, rate float64) (at clock.Time, booked bool) {
	const burst, horizon = 64, 2 * time.Second
	gap := seconds(1 / rate)
	if t.next > now+horizon {
		return t.next, false
	}
	t.next = max(t.next, now-burst*gap) + gap
	return max(t.next, now), true
}
