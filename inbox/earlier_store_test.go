package inbox

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica/raftlog"
)

// stopAsEarlierRelease leaves the only shard with the origin that all first shards once had.
func (m *movingInbox) stopAsEarlierRelease() {
	for _, p := range m.machines {
		m.eventually("each to be filled", func() bool {
			status := p.replicas.Group(0).Status()
			return status.Problems == nil && !status.Empty && status.Replicas[p.replicas.Self()].Lag == 0
		})
	}
	m.stopAll()
	for _, p := range m.machines {
		dir := filepath.Join(p.config.shardDir(0), embedded.ReplicaFolder)
		saved, log := must(raftlog.Read(vfs.Default, dir)), raftlog.New(vfs.Default, dir)
		saved.Origin = 0
		check(errors.Join(log.Replace(saved), log.Close()))
	}
}

func TestTwoStoresThatAnEarlierReleaseBeganAreToldApartByTheirContents(t *testing.T) {
	t.Parallel()
	trial := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 1})
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 1})
	trial.sendRound()
	m.sendRound()
	trial.stopAsEarlierRelease()
	m.stopAsEarlierRelease()
	returning := m.machines[2].config.shardDir(0)
	check(errors.Join(os.RemoveAll(returning), os.Rename(trial.machines[2].config.shardDir(0), returning)))
	m.startAll()
	m.awaitProblem(m.config.Peers[2] + " holds another store")
	m.answerRound()
}
