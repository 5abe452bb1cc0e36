package inbox

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func wantRefusal(t *testing.T, c Config, words string) {
	t.Helper()
	in, err := Open(t.Context(), c)
	if err == nil {
		check(in.Close())
	}
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Fatalf("got %v, want a refusal with %q", err, words)
	}
}

func TestALoneInboxDoesNotServeWithoutAShard(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Shards: 2})
	m.carriesOnAcross(func() {
		m.stopAll()
		for shard := range 2 {
			dir, away := m.config.shardDir(shard), filepath.Join(t.TempDir(), "away")
			check(os.Rename(dir, away))
			wantRefusal(t, m.config, dir)
			check(os.Mkdir(dir, 0o700)) // as when its disk is not mounted
			wantRefusal(t, m.config, dir)
			check(errors.Join(os.Remove(dir), os.Rename(away, dir)))
		}
	})
	m.stopAll()
	dir := m.config.shardDir(1)
	check(errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700), BeginEmpty(m.ctx, m.config)))
	m.runAll()
}

func TestAFirstStartThatMadeOnlyOneShardCanBeFinished(t *testing.T) {
	t.Parallel()
	c := must(Config{Dir: t.TempDir(), Shards: 2, Memory: leastMemory}.complete())
	_, _, err := c.identity()
	check(errors.Join(err, must(c.openShard(0)).Close()))
	wantRefusal(t, c, "resume --empty")
	check(BeginEmpty(t.Context(), c))
	check(must(Open(t.Context(), c)).Close())
}

func (m *movingInbox) awaitProblem(words string) {
	m.t.Helper()
	m.eventually(words, func() bool {
		return slices.ContainsFunc(must(m.Replicas(m.ctx)).Problems, func(p Problem) bool { return strings.Contains(p.What, words) })
	})
}

func (m *movingInbox) startAll() {
	for _, p := range m.machines {
		p.config = settingsIn(p.config.Dir)
		p.run()
	}
}

func TestReplicasDoNotBeginALostShardAnew(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 2})
	m.stopAll()
	for _, p := range m.machines {
		check(os.RemoveAll(p.config.shardDir(1)))
	}
	for range 2 {
		m.startAll()
		m.awaitProblem("all three replicas are empty")
		m.stopAll()
	}
	m.startAll()
	check(m.BeginEmpty(m.ctx))
	m.sendRound()
	if err := m.BeginEmpty(m.ctx); err == nil {
		t.Error("shards that have a store begin again")
	}
}

func TestReplicasBeginAnewOnlyAtTheOperatorsWord(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 2})
	m.sendRound()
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
	for _, stream := range m.all() {
		check(m.DeleteStream(m.ctx, stream.Stream))
	}
	inEach(os.RemoveAll)
	m.startAll()
	m.awaitProblem("all three replicas are empty")
}

func TestReplicasAreHeldOnlyIfEveryOneIsACopy(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 2})
	m.sendRound()
	for _, moved := range [][]*peerRig{m.machines[1:], m.machines} {
		m.stopAll()
		for _, p := range moved {
			store, old := filepath.Join(p.config.Dir, storeDir), filepath.Join(t.TempDir(), "old")
			check(errors.Join(os.Rename(store, old), os.CopyFS(store, os.DirFS(old))))
		}
		m.runAsFound()
		if hold := must(m.Status(m.ctx)).Held; (hold != nil) != (len(moved) == 3) {
			t.Fatalf("with %d copies, the hold is %v", len(moved), hold)
		} else if hold != nil {
			check(m.Resume(m.ctx, Latest, hold.AsOf))
		}
		m.sendRound()
	}
}

func TestTwoSurvivorsGoOnAtTheOperatorsWord(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 2})
	m.sendRound()
	dead := m.config.Peers[2]
	if err := m.GoOnWithout(m.ctx, dead); err == nil {
		t.Error("they do without a machine that runs")
	}
	m.stopAll()
	for _, p := range m.machines[:2] {
		p.run()
	}
	m.awaitProblem("until it hears from " + dead)
	check(m.GoOnWithout(m.ctx, dead))
	m.answerRound()
}

func TestReplicasDoNotBeginTheirOnlyShardAnew(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 1})
	for _, p := range m.machines {
		m.eventually("each to know a leader", func() bool { return p.replicas.Group(0).Status().Leader >= 0 })
	}
	m.stopAll()
	for _, p := range m.machines {
		check(os.RemoveAll(filepath.Join(p.config.shardDir(0), "replica")))
	}
	m.startAll()
	m.awaitProblem("all three replicas are empty")
}

// handFolderOver unpacks the first machine's folder, without its store, over the others'.
func (m *movingInbox) handFolderOver() {
	m.addMachines()
	for _, entry := range must(os.ReadDir(m.config.Dir)) {
		for _, p := range m.machines[1:] {
			if !entry.IsDir() {
				check(os.WriteFile(filepath.Join(p.config.Dir, entry.Name()), must(os.ReadFile(filepath.Join(m.config.Dir, entry.Name()))), 0o600))
			}
		}
	}
}

func TestGrowingOntoRetiredMachinesKeepsTheLoneStore(t *testing.T) {
	t.Parallel()
	peers := peerAddresses(3)
	m := newMovingInbox(t, InitOptions{Peers: peers, Shards: 2})
	machines := m.machines
	for round := range 2 {
		var backup bytes.Buffer
		m.backUpTo(&backup)
		m.stopAll()
		check(errors.Join(m.config.replaceSettings(nil, "peers"), os.RemoveAll(filepath.Join(m.config.Dir, storeDir))))
		check(m.restore(settingsIn(m.config.Dir), &backup))
		m.machines = machines[:1]
		m.runAll()
		m.carriesOnAcross(func() {
			m.stopAll()
			check(Grow(m.ctx, m.config.Dir, peers))
			m.machines = machines
			m.handFolderOver()
		})
		if aside := machines[2].config.StoresAside(); len(aside) != round+1 {
			t.Errorf("a retired machine has set aside %q", aside)
		}
	}
}

func TestPeersDoNotBeginAnEmptyStoreInPlaceOfTheGrownOne(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	m.stopAll()
	check(errors.Join(Grow(m.ctx, m.config.Dir, peerAddresses(3)), os.RemoveAll(filepath.Join(m.config.Dir, storeDir))))
	m.handFolderOver()
	m.startAll()
	m.awaitProblem("all three replicas are empty")
}

func TestGoingOnFromAnEmptyDiskAndOneThatMayBeBehindHoldsTheInbox(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 2})
	m.sendRound()
	m.stopAll()
	check(os.RemoveAll(filepath.Join(m.machines[1].config.Dir, storeDir)))
	for _, p := range m.machines[:2] {
		p.run()
	}
	dead := m.config.Peers[2]
	m.awaitProblem("until it hears from " + dead)
	check(m.GoOnWithout(m.ctx, dead))
	hold := must(m.Status(m.ctx)).Held
	if hold == nil || m.Resume(m.ctx, Latest, hold.AsOf) == nil {
		t.Fatalf("the hold is %v, or gave way to --latest", hold)
	}
	check(m.Resume(m.ctx, WentBackSendReplies, hold.AsOf))
	m.answerRound()
}
