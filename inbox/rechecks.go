package inbox

import (
	"slices"
	"sync/atomic"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store"
)

// After a failover, a process rechecks recheckBatch streams each recheckStep. All at once, they would hold up the receipts.
const (
	recheckBatch = 100
	recheckStep  = 20 * time.Millisecond
)

// rechecks are the shards whose news a process may have missed.
type rechecks struct {
	shards [store.MaxShards]atomic.Bool
	due    chan struct{}
}

func (r *rechecks) add(shard int) {
	r.shards[shard].Store(true)
	select {
	case r.due <- struct{}{}:
	default:
	}
}

// recheckMissed has the sessions of such shards ask the store what has changed.
func (in *Inbox) recheckMissed(shards int) {
	for {
		select {
		case <-in.rechecks.due:
		case <-in.ctx.Done():
			return
		}
		missed := make([]bool, shards)
		for shard := range missed {
			missed[shard] = in.rechecks.shards[shard].Swap(false)
		}
		for batch := range slices.Chunk(in.streamsIn(missed), recheckBatch) {
			for _, stream := range batch {
				in.onChange(stream)
			}
			if !pause.For(in.ctx, recheckStep) {
				return
			}
		}
	}
}

// streamsIn returns the connected streams of some shards.
func (in *Inbox) streamsIn(shards []bool) (streams []StreamID) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for stream := range in.sessions {
		if shards[store.DatabaseOf(stream, len(shards))] {
			streams = append(streams, stream)
		}
	}
	return streams
}
