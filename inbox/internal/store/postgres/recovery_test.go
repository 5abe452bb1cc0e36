//go:build unix

package postgres

import (
	"os"
	"regexp"
	"testing"

	"lanternpost/internal/testkit"
)

// The spare follows the old disk, so it is further in the log than the standby that has the row.
func TestTheManualChoosesTheStandbyWithWhatAnOldDiskLacks(t *testing.T) {
	t.Parallel()
	page := testkit.Must(os.ReadFile("../../../../docs/database.md"))
	query := string(regexp.MustCompile("Find the standby with the greater `select ([^`]+)`").FindSubmatch(page)[1])
	p, spare := startPairAndSpare(t)
	p.loseARow(t).Close()
	own := p.standby.SQL("select " + query)
	p.standby.Stop()
	p.primary.Resume()
	spare.Resume()
	p.outgrow("0")
	end := p.primary.SQL("select pg_current_wal_flush_lsn()")
	testkit.Eventually(t, "the spare to replay", func() bool { return spare.SQL("select pg_last_wal_replay_lsn() >= '"+end+"'") == "t" })
	if spare.SQL("select "+query+" < '"+own+"'") != "t" {
		t.Errorf("the standby with the row gave %s, and the other %s", own, spare.SQL("select "+query))
	}
}
