package store

import (
	"sync"
	"time"
)

// A replicated commit costs three syncs and several packets, however little it holds. So a machine that is short of CPU
// has a beat. Each shard commits once in that, at a moment of its own, so that they do not queue for the disk. See journal/the-beat.md.
const (
	// There is none up to easyLoad of the CPU. It grows with the square of what is beyond that, to longestBeat at fullLoad.
	longestBeat        = 20 * time.Millisecond
	easyLoad, fullLoad = 0.3, 0.55
	// It follows a change of the load within about loadMemory, since a longer beat also lowers the load.
	loadMemory = time.Second

	// A beat gathers nothing from callers that wait for each other. So it is at most worthOfOne
	// for each of the sources' operations in a paceWindow, beyond the first calmOperations.
	paceWindow     = 100 * time.Millisecond
	calmOperations = 20
	worthOfOne     = 500 * time.Microsecond
)

// pace is shared by the shards that a machine leads.
type pace struct {
	busy func(time.Time) float64 // see route.Replicas

	mu         sync.Mutex
	window     time.Time // when the present one began
	operations int       // in that
	load       float64   // smoothed
	beat       time.Duration
}

// rest returns how long a shard waits after a commit that began some time ago, and was not full.
func (p *pace) rest(group []*operation, took time.Duration, now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, op := range group {
		if op.fromSource {
			p.operations++
		}
	}
	if passed := now.Sub(p.window); passed >= paceWindow && p.busy != nil {
		p.load += (p.busy(now) - p.load) * min(1, passed.Seconds()/loadMemory.Seconds())
		shortage, operations := min(1, max(0, p.load-easyLoad)/(fullLoad-easyLoad)), float64(p.operations)*paceWindow.Seconds()/passed.Seconds()
		p.beat = time.Duration(min(float64(longestBeat)*shortage*shortage, float64(worthOfOne)*max(0, operations-calmOperations))).Truncate(time.Millisecond)
		p.window, p.operations = now, 0
	}
	return p.beat - took
}
