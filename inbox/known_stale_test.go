//go:build knownbugs

package inbox

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestKnownBugEveryCopyIsGoneFromRemovedMachines(t *testing.T) {
	f := newFleet(t, "", "", "")
	f.hush()
	old := slices.Clone(f.members)
	f.stop(old...)
	var snapshots []func()
	for _, m := range old {
		snapshots = append(snapshots, snapshotOf(t, m.dir))
	}
	f.runAll(old)
	for range old {
		f.run(f.add(""))
	}
	f.Inbox = f.members[3].Inbox
	f.remove(old...)
	for _, m := range old {
		f.wantRemoved(m)
	}

	var second *Inbox
	for i, m := range old {
		(&movingInbox{rig: &rig{Inbox: m.Inbox, config: m.settings()}}).changeMachine()
		for shard := range fleetShards {
			check(os.MkdirAll(filepath.Join(m.settings().shardDir(shard), "replica", "state"), 0o700))
		}
		snapshots[i]()
		c := m.settings()
		c.Address, c.Peer = "127.0.0.2:1", "" // where no machine listens
		second = must(Open(f.ctx, c))
		defer second.Close()
	}
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(100 * time.Millisecond) {
		if _, err := second.AddToken(f.ctx, "alice", false); err == nil {
			t.Fatal("three removed machines confirm a write")
		}
	}
}
