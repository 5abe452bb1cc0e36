package store

import (
	"context"
	"sync"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/route"
)

// Shards go back together, but only those that have been written since can tell. So after its start, a machine takes no call to
// the shards that it leads until it has asked every shard for its hold, and spread any. See journal/bugs/shards-serve-before-a-hold.md.
const (
	// clearancePatience bounds that wait, from the machine's first lead, so that a shard which has stopped does not stop the others.
	clearancePatience = route.Patience
	clearancePause    = 50 * time.Millisecond
)

// clearance lets a machine's shards take calls.
type clearance struct {
	awaited context.Context // ends once it is given
	give    context.CancelFunc
	limit   func()
}

func (v *clearance) begin() {
	v.awaited, v.give = context.WithCancel(context.Background())
	v.limit = sync.OnceFunc(func() {
		overdue := time.AfterFunc(clearancePatience, v.give)
		context.AfterFunc(v.awaited, func() { overdue.Stop() })
	})
}

// seekClearance passes over a shard that answers with a failure of its own, such as damage.
func (store *Store) seekClearance(ctx context.Context) {
	v := &store.replicas.clearance
	defer v.give()
	for again := true; again && v.awaited.Err() == nil; {
		_, err := store.SpreadHold(ctx)
		again = isInterruption(err) && pause.For(ctx, clearancePause)
	}
}

// lacksClearance is false while a shard opens, which must come before it can be asked.
func (s *shard) lacksClearance() bool {
	return s.offered.Load() && s.replicas.clearance.awaited.Err() == nil
}

func (l *lane) awaitClearance(ctx context.Context, op *operation) error {
	if op.ofHold || !l.lacksClearance() {
		return nil
	}
	select {
	case <-l.replicas.clearance.awaited.Done():
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-l.stopped:
		return ErrClosed
	}
}
