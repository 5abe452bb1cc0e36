package store

import (
	"sync"
	"time"
)

// A replicated commit costs three syncs and several packets, however little it holds. So each shard of a busy machine
// commits once in a beat, and all at the same moment, which lets them share packets. See journal/cheap-replicas.md.
const (
	paceWindow = 100 * time.Millisecond
	// A machine is busy once sources make busyOperations in a window. Its beat then doubles as they do.
	busyOperations            = 100
	shortestBeat, longestBeat = 10 * time.Millisecond, 20 * time.Millisecond
	// Those are twice as long on a machine with more than fewReplicas, since each makes its own syncs.
	fewReplicas = 12
)

// pace is shared by the shards that a machine leads.
type pace struct {
	mu         sync.Mutex
	window     time.Duration // when the present one began
	operations [2]int        // in that, and in the one before
}

// beatAfter counts the sources' operations in a commit, and returns the length of a beat, which is 0 on a calm machine.
func (p *pace) beatAfter(group []*operation, now time.Duration) (beat time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if window := now.Truncate(paceWindow); window == p.window+paceWindow {
		p.window, p.operations = window, [2]int{0, p.operations[0]}
	} else if window > p.window {
		p.window, p.operations = window, [2]int{}
	}
	for _, op := range group {
		if op.fromSource {
			p.operations[0]++
		}
	}
	for next, least := shortestBeat, busyOperations; next <= longestBeat && max(p.operations[0], p.operations[1]) >= least; next, least = 2*next, 2*least {
		beat = next
	}
	return beat
}

// rest returns how long a shard waits after a commit that began some time ago, and was not full.
func (r *replicas) rest(group []*operation, took time.Duration) time.Duration {
	now := time.Since(r.began)
	beat := r.pace.beatAfter(group, now)
	if beat > 0 && r.Held() > fewReplicas {
		beat *= 2
	}
	if len(group) > 2 {
		beat = max(beat, r.Router.Pace()) // answers leave no more often
	}
	return (now - took).Truncate(beat) + beat - now
}
