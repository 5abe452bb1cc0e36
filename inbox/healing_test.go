package inbox

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/inbox/internal/store/replica/core"
)

// shortShards returns the shards, from 1, that lack a current copy.
func shortShards(all Replication) (shards []int) {
	for i, shard := range all.Shards {
		if slices.ContainsFunc(shard.Replicas, func(r ReplicaStatus) bool { return r.State != "current" }) {
			shards = append(shards, i+1)
		}
	}
	return shards
}

// spoilLogs damages the logs of all but one of a stopped machine's replicas.
func (m *member) spoilLogs() {
	for _, log := range must(filepath.Glob(filepath.Join(m.dir, storeDir, "shard-*", "replica", "log")))[1:] {
		check(os.Truncate(log, 100))
	}
}

func quietFleet(t *testing.T, machines int) *fleet {
	f := newFleet(t, make([]string, machines)...)
	f.awaitReceipts()
	f.hush()
	f.settle()
	return f
}

func (f *fleet) awaitThreeCopies() {
	f.t.Helper()
	f.await("three copies of each shard", func(all Replication) bool { return shortShards(all) == nil })
}

func TestAHaltedCopyIsMadeAnewElsewhere(t *testing.T) {
	t.Parallel()
	f := quietFleet(t, 4)
	failing := f.members[3]
	f.stop(failing)
	failing.spoilLogs()
	f.run(failing)
	f.await("the damage to show", func(all Replication) bool { return shortShards(all) != nil })
	f.awaitThreeCopies()
	f.wantAllSaved()
}

func TestNoCopyGoesToAMachineThatCannotBeginIt(t *testing.T) {
	t.Parallel()
	f := quietFleet(t, 4)
	failing := f.members[3]
	f.stop(failing)
	f.wantFolders(fleetShards, f.members[:3]...)
	f.awaitThreeCopies()
	failing.spoilLogs()
	f.run(failing)
	f.await("it to get what it can begin", func(all Replication) bool {
		return all.Machines[3].Copies >= 2 && shortShards(all) == nil && len(all.Moves) == 0
	})
	if all := must(f.Replicas(f.ctx)); all.Machines[3].Copies != 2 || strings.Contains(fmt.Sprint(all.Notices), "no progress") {
		t.Errorf("it has been given a shard whose folder is in use: %+v", all)
	}
}

func TestNoCopyGoesToAMachineWhoseDiskTakesNoFile(t *testing.T) {
	t.Parallel()
	f := quietFleet(t, 3)
	added := f.add("")
	obstacle := filepath.Join(added.dir, storeDir, "probe.new")
	check(os.MkdirAll(filepath.Join(obstacle, "in the way"), 0o700))
	f.run(added)
	f.await("a notice", func(all Replication) bool {
		return strings.Contains(fmt.Sprint(all.Notices), "its disk fails") || all.Machines[3].Copies > 0
	})
	if got := must(f.Replicas(f.ctx)).Machines[3].Copies; got > 0 {
		t.Fatalf("it has been given %d copies", got)
	}
	check(os.RemoveAll(obstacle))
	f.wantFolders(3, added)
}

func TestOtherShardsHealWhileTheFirstIsStopped(t *testing.T) {
	t.Parallel()
	f := quietFleet(t, 6)
	first := f.replicas.Map().Seats[0]
	f.Inbox = f.members[first[2]].Inbox
	var stopped []int
	for shard, seats := range f.replicas.Map().Seats {
		if slices.Contains(seats[:], first[0]) && slices.Contains(seats[:], first[1]) {
			stopped = append(stopped, shard+1)
		}
	}
	f.eventually("the spare map", func() bool {
		return !slices.ContainsFunc(f.members, func(m *member) bool { return m.spareMap.Load() == nil })
	})
	if !f.replicas.Chart().IsFirst() {
		t.Error("the spare map is in force before it is needed")
	}
	f.stop(f.members[first[0]], f.members[first[1]])
	f.await("the deaths to show", func(all Replication) bool { return len(shortShards(all)) > len(stopped) })
	f.await("the others to heal", func(all Replication) bool { return slices.Equal(shortShards(all), stopped) })
	f.run(f.members[first[0]])
	f.run(f.members[first[1]])
	f.settle()
	f.wantAllSaved()
}

// The last of four machines has died. The others have disks of 100 GB, and a copy of each shard takes a tenth of one.
func TestHealingBeginsOnlyTheCopiesThatFit(t *testing.T) {
	t.Parallel()
	const disk, size, dead = 100 << 30, 10 << 30, 3
	m := must(Config{Dir: ".", Peers: strings.Fields("a b c d"), Shards: 8}.complete()).firstMap()
	in := &Inbox{healAfter: defaultHealAfter}
	for used, want := range map[uint64]int{76: 0, 69: 3, 59: 6} {
		outlook := replica.Outlook{Machines: make([]replica.Report, len(m.Machines))}
		for number := range dead {
			outlook.Machines[number] = replica.Report{Answered: true, Silence: []time.Duration{dead: time.Hour}, Total: disk, Used: used << 30, Copies: map[int]int64{}}
		}
		for shard, seats := range m.Seats {
			status := replica.Status{Settled: true}
			for seat, machine := range seats {
				if status.Replicas[seat].Machine = machine; machine != dead {
					status.Leader, status.Replicas[seat].Phase, outlook.Machines[machine].Copies[shard] = machine, core.Current, size
				}
			}
			outlook.Shards = append(outlook.Shards, status)
		}
		_, moves := plan.Next(m, in.viewOf(t.Context(), outlook))
		if len(moves) != want {
			t.Errorf("at %d%% the moves are %+v", used, moves)
		}
		for _, move := range moves { // they have begun, and have taken no space yet
			outlook.Shards[move.Shard].Replicas[move.Seat] = replica.Replica{Machine: move.To, Phase: core.Copying}
			outlook.Machines[move.To].Copies[move.Shard] = 0
		}
		if _, more := plan.Next(m, in.viewOf(t.Context(), outlook)); more != nil {
			t.Errorf("at %d%% the further moves are %+v", used, more)
		}
	}
}

func TestAFormerReplicaWhoseStateDoesNotOpenIsErased(t *testing.T) {
	t.Parallel()
	f := quietFleet(t, 4)
	failing := f.members[3]
	f.stop(failing)
	f.wantFolders(fleetShards, f.members[:3]...)
	f.settle()
	for _, state := range must(filepath.Glob(filepath.Join(failing.dir, storeDir, "shard-*", "replica", "state")))[1:] {
		for _, manifest := range must(filepath.Glob(filepath.Join(state, "MANIFEST*"))) {
			check(os.Remove(manifest))
		}
	}
	f.run(failing)
	f.await("it to have its share", func(all Replication) bool { return all.Settled && all.Machines[3].Copies == 3 })
	f.wantAllSaved()
}

func TestTheSpareMapUndoesNoEditOfThePeers(t *testing.T) {
	t.Parallel()
	f := quietFleet(t, 4)
	awaitSpare := func(address string) {
		f.eventually("the spare map", func() bool {
			return !slices.ContainsFunc(f.members, func(m *member) bool {
				spare := m.spareMap.Load()
				return spare == nil || spare.Machines[3].Address != address
			})
		})
	}
	former, moved := f.members[3].peer, peerAddresses(1)[0]
	awaitSpare(former)
	f.stop(f.members...)
	f.members[3].peer = moved
	for _, m := range f.members {
		path := filepath.Join(m.dir, ConfigFile)
		check(os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), []byte(former), []byte(moved)), 0o600))
	}
	f.runAll(f.members)
	f.Inbox = f.members[0].Inbox
	awaitSpare(moved)
	must(f.readMap(f.ctx))
	if chart := f.replicas.Chart(); !chart.IsFirst() || chart.Machines[3].Address != moved {
		t.Errorf("the map has become %+v", chart.Map)
	}
}
