package inbox

import (
	"slices"
	"testing"
	"time"
)

func TestEveryShardKeepsToTheLargestLimitsOfAnyMachine(t *testing.T) {
	t.Parallel()
	peers := startPeers(t)
	restart := func(p *peerRig, retention time.Duration, capacity Size) {
		check(p.Close())
		p.config.Retention, p.config.TimeStep, p.config.Capacity = Duration(retention), Duration(time.Second), capacity
		p.run()
	}
	limitsOn := func(p *peerRig) Limits { return must(p.Replicas(p.ctx)).Limits }
	restart(peers[0], 0, 0)
	for _, p := range peers[1:] {
		restart(p, time.Millisecond, 1)
	}
	awaitSpread(peers)
	for shard := range peerShards {
		source := peers[shard].sourceIn(shard)
		check(peers[shard].send(source, "tip"))
		check(source.Close())
	}
	kept := func() (tips int) {
		for shard, p := range peers {
			_, _ = p.store.SweepShard(p.ctx, shard) // whichever leads also sweeps by itself
			tips += len(must(p.Next(p.ctx, "reader", Step{Shard: shard + 1})))
		}
		return tips
	}
	time.Sleep(1100 * time.Millisecond) // to the end of the step
	if got := limitsOn(peers[1]); kept() != peerShards || got.RetentionSeconds != 0 || !slices.Equal(got.Smaller["retention"], peers[1].config.Peers[1:]) {
		t.Errorf("%d tips are kept under %+v", kept(), got)
	}

	check(peers[0].Close())
	restart(peers[1], time.Millisecond, 1)
	if got := limitsOn(peers[1]); got.RetentionSeconds != 0 || got.Capacity != 0 {
		t.Errorf("while the machine with the largest is away, the limits are %+v", got)
	}

	restart(peers[0], time.Millisecond, 1<<30)
	for _, p := range peers {
		p.eventually("the limits that all have", func() bool { return limitsOn(p).RetentionSeconds > 0 && limitsOn(p).Capacity == 1<<30 })
	}
	awaitSpread(peers)
	peers[0].eventually("the retention", func() bool { return kept() == 0 })
}
