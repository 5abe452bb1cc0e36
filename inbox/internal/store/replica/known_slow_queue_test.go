//go:build knownbugs

package replica

import (
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

func TestKnownBugSlowShardKeepsLead(t *testing.T) {
	const calls, each = 40, 250 * time.Millisecond
	c := startCluster(t)
	c.settle()
	slow := c.leader()
	var queue sync.WaitGroup
	for range calls {
		queue.Go(func() {
			_ = slow.group().DB().Update(t.Context(), func(kv.Tx) (kv.Changes, error) {
				time.Sleep(each)
				return kv.Changes{Writes: []kv.Pair{{Key: []byte("k"), Value: []byte("v")}}}, nil
			})
		})
	}
	if queue.Wait(); c.leader() == slow {
		t.Errorf("it still leads, though its calls have waited for up to %v", calls*each)
	}
}
