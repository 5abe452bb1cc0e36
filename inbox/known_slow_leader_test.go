//go:build knownbugs

package inbox

import (
	"testing"
	"time"
)

func TestKnownBugSlowMachineKeepsLeading(t *testing.T) {
	const lag, patience = 100 * time.Millisecond, 10 * time.Second
	peers := startPeers(t)
	slow, healthy := peers[0], peers[1]
	var batch []Outgoing
	for shard := range peerShards {
		source := healthy.sourceIn(shard)
		check(healthy.send(source, "ask"))
		check(source.Close())
		batch = append(batch, Outgoing{Stream: source.State().ID(), Body: []byte("answer")})
	}
	timeOf := func(replies []Outgoing) time.Duration {
		start := time.Now()
		for _, sent := range must(healthy.ReplyAll(healthy.ctx, replies)) {
			check(sent.Err)
		}
		return time.Since(start).Round(time.Millisecond)
	}

	slow.lag.Store(int64(lag))
	defer slow.lag.Store(0)
	for start := time.Now(); healthy.replicas.Group(0).Status().Leader == 0; {
		if took := timeOf(batch); time.Since(start) > patience {
			t.Fatalf("after %v the slow machine still leads, and a batch takes %v, or %v without its shard", patience, took, timeOf(batch[1:]))
		}
	}
}
