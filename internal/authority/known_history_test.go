//go:build knownbugs

package authority

import (
	"os"
	"testing"
	"time"
)

func TestKnownBugSecondHistory(t *testing.T) {
	n := startNetwork(t, 4)
	stopAll(n.members...)
	n.audit()
	for _, m := range n.members {
		check(t, os.RemoveAll(m.stateDir()))
	}
	n.followed.Store(nil) // no relay shows a consensus
	n.start(n.members...)
	n.publishFounders()
	for limit := time.Now().Add(20 * time.Second); n.members[0].epoch() < 2 && time.Now().Before(limit); {
		time.Sleep(testEpoch / 10)
	}
	n.audit()
}
