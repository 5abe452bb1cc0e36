package inbox

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/base/keys"
)

func TestMachinesWithANewPeersKeyRestartOneAtATime(t *testing.T) {
	t.Parallel()
	m, key := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 1}), keys.Generate()
	for _, p := range m.machines {
		path := filepath.Join(p.config.Dir, peersKeyFile)
		check(errors.Join(os.Remove(path), key.Save(path)))
	}
	for _, p := range m.machines {
		check(p.Close())
		p.run()
		m.eventually("all to be current", func() bool { return len(must(p.Replicas(m.ctx)).Problems) == 0 })
	}
}
