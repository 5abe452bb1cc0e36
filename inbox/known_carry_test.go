//go:build knownbugs

package inbox

import (
	"path/filepath"
	"testing"
)

func TestKnownBugPeersServeAheadOfTheCarry(t *testing.T) {
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 1})
	id := m.asker().ID()
	backup := m.backUpNow()
	check(m.DeleteStream(m.ctx, id))
	m.stopAll()
	for i, p := range m.machines {
		if i < 2 {
			check(moveStore(filepath.Join(p.config.Dir, storeDir), t.TempDir()))
		}
		check(restoreIn(t, p.config.Dir, m.config.Peers[i], backup))
	}
	m.machines[1].run()
	m.machines[0].run()
	m.eventually("a leader", func() bool { _, err := m.Status(m.ctx); return err == nil })
	m.wantHeld(id)
}
