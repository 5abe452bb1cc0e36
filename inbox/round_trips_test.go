package inbox

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/kv"
)

// tripCounter counts the calls for which a replica would wait for its peers.
type tripCounter struct {
	kv.DB
	trips atomic.Int64
}

func (c *tripCounter) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	c.trips.Add(1)
	return c.DB.Update(ctx, change)
}

func (c *tripCounter) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	if !kv.IsGlancing(ctx) {
		c.trips.Add(1)
	}
	return c.DB.Get(ctx, keys...)
}

func TestAStepTakesOneRoundTripBetweenReplicas(t *testing.T) {
	t.Parallel()
	const steps, perPage = 6, 2
	for name, size := range map[string]int{"chat": 10, "long messages": 2 * store.InlineSize, "large pages": store.SmallPage} {
		t.Run(name, func(t *testing.T) {
			db := &tripCounter{DB: must(onDisk(vfs.NewMem())())}
			r := oneOfSeveralOn(t, db)
			source, text := r.source(), strings.Repeat(".", size)
			_, remote := r.serveAPI()
			var step Step
			var trips []int64
			for i := range steps {
				for range perPage {
					check(r.send(source, text))
				}
				before := db.trips.Load()
				page := must(remote.Next(r.ctx, "desk", step))
				step.Ack, trips = Refs(page), append(trips, db.trips.Load()-before)
				if len(page) != perPage || page[0].Number != uint64(i*perPage+1) || string(page[1].Body) != text {
					t.Fatalf("step %d gave other messages than its own: %v", i, step.Ack)
				}
				must(remote.Next(r.ctx, "other", Step{Limit: 1}))
			}
			if slices.Min(trips) != 1 { // the inbox's upkeep can only add some
				t.Errorf("the steps took %v round trips", trips)
			}
		})
	}
}

func TestAReplicaHasRoomForAFullBatchOfRepliesToEachShardThatItLeads(t *testing.T) {
	const shards = 24
	c := must(Config{Dir: ".", Peers: []string{"a", "b", "c"}, Shards: shards}.complete())
	if !has(newTransit(c.budget()).posted, shards/3*maxBatchBytes) {
		t.Error("one shard's batch would wait for the commits of another's")
	}
}
