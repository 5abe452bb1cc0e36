package replica

import (
	"slices"
	"sync"
	"time"
)

// Peers time a replica, and cannot see the calls that wait in front of a leader. So the leader times those itself.
const (
	// A group has a backlog once every call for backlogAfter has waited for longWait.
	longWait, backlogAfter = time.Second, 2 * time.Second
	// That ends with a call that has not, or after backlogMemory without any.
	backlogMemory = 3 * time.Second
)

// backlog is safe for concurrent use.
type backlog struct {
	mu          sync.Mutex
	first, last time.Time // of the late calls in a row
}

func (b *backlog) note(waited time.Duration, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if waited < longWait {
		b.first, b.last = time.Time{}, time.Time{}
		return
	} else if now.Sub(b.last) > backlogMemory {
		b.first = now
	}
	b.last = now
}

func (b *backlog) exists(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.last.Sub(b.first) >= backlogAfter && now.Sub(b.last) <= backlogMemory
}

// noteBacklogs comes before each tick.
func (h *Host) noteBacklogs(groups []*Group) {
	now := time.Now()
	h.backlogged.Store(slices.ContainsFunc(groups, func(g *Group) bool { return g.backlog.exists(now) }))
}
