//go:build unix && knownbugs

package postgres

import "testing"

// The one standby that has the row is down, and the process that had it confirmed has ended.
func TestKnownBugAnOldDiskIsUsedIfNothingThatRunsKnowsBetter(t *testing.T) {
	t.Parallel()
	p, spare := startPairAndSpare(t)
	p.loseARow(t)
	p.standby.Stop()
	p.primary.Resume()
	spare.Resume()
	if firstCommit(t, p.both) == nil {
		t.Error("a primary that lacks a confirmed row was used")
	}
}
