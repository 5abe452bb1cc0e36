package inbox

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// restartWith leaves the fleet's Inbox at that machine.
func (f *fleet) restartWith(m *member, retention string) {
	f.stop(m)
	check(m.settings().replaceSettings(fmt.Appendf(nil, "retention = %q\ntime_step = \"1s\"\n", retention), "retention", "time_step"))
	f.run(m)
	f.Inbox = m.Inbox
}

// fleetWithRetentions has messages that only its first machine's retention keeps.
func fleetWithRetentions(t *testing.T, machines int) *fleet {
	f := newFleet(t, make([]string, machines)...)
	f.restartWith(f.members[0], "90d")
	for _, m := range f.members[1:] {
		f.settle()
		f.restartWith(m, "1s")
	}
	f.settle()
	f.awaitReceipts() // under the short step
	f.hush()
	return f
}

func (f *fleet) sweepAndWantAllSaved(on ...*member) {
	time.Sleep(2500 * time.Millisecond) // past the short retention and its step
	for _, m := range on {
		for shard := range fleetShards {
			_, _ = m.store.SweepShard(f.ctx, shard) // whichever leads also sweeps by itself
		}
	}
	f.wantAllSaved()
}

func TestANewMachineKeepsToTheRetentionOfOneThatIsDown(t *testing.T) {
	t.Parallel()
	f := fleetWithRetentions(t, 3)
	f.stop(f.members[0])
	added := f.add("")
	f.run(added)
	f.await("it to lead", func(all Replication) bool { return len(all.Problems) == 0 && all.Machines[3].Leads > 0 })
	if got := must(added.Replicas(f.ctx)).Limits.RetentionSeconds; got != 90*86400 {
		t.Errorf("its retention is %v s", got)
	}
	f.sweepAndWantAllSaved(added)
}

func TestNothingIsDeletedByAgeWhileAMachinesRetentionIsUnknown(t *testing.T) {
	t.Parallel()
	f := fleetWithRetentions(t, 4)
	longest, others := f.members[0], f.members[1:]
	f.stop(longest)
	f.wantFolders(fleetShards, others...)
	f.settle()
	f.stop(others...)
	for _, m := range others {
		check(os.Remove(filepath.Join(m.dir, storeDir, "limits.json")))
		f.run(m)
	}
	f.Inbox = others[0].Inbox
	f.settle()
	f.sweepAndWantAllSaved(others...)
	if notices := must(f.Replicas(f.ctx)).Notices; !strings.Contains(fmt.Sprint(notices), longest.peer+" has a retention that no running machine knows") {
		t.Fatalf("the notices are %q", notices)
	}
	before := must(f.Streams(f.ctx, StreamID{}, 1))[0].Messages
	f.remove(longest)
	f.eventually("the short retention", func() bool {
		first, err := f.Streams(f.ctx, StreamID{}, 1)
		return err == nil && first[0].Messages < before
	})
}
