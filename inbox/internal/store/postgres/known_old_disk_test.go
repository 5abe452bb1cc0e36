//go:build unix && knownbugs

package postgres

import (
	"testing"

	"lanternpost/internal/lab/testkit"
)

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

// The standby has overwritten its log with the old disk's, and replays that when it starts again.
func TestKnownBugAnOldDiskIsUsedOnceItsStandbysHaveRestarted(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.loseARow(t).Close()
	p.primary.Resume()
	p.outgrow("0")
	testkit.Eventually(t, "the standby to receive", func() bool {
		return p.standby.SQL("select pg_last_wal_receive_lsn() > pg_last_wal_replay_lsn()") == "t"
	})
	p.standby.Stop()
	p.standby.Resume()
	if firstCommit(t, p.both) == nil {
		t.Error("a primary that lacks a confirmed row was used")
	}
}
