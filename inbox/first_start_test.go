package inbox

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
)

func TestReplicasDoNotBeginAnewOnDisksThatAreEmpty(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 2})
	m.sendRound()
	for _, p := range m.machines {
		m.eventually("each folder to be marked", func() bool { return exists(p.config.Dir, usedFile) })
	}
	inEach := func(change func(store string) error) {
		m.stopAll()
		for _, p := range m.machines {
			check(change(filepath.Join(p.config.Dir, storeDir)))
		}
	}
	inEach(func(store string) error { return errors.Join(os.Rename(store, store+".away"), os.Mkdir(store, 0o700)) })
	m.startAll()
	m.awaitProblem("all three replicas are empty")
	inEach(func(store string) error { return errors.Join(os.RemoveAll(store), os.Rename(store+".away", store)) })
	m.runAll()
	m.answerRound()
}

// deleteEverywhere restarts the machines, since a replica that has started is current only once it has all that its peers had.
func (m *movingInbox) deleteEverywhere(stream StreamID) {
	check(m.DeleteStream(m.ctx, stream))
	m.stopAll()
	m.runAll()
	for _, p := range m.machines {
		m.eventually("every replica to apply the deletion", func() bool {
			status := p.replicas.Group(0).Status()
			return status.Problems == nil && status.Replicas[0].Lag+status.Replicas[1].Lag+status.Replicas[2].Lag == 0
		})
	}
}

func (m *movingInbox) removeStores() {
	m.stopAll()
	for _, p := range m.machines {
		check(os.RemoveAll(filepath.Join(p.config.Dir, storeDir)))
	}
}

func TestReplicasWhoseFoldersAreGoneBeginAnewOnlyIfTheyHeldNothing(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 1})
	check(m.send(m.source(), "a trial"))
	m.deleteEverywhere(m.all()[0].Stream)
	m.removeStores()
	m.runAll()
	m.sendRound()
	for range 2 { // replicas that wait are empty, but have not held nothing
		m.removeStores()
		m.startAll()
		m.awaitProblem("all three replicas are empty")
	}
	m.removeStores()
	for _, p := range m.machines {
		check(os.RemoveAll(filepath.Join(p.config.Dir, usedFile)))
	}
	if m.runAll(); len(m.all()) > 0 {
		t.Error("the new store is not empty")
	}
}

func TestACopiedFolderKeepsNoShardOfANewInboxFromBeginning(t *testing.T) {
	t.Parallel()
	c := must(Config{Dir: t.TempDir(), Peers: peerAddresses(5), Shards: 2}.complete())
	for start, want := range []core.Past{core.NoStore, core.HadStore} {
		check(c.settleAs(0))
		c.onBegun(0)(0)
		for place, want := range map[int]core.Past{0: core.HadStore, 3: want} {
			copied := c
			copied.Dir = t.TempDir()
			check(os.WriteFile(filepath.Join(copied.Dir, usedFile), must(os.ReadFile(filepath.Join(c.Dir, usedFile))), 0o600))
			if check(copied.settleAs(place)); copied.pasts()[place/3] != want {
				t.Errorf("after start %d, peer %d has %v", start+1, place+1, copied.pasts())
			}
		}
	}
}

func TestAFirstStartThatAnEarlierReleaseLeftUnfinishedGoesOn(t *testing.T) {
	t.Parallel()
	for term, want := range []core.Past{core.NoStore, core.HadStore} {
		c := must(Config{Dir: t.TempDir(), Peers: peerAddresses(3), Shards: 1}.complete())
		dir := filepath.Join(c.shardDir(0), embedded.ReplicaFolder)
		log, head := raftlog.New(vfs.Default, dir), raftlog.Head{Term: uint64(term), Token: raftlog.Token{Process: 1}}
		check(errors.Join(os.MkdirAll(dir, 0o700), log.Replace(raftlog.Record{Head: head}), log.Close(), c.keepPeer(0), c.settleAs(0)))
		if got := c.pasts()[0]; got != want {
			t.Errorf("in term %d, its past is %v", term, got)
		}
	}
}
