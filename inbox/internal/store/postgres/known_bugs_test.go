//go:build knownbugs && unix

package postgres

import (
	"testing"

	"lanternpost/internal/testkit"
)

// Both servers go back, and the only process that knew better has stopped, and left no folder.
func TestKnownBugOldPrimaryIsServed(t *testing.T) {
	p := startPair(t)
	p.standby.Stop()
	putBack := p.standby.Snapshot()
	p.standby.Resume()
	p.loseARow(t).Close()
	p.standby.Stop()
	putBack()
	p.primary.Resume()
	p.standby.Resume()
	testkit.Eventually(t, "the standby to follow", func() bool { return p.primary.SQL("select state from pg_stat_replication") == "streaming" })
	if firstCommit(t, p.both) == nil {
		t.Error("a store that lacks a confirmed row is served")
	}
}
