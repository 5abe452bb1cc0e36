//go:build knownbugs

package inbox

import (
	"os"
	"path/filepath"
	"testing"
)

func TestKnownBugLostStoresBeginAnew(t *testing.T) {
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 1})
	m.sendRound()
	m.stopAll()
	for _, p := range m.machines {
		check(os.RemoveAll(filepath.Join(p.config.Dir, storeDir)))
	}
	m.runAll()
	if len(m.all()) == 0 {
		t.Error("the inbox serves without what it had confirmed")
	}
}
