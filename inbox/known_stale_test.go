//go:build knownbugs

package inbox

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestKnownBugEveryCopyIsGoneBeforeItsFirstTable(t *testing.T) {
	m := newMovingInbox(t, InitOptions{})
	m.sendRound()
	m.stopAll()
	asEarlierRelease(t, m, false)
	m.exchange("original", "")
	check(os.CopyFS(filepath.Join(m.config.Dir, storeDir), os.DirFS(filepath.Join(m.config.Dir, "original")))) // as cp -r does
	m.runAll()
	if m.sendRound(); must(m.Status(m.ctx)).Held == nil {
		t.Error("a copy of an earlier release's store serves")
	}
}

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

func TestKnownBugEveryCopyIsGoneFromTwoStaleMaps(t *testing.T) {
	f := newFleet(t, "", "", "")
	f.run(f.add(""))
	f.run(f.add(""))
	f.settle()
	stale, present := f.members[1:3], []*member{f.members[0], f.members[3], f.members[4]}
	for i, m := range stale {
		f.stop(m)
		f.remove(m)
		f.await("one machine fewer", func(all Replication) bool { return all.Settled && len(all.Machines) == 4-i })
	}
	f.hush()
	var backup bytes.Buffer
	(&movingInbox{rig: &rig{Inbox: f.Inbox, ctx: f.ctx, config: present[0].settings()}}).backUpTo(&backup)
	f.stop(present...)
	f.restoreBeside(present, backup.Bytes())
	f.runAll(present)
	refilled := present[1]
	f.stop(refilled)
	moveAside(refilled.dir)
	for _, m := range stale {
		f.run(m)
	}
	f.run(refilled)
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(100 * time.Millisecond) {
		if !must(refilled.settings().chart()).IsFirst() {
			t.Fatal("an empty machine has taken the replaced store's map")
		}
	}
}
