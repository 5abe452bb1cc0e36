//go:build knownbugs

package authority

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

// Every machine, with the relays', goes back with its memory to a snapshot from before the founding, within three days of init.
func TestKnownBugSecondFounding(t *testing.T) {
	n, notes := newNetwork(t, 4), map[string][]byte{}
	for _, m := range n.members {
		path := filepath.Join(m.seat.Dir, unusedKeyFile)
		notes[path] = testkit.Must(os.ReadFile(path))
	}
	n.start(n.members...)
	n.found()
	stopAll(n.members...)
	n.audit()
	for path, note := range notes {
		check(t, os.WriteFile(path, note, 0o600))
	}
	for _, m := range n.members {
		check(t, os.RemoveAll(m.stateDir()))
	}
	n.followed.Store(nil)
	n.start(n.members...)
	n.publishFounders()
	for limit := time.Now().Add(20 * time.Second); n.members[0].epoch() < 2 && time.Now().Before(limit); {
		time.Sleep(testEpoch / 10)
	}
	n.audit()
}
