package clock

import "time"

// Floor tracks the least of the recent samples of a delay. It remembers between
// one and two spans. The zero value has no sample.
type Floor struct {
	current, previous time.Duration
	since             Time
	known             bool
}

// Add takes a sample, and returns how far it lies above the floor.
func (f *Floor) Add(now Time, sample, span time.Duration) time.Duration {
	switch {
	case !f.known:
		*f = Floor{sample, sample, now, true}
	case now-f.since > span:
		f.previous, f.current, f.since = f.current, sample, now
	default:
		f.current = min(f.current, sample)
	}
	return sample - f.Value()
}

// Known reports whether there has been a sample.
func (f *Floor) Known() bool { return f.known }

// Value returns the floor.
func (f *Floor) Value() time.Duration { return min(f.current, f.previous) }
