package inbox

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
)

// sweptDB tells when a sweep walks through its streams.
type sweptDB struct {
	kv.DB
	swept func()
}

func (db sweptDB) Scan(ctx context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	if string(from) == "c" {
		db.swept()
	}
	return db.DB.Scan(ctx, from, to, limit)
}

func TestShardsAreSweptInTurnAndEachOnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards = 4
		var mu sync.Mutex
		var dbs []kv.DB
		began, sweeps := time.Now(), make([][]time.Duration, shards)
		for i := range shards {
			dbs = append(dbs, sweptDB{must(onDisk(vfs.NewMem())()), func() {
				mu.Lock()
				defer mu.Unlock()
				sweeps[i] = append(sweeps[i], time.Since(began))
			}})
		}
		clocks := store.Clocks{Now: time.Now, Uptime: func() time.Duration { return time.Since(began) }}
		in := must(start(t.Context(), must(Config{Dir: "."}.complete()), keys.FromSeed([32]byte{1}), engine{dbs: dbs}, clocks))
		time.Sleep(3*sweepInterval + time.Second)
		check(in.Close())
		var last []time.Duration
		for i, times := range sweeps {
			last = append(last, times[len(times)-1])
			for n := 1; n < len(times); n++ {
				if times[n]-times[n-1] > sweepInterval {
					t.Errorf("shard %d was swept at %v", i, times)
				}
			}
		}
		slices.Sort(last)
		for i := 1; i < shards; i++ {
			if last[i]-last[i-1] < sweepInterval/shards*9/10 {
				t.Fatalf("the shards were last swept at %v", last)
			}
		}
	})
}
