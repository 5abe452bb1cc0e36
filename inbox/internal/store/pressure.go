package store

import (
	"sync"
	"time"
)

// The shards that a machine leads share its network and its disk, so one's files make all their commits slow. See journal/bugs/slow-commits-starve-busy-streams.md.
const (
	// Chat is late for pressureMemory after lateCount messages in that time have each spent lateChat in the store.
	lateChat       = 500 * time.Millisecond
	pressureMemory = time.Second
	// usualMessage counts the messages in an operation by its size.
	usualMessage = 1 << 10
)

// pressure is shared by those shards.
type pressure struct {
	mu        sync.Mutex
	window    time.Time // when the present one began
	late      int       // messages in that
	lateUntil time.Time
	filesAt   [MaxShards]time.Time // when each last committed some, or left them waiting
}

// note takes a shard's commit that has ended. If the machine's chat is late, it returns how many of its shards have files.
func (p *pressure) note(shard uint8, usual grouper, group []*operation, hasFiles bool) (sharers int) {
	now, late := time.Now(), 0
	for _, op := range group {
		if op.fromSource && now.Sub(op.queued) >= lateChat && usual.queueFor(op) != usual.bulk {
			late += 1 + op.bytes/usualMessage
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.window) > pressureMemory {
		p.window, p.late = now, 0
	}
	if p.late += late; p.late >= lateCount {
		p.lateUntil = now.Add(pressureMemory)
	}
	if hasFiles {
		p.filesAt[shard] = now
	}
	for i := 0; i < len(p.filesAt) && now.Before(p.lateUntil); i++ {
		if now.Sub(p.filesAt[i]) < pressureMemory {
			sharers++
		}
	}
	return sharers
}
