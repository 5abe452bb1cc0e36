//go:build unix

package postgres

import (
	"errors"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// startOldDiskThatNoServerShows returns the one folder that knows of the lost row. The old history has overtaken it.
func startOldDiskThatNoServerShows(t *testing.T) (_ pair, folder string) {
	p, folder := startPair(t), newFolder(t)
	p.loseARowOf(t, process(t, p.both, folder)).Close()
	p.standby.Stop()
	p.primary.Resume()
	p.outgrow("10000")
	p.primary.SQL("select pg_drop_replication_slot('copy')")
	p.standby.CopyAnew()
	return p, folder
}

func TestNoOtherHistoryOvertakesAFoldersNote(t *testing.T) {
	t.Parallel()
	p, folder := startOldDiskThatNoServerShows(t)
	unaware := process(t, p.both, newFolder(t))
	awaitCommit(t, unaware)
	unaware.Close()
	if text := wantNoUse(t, process(t, p.both, folder), errOldDisk); !strings.Contains(text, "former primary") {
		t.Errorf("the error does not say where the row may be: %s", text)
	}
}

func TestARefusalHoldsForEveryFolder(t *testing.T) {
	t.Parallel()
	p, folder := startOldDiskThatNoServerShows(t)
	running := process(t, p.both, newFolder(t))
	awaitCommit(t, running)
	testkit.Must(running.Get(t.Context(), row(2, 0).Key))
	if err := process(t, p.both, folder).Hindrance(t.Context()); !errors.Is(err, errOldDisk) {
		t.Fatalf("the status is %v", err)
	}
	wantNoUse(t, running, errOldDisk)
	wantNoUse(t, process(t, p.both, newFolder(t)), errOldDisk)
	testkit.Must(0, process(t, p.both, newFolder(t)).AcceptRestore(t.Context()))
	awaitCommit(t, running)
	awaitCommit(t, process(t, p.both, folder))
}

func TestALoadedDumpIsNoOldDisk(t *testing.T) {
	t.Parallel()
	p, folder := startPair(t), newFolder(t)
	for _, event := range []func(){func() {}, p.restartPrimary} {
		db := process(t, p.both, folder)
		testkit.Eventually(t, "a start", func() bool { return db.Prepare(t.Context()) == nil })
		p.primary.SQL("create table dump as select * from lanternpost_data")
		write(t, db, row(1, 0))
		db.Close()
		p.primary.SQL("truncate lanternpost_data; insert into lanternpost_data select * from dump; drop table dump")
		event()
		awaitCommit(t, process(t, p.both, folder))
	}
}

func TestARunKeepsOneStampOfItsEndedSessions(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	for range 3 {
		testkit.Must(0, firstCommit(t, p.both))
	}
	if stamps := p.primary.SQL(`select count(*) from lanternpost_data where key > '\x00' and key < '\x01'`); stamps != "1" {
		t.Errorf("there are %s stamps", stamps)
	}
}

func TestTheOperatorsWordWaitsForAStandbyThatIsAboutToConnect(t *testing.T) {
	t.Parallel()
	p, spare := startPairAndSpare(t)
	db := process(t, p.with(spare), newFolder(t))
	// A start could outlast standbyPatience, so the standby starts beforehand, and learns of its primary at a reload.
	primary := p.standby.SQL("select quote_literal(current_setting('primary_conninfo'))")
	p.standby.SQL("alter system set primary_conninfo = ''")
	p.standby.Stop()
	p.standby.Resume()
	p.standby.SQL("alter system set primary_conninfo = " + primary)
	p.restartPrimary()
	outcome := make(chan error, 1)
	go func() { outcome <- nameGone(t, p.with(spare), spare) }()
	select {
	case err := <-outcome:
		t.Fatalf("the command did not wait: %v", err)
	case <-time.After(2 * standbyPause):
	}
	p.standby.SQL("select pg_reload_conf()")
	testkit.Must(0, <-outcome)
	testkit.Must(0, db.Prepare(t.Context()))
	testkit.Must(0, writeWithin(t, testkit.Patience, db, kv.Changes{}))
}
