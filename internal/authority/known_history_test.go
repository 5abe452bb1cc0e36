//go:build knownbugs

package authority

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Every folder goes back to a copy from before the founding, within three days of init.
func TestKnownBugSecondHistory(t *testing.T) {
	n, copies := newNetwork(t, 4), t.TempDir()
	for _, m := range n.members {
		check(t, os.CopyFS(filepath.Join(copies, m.seat.Address), os.DirFS(m.seat.Dir)))
	}
	n.start(n.members...)
	n.found()
	stopAll(n.members...)
	n.audit()
	for _, m := range n.members {
		m.seat.Dir = filepath.Join(copies, m.seat.Address)
		check(t, os.Chmod(filepath.Join(m.seat.Dir, keyFile), 0o600))
	}
	n.followed.Store(nil) // no relay shows a consensus
	n.start(n.members...)
	n.publishFounders()
	for limit := time.Now().Add(20 * time.Second); n.members[0].epoch() < 2 && time.Now().Before(limit); {
		time.Sleep(testEpoch / 10)
	}
	n.audit()
}
