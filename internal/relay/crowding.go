package relay

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/link"
)

// An exit is crowded once chat takes crowdedShare of its line. Its streams then gather chat, which
// lowers that share, so it stays crowded for a while.
const crowdedShare, crowdingPeriod, crowdingMemory = 0.75, 250 * time.Millisecond, 2 * time.Second

// crowding is the last reading of the bytes that were not bulk.
type crowding struct {
	at      clock.Time
	in, out uint64
}

func (r *Relay) noteCrowding() {
	e, last := r.endpoint, r.crowding
	now, c := e.Now(), &e.Counters
	if now-last.at < crowdingPeriod {
		return
	}
	r.crowding = crowding{now, c.BytesIn - c.In[link.Bulk] - c.In[link.Measuring], c.BytesOut - c.Out[link.Bulk] - c.Out[link.Measuring]}
	chat := max(int64(r.crowding.in-last.in), int64(r.crowding.out-last.out))
	if e.Overloaded() || float64(chat) > crowdedShare*e.Bandwidth()*(now-last.at).Seconds() {
		r.memory.CrowdedUntil = now + crowdingMemory
	}
}
