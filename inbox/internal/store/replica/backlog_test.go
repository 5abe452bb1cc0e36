package replica

import (
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

func TestALeaderWhoseCallsWaitLongHandsOver(t *testing.T) {
	t.Parallel()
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

func TestOnlyLateCallsInARowAreABacklog(t *testing.T) {
	var b backlog
	now := time.Now()
	for i, step := range []struct {
		after, waited time.Duration
		want          bool
	}{
		{0, time.Minute, false}, {2 * backlogMemory, time.Minute, false}, {backlogAfter / 2, longWait, false}, {backlogAfter / 2, longWait, true},
		{0, longWait / 2, false}, {backlogAfter, longWait, false}, {backlogAfter, longWait, true},
	} {
		now = now.Add(step.after)
		if b.note(step.waited, now); b.exists(now) != step.want {
			t.Fatalf("step %d: want %v", i, step.want)
		}
	}
	if b.exists(now.Add(2 * backlogMemory)) {
		t.Error("it outlasts a calm")
	}
}
