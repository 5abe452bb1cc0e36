//go:build unix

package postgres

import (
	"errors"
	"testing"

	"lanternpost/internal/testkit"
)

func TestAGoneStandbyWithoutASlotThatComesAndGoesConfirmsNothing(t *testing.T) {
	t.Parallel()
	p, spare := startPairAndSpare(t)
	p.loseARow(t).Close()
	p.standby.SQL("alter system reset primary_slot_name")
	p.standby.Stop()
	p.primary.Resume()
	spare.Resume()
	var sparesSender string
	testkit.Eventually(t, "the spare to follow", func() bool {
		sparesSender = p.primary.SQL("select pid from pg_stat_replication where state = 'streaming'")
		return sparesSender != ""
	})
	p.returnTooLate(t, spare, "flush_lsn from pg_stat_replication where pid <> "+sparesSender)
}

// Nothing tells this standby from one that an old disk has overtaken.
func TestAStandbyThatHasBeenPausedSinceThePrimaryStartedConfirmsNothing(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	testkit.Eventually(t, "the standby to follow", func() bool { return p.primary.SQL("select state from pg_stat_replication") == "streaming" })
	p.standby.SQL("select pg_wal_replay_pause()")
	testkit.Eventually(t, "the pause", func() bool { return p.standby.SQL("select pg_get_wal_replay_pause_state()") == "paused" })
	p.primary.SQL("create table unreplayed ()")
	if err := firstCommit(t, p.both); !errors.Is(err, errAwaited) {
		t.Errorf("a commit gave %v", err)
	}
	db := openURL(t, p.both)
	p.standby.SQL("select pg_wal_replay_resume()")
	awaitCommit(t, db)
}
