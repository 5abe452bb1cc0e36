//go:build unix

package postgres

import (
	"errors"
	"fmt"
	"testing"

	"lanternpost/internal/testkit"
)

func (p pair) promote(t *testing.T) {
	testkit.Eventually(t, "the standby to have read its log", func() bool { return p.standby.SQL("select pg_last_wal_receive_lsn() is not null") == "t" })
	p.standby.Promote()
}

// moveDeadline stands in for the passing of time, or keeps a slow machine from reaching it.
func (p pair) moveDeadline(seconds int) {
	p.standby.SQL(fmt.Sprintf(`set synchronous_commit = local;
		update lanternpost_run set record = jsonb_set(record, '{Verdict,Until}', to_jsonb((record #>> '{Verdict,Until}')::bigint + %d))`, seconds))
}

func TestAWronglyPromotedStandbyWaitsForTheProcessThatKnowsBetter(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	a, b := p.hasServed(t, "a:1"), p.hasServed(t, "b:1")
	p.standby.Stop()
	putBack := p.standby.Snapshot()
	p.standby.Resume()
	writer := serving(t, p.both, a, "a:1")
	awaitCommit(t, writer)
	p.standby.Stop()
	p.primary.Destroy()
	putBack()
	p.standby.Resume()
	p.promote(t)

	unaware := serving(t, p.both, b, "b:1")
	awaitHindrance(t, unaware, "process at a:1")
	p.moveDeadline(3600)
	for _, db := range []*DB{writer, unaware} {
		testkit.Eventually(t, "a refusal", func() bool { return errors.Is(db.lineage.compare(t.Context(), terms{}), errOldDisk) })
	}
}

func TestAPromotionGivesUpOnAProcessThatIsDown(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.hasServed(t, "a:1")
	p.primary.Destroy()
	p.promote(t)
	running := serving(t, p.both, newFolder(t), "b:1")
	awaitHindrance(t, running, "process at a:1")
	p.moveDeadline(-int(promotionPatience.Seconds()))
	testkit.Eventually(t, "the primary to be used", func() bool { return running.lineage.compare(t.Context(), terms{}) == nil })
}
