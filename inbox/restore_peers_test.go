package inbox

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"testing"

	"lanternpost/inbox/internal/store/replica/core"
)

func (m *movingInbox) restoreOn(backup []byte, machines ...*peerRig) {
	var restoring sync.WaitGroup
	for _, p := range machines {
		restoring.Go(func() { check(m.restore(p.config, bytes.NewReader(backup))) })
	}
	restoring.Wait()
}

// newRestoredPeers have gone on from the backup that it returns, and are stopped.
func newRestoredPeers(t *testing.T, count int) (*movingInbox, []byte) {
	m := newMovingInbox(t, InitOptions{Shards: 2})
	backup, peers := m.backUpAndStop(), peerAddresses(count)
	check(m.config.replaceSettings(fmt.Appendf(nil, "peers = %s", quote(peers)), "peers"))
	m.addMachines()
	for i, p := range m.machines {
		p.config = settingsIn(p.config.Dir)
		p.config.Peer = peers[i]
	}
	m.restoreOn(backup, m.machines...)
	m.runAll()
	m.sendRound()
	m.stopAll()
	return m, backup
}

func TestASecondRestoreOfOneBackupServesOnlyOnceItHasReachedEveryShard(t *testing.T) {
	t.Parallel()
	m, backup := newRestoredPeers(t, 5)
	m.restoreOn(backup, m.machines[:2]...)
	m.startAll()
	m.awaitProblem("some shards and not others")
	if status := m.replicas.Group(0).Status(); status.Unused == 0 {
		t.Errorf("the shard that it reached has begun: %+v", status)
	}
	m.stopAll()
	m.restoreOn(backup, m.machines[2:]...)
	if m.runAll(); len(m.all()) > 0 {
		t.Error("a shard has not gone back")
	}
}

func TestOneMachineThatIsRestoredAgainAndPartlyRefilledStopsNothing(t *testing.T) {
	t.Parallel()
	m, backup := newRestoredPeers(t, 3)
	again := m.machines[2]
	m.restoreOn(backup, again)
	check(os.RemoveAll(again.config.shardDir(1)))
	m.startAll()
	m.awaitProblem("holds another store")
	m.eventually("the refill", func() bool { return again.replicas.Group(1).Status().Replicas[1].Phase == core.Current })
	m.answerRound()
}

func TestALoneInboxsBackupRestoresOntoPeers(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Shards: 2})
	m.sendRound()
	backup := m.backUpAndStop()
	check(m.config.replaceSettings(fmt.Appendf(nil, "peers = %s", quote(peerAddresses(3))), "peers"))
	m.config = settingsIn(m.config.Dir)
	m.addMachines()
	m.restoreOn(backup, m.machines...)
	m.runAll()
	m.answerRound()
}
