//go:build knownbugs

package inbox

import (
	"os"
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
	list := carryFile(filepath.Join(m.machines[2].config.Dir, storeDir), 0)
	check(os.Rename(list, list+".later")) // the one machine that has a list is slow to do it
	m.runAll()
	m.wantHeld(id)
}
