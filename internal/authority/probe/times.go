package probe

import (
	"slices"
	"sync"
	"time"
)

const (
	// On a busy network all bulk is slow, so a probe may take this many times the median.
	slowFactor  = 5
	longestWait = 30 * time.Second
)

// recentTimes is how long the last probes took, passed or failed.
type recentTimes struct {
	mu    sync.Mutex
	times [101]time.Duration
	next  int
}

func (r *recentTimes) note(began time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.times[r.next], r.next = time.Since(began), (r.next+1)%len(r.times)
}

// limit is zero until half of the times are known. Relays on under half of the paths cannot raise it much.
func (r *recentTimes) limit() time.Duration {
	r.mu.Lock()
	times := r.times
	r.mu.Unlock()
	slices.Sort(times[:])
	return min(slowFactor*times[len(times)/2], longestWait)
}
