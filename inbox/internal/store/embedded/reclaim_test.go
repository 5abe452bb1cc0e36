package embedded

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/lab/testkit"
)

// A stop interrupts the sweep's reclaiming just as one compaction ends and the next is to start. That takes many tries to meet.
func TestARewriteThatIsInterruptedAsItStartsDoesNotPanic(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	const keys = 4
	options := &pebble.Options{FS: vfs.NewMem(), DisableAutomaticCompactions: true, L0StopWritesThreshold: 1 << 20, Logger: pebbleLogger{slog.New(slog.DiscardHandler)}}
	options.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) { // a file for each key
		return pebble.SpanPolicy{}, []byte{start[0] + 1}, nil
	}
	db := testkit.Must(pebble.Open("", options))
	writing, written := context.WithCancel(t.Context())
	var rewrites sync.WaitGroup
	for key := range byte(keys) {
		rewrites.Go(func() {
			for writing.Err() == nil {
				_ = rewrite(stopped, db, []byte{key}, []byte{key, 0}) // which may well be cancelled
				runtime.Gosched()
			}
		})
	}
	for began := time.Now(); time.Since(began) < 2*time.Second; {
		for key := range byte(keys) {
			testkit.Must(0, db.Set([]byte{key}, nil, nil))
		}
		testkit.Must(0, db.Flush())
	}
	written()
	rewrites.Wait()
	testkit.Must(0, db.Close())
}
