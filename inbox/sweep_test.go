package inbox

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// slowEraser counts its erasings.
type slowEraser struct {
	kv.DB
	takes  time.Duration
	erased atomic.Int32
}

func (d *slowEraser) Reclaim(context.Context) error {
	time.Sleep(d.takes)
	d.erased.Add(1)
	return nil
}

func TestASlowShardPutsOffNoOthersErasing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, quick := &slowEraser{DB: must(onDisk(vfs.NewMem())()), takes: 30 * time.Second}, &slowEraser{DB: must(onDisk(vfs.NewMem())())}
		in := must(start(t.Context(), must(Config{Dir: t.TempDir()}.complete()), keys.FromSeed([32]byte{1}), engine{dbs: []kv.DB{slow, quick}}, store.SystemClocks()))
		defer in.Close()
		time.Sleep(time.Second)
		for round := range byte(3) {
			for shard := range byte(2) {
				id := StreamID{0: round + 1, 14: shard}
				must(in.store.Append(t.Context(), store.Batch{Stream: id, Messages: []store.Incoming{{Position: message.Position{Number: 1}}}}))
				check(in.Delete(t.Context(), must(in.ReadStream(t.Context(), id, Ref{}, 1))[0].Ref))
			}
			before := quick.erased.Load()
			if time.Sleep(10 * time.Second); quick.erased.Load() == before {
				t.Errorf("in round %d the quick shard did not erase", round)
			}
		}
	})
}
