//go:build unix

package postgres

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

// startOldDiskAndSpare leaves the standby with the lost row down, and the spare following the primary. No folder knows of the row.
func startOldDiskAndSpare(t *testing.T) (pair, *pgtest.Server) {
	p, spare := startPairAndSpare(t)
	p.loseARow(t).Close()
	p.standby.Stop()
	p.primary.Resume()
	spare.Resume()
	return p, spare
}

func TestAnOldDiskWaitsForTheOneStandbyThatKnowsBetter(t *testing.T) {
	t.Parallel()
	p, spare := startOldDiskAndSpare(t)
	db := process(t, p.with(spare), newFolder(t))
	if text := wantNoUse(t, db, errAwaited); !strings.Contains(text, "standby-gone "+filepath.Dir(p.standby.Socket())) {
		t.Errorf("the error does not say what to do: %s", text)
	}
	p.standby.Resume()
	wantNoUse(t, db, errOldDisk)
}

// The standby overwrites its log with the old disk's, and replays that when it starts again. No server then shows the loss.
func TestAnOldDiskStaysRefusedOnceEverythingHasRestarted(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	writer, witness := newFolder(t), newFolder(t)
	p.loseARowOf(t, process(t, p.both, writer)).Close()
	p.primary.Resume()
	wantNoUse(t, process(t, p.both, witness), errOldDisk) // which is not closed, as if it had crashed
	p.outgrow("0")
	p.stick(t)
	p.standby.Stop()
	p.standby.Resume()
	wantNoUse(t, process(t, p.both, writer), errOldDisk) // which has seen no refusal
	p.outgrow("10000")
	p.restartPrimary()
	for _, folder := range []string{witness, writer} {
		wantNoUse(t, process(t, p.both, folder), errOldDisk)
	}
}

func TestNothingIsReadAfterAStartWhileNoStandbyAnswers(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.loseARow(t).Close()
	p.standby.Stop()
	p.primary.Resume()
	if values, err := process(t, p.both, newFolder(t)).Get(t.Context(), row(2, 0).Key); !errors.Is(err, kv.ErrUnavailable) {
		t.Errorf("a read gave %q, %v", values, err)
	}
}

func TestAURLThatLeavesOutAStandbyIsRefused(t *testing.T) {
	t.Parallel()
	p, spare := startPairAndSpare(t)
	refused := func(when, url string) {
		t.Helper()
		if err := firstCommit(t, url); !errors.Is(err, errLeftOut) || !strings.Contains(err.Error(), "list every server") {
			t.Errorf("%s, a start gave %v", when, err)
		}
	}
	name := func(standbys string) {
		p.primary.SQL("alter system set synchronous_standby_names = '" + standbys + "'")
		p.restartPrimary()
	}
	refused("with only the primary", p.primaryURL)
	refused("with the primary twice", strings.Replace(pgtest.URL("postgres", p.primary, p.primary), "&host=", "&host=/.", 1)+asPlain)
	name("ANY 1 (db1, walreceiver, db3)")
	refused("with a name too many", p.both)
	p.primary.SQL("select pg_create_physical_replication_slot('db3')")
	name("ANY 1 (walreceiver, db3)")
	testkit.Eventually(t, "the standby to follow", func() bool { return p.primary.SQL("select count(*) from pg_stat_replication") == "1" })
	refused("with a slot too many", p.both)
	name("*")
	spare.Resume()
	testkit.Eventually(t, "both to follow", func() bool { return p.primary.SQL("select count(*) from pg_stat_replication") == "2" })
	refused("with a client too many", p.both)
	testkit.Must(0, firstCommit(t, p.with(spare)))
}

func TestTheNamesOfStandbysAreRead(t *testing.T) {
	for setting, want := range map[string][]string{
		"": nil, "*": {"*"}, "b, a,b": {"a", "b"}, "any 1 (db1, db2)": {"db1", "db2"}, "2(1, *)": {"*", "1"}, ` first 1 ("a, (b)", "c""d")`: {"a, (b)", `c"d`},
	} {
		if got := namesIn(setting); !slices.Equal(got, want) {
			t.Errorf("%s has the names %q", setting, got)
		}
	}
}

func FuzzNamesIn(f *testing.F) {
	f.Add(`any 1 (db1, "a""b", *)`)
	f.Fuzz(func(t *testing.T, setting string) {
		names := namesIn(setting)
		var quoted []string
		for _, name := range names {
			quoted = append(quoted, `"`+strings.ReplaceAll(name, `"`, `""`)+`"`)
		}
		if again := namesIn("1 (" + strings.Join(quoted, ",") + ")"); !slices.Equal(again, names) {
			t.Errorf("%q became %q", names, again)
		}
	})
}

// Its old place in the log would end a commit's wait, and by now no number shows that it is of another history.
func TestAGoneStandbyThatReturnsTooLateToBeAheadConfirmsNothing(t *testing.T) {
	t.Parallel()
	p, spare := startOldDiskAndSpare(t)
	p.returnTooLate(t, spare, "restart_lsn from pg_replication_slots where active")
}

// returnTooLate is given what selects the standby's place on the primary, while it is connected.
func (p pair) returnTooLate(t *testing.T, spare *pgtest.Server, itsPlace string) {
	url := p.with(spare)
	testkit.Eventually(t, "the standby to count as gone", func() bool { return nameGone(t, url, p.standby) == nil })
	db := openURL(t, url)
	write(t, db, row(3, 0))
	p.outgrow("10000")
	resumeSpare := pauseProcess(t, spare.SQL("select pid from pg_stat_wal_receiver"))
	outcome := make(chan error, 1)
	ctx := testkit.Context(t)
	go func() {
		outcome <- db.Update(ctx, kv.Turn{}, nil, func(kv.Tx) (kv.Changes, error) { return kv.Changes{Writes: []kv.Pair{row(5, 0)}}, nil })
	}()
	var session string
	testkit.Eventually(t, "the commit to wait", func() bool {
		session = p.primary.SQL("select pid from pg_stat_activity where wait_event = 'SyncRep' and usename = 'plain'")
		return session != ""
	})
	resumeSession, end := pauseProcess(t, session), p.primary.SQL("select pg_current_wal_flush_lsn()")

	// The standby gives up its connection at the first record that it cannot replay, so its replay waits until it has all.
	admit := pauseProcess(t, p.primary.SQL(`select split_part(pg_read_file('postmaster.pid'), E'\n', 1)`))
	p.standby.Resume()
	testkit.Eventually(t, "the standby to dial", func() bool {
		return p.standby.SQL("select count(*) from pg_stat_activity where backend_type = 'walreceiver'") == "1"
	})
	replay := pauseProcess(t, p.standby.SQL("select pid from pg_stat_activity where backend_type = 'startup'"))
	admit()
	testkit.Eventually(t, "the standby to end the wait", func() bool { return p.primary.SQL("select '"+end+"' <= "+itsPlace) == "t" })
	replay()
	testkit.Eventually(t, "the standby to leave", func() bool { return p.primary.SQL("select "+itsPlace) == "" })
	resumeSession()
	if err := <-outcome; !errors.Is(err, errAwaited) {
		t.Errorf("a commit that only that standby has confirmed gave %v", err)
	}
	resumeSpare()
	p.standby.Stop()
	awaitCommit(t, db)
}

func TestAGoneStandbyThatTheInboxCannotAskMustNotFollow(t *testing.T) {
	t.Parallel()
	p, spare := startPairAndSpare(t)
	url := strings.Replace(p.with(spare), "5432,5432,5432", "5432,5432,1", 1)
	testkit.Eventually(t, "the spare to count as gone", func() bool { return nameGone(t, url, spare) == nil })
	db := openURL(t, url)
	spare.Resume()
	testkit.Eventually(t, "both to follow", func() bool { return p.primary.SQL("select count(*) from pg_stat_replication") == "2" })
	wantNoUse(t, db, errAwaited)
	spare.Stop()
	awaitCommit(t, db)
}

func TestAStandbyMayBeDownOnceTheRunHasBeenCompared(t *testing.T) {
	t.Parallel()
	p, spare := startPairAndSpare(t)
	spare.Resume()
	url, folder := p.with(spare), newFolder(t)
	running := process(t, url, folder)
	testkit.Eventually(t, "a start", func() bool { return running.Prepare(t.Context()) == nil })
	spare.Stop()
	write(t, running, row(1, 0))
	testkit.Must(0, firstCommit(t, url))         // in a folder that knows nothing
	p.primary.SQL("delete from lanternpost_run") // as an earlier run's dump does
	running.Close()
	running = process(t, url, folder)
	write(t, running, row(1, 1))

	// The operator's word reaches a running process, and holds for one run.
	for range 2 {
		p.restartPrimary()
		wantNoUse(t, running, errAwaited)
		if err := nameGone(t, url, p.standby); !errors.Is(err, errAwaited) {
			t.Fatalf("naming the wrong standby gave %v", err)
		}
		testkit.Eventually(t, "the spare to count as gone", func() bool { return nameGone(t, url, spare) == nil })
		awaitCommit(t, running)
	}
	spare.Resume()
	p.standby.Stop()
	awaitCommit(t, running)
}

func TestAPromotionExcusesOnlyTheFormerPrimaryAndOnlyOnce(t *testing.T) {
	t.Parallel()
	p, spare := startPairAndSpare(t)
	write(t, openURL(t, p.both), row(1, 0))
	p.primary.Destroy()
	p.standby.Promote()
	next := p.standby.SQL("select pg_snapshot_xmax(pg_current_snapshot())")
	err := process(t, p.with(spare), newFolder(t)).Hindrance(t.Context())
	if !errors.Is(err, errAwaited) || strings.Contains(err.Error(), filepath.Dir(p.primary.Socket())+":5432 does") {
		t.Errorf("with the other standby down, the status is %v", err)
	}
	db := process(t, p.both, newFolder(t))
	if err := db.Hindrance(t.Context()); err != nil || p.standby.SQL("select pg_snapshot_xmax(pg_current_snapshot())") != next {
		t.Errorf("the status wrote, or is %v", err)
	}
	testkit.Must(db.Get(t.Context(), row(1, 0).Key))
	p.standby.Stop()
	p.standby.Resume()
	if err := db.Hindrance(t.Context()); !errors.Is(err, errAwaited) {
		t.Errorf("after a restart, the status is %v", err)
	}
}

func TestAnAcceptedRestoreHoldsForEveryFolderAndOnlyOnce(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	stopped := newFolder(t)
	p.loseARowOf(t, process(t, p.both, stopped)).Close()
	p.primary.Resume()
	running := process(t, p.both, newFolder(t))
	wantNoUse(t, running, errOldDisk)
	asleep := process(t, p.both, stopped)
	wantNoUse(t, asleep, errOldDisk)
	asleep.Close()
	accept := func() error { return process(t, p.both, newFolder(t)).AcceptRestore(t.Context()) }
	if accepted, named := accept(), nameGone(t, p.both, p.standby); !errors.Is(accepted, errOldDisk) || !errors.Is(named, errOldDisk) {
		t.Fatalf("while the standby was ahead, the commands gave %v and %v", accepted, named)
	}
	p.standby.Stop()
	p.primary.SQL("select pg_drop_replication_slot('copy')")
	p.standby.CopyAnew()
	wantNoUse(t, running, errOldDisk)
	testkit.Must(0, accept())
	awaitCommit(t, running)
	p.restartPrimary()
	awaitCommit(t, process(t, p.both, stopped))

	p.loseARowOf(t, running)
	p.standby.Stop()
	p.primary.Resume()
	wantNoUse(t, running, errOldDisk)
}

func TestAServingProcessNotesItsCommitsUnderTheLastAcceptedRestore(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	serving, command := process(t, p.both, newFolder(t)), process(t, p.both, newFolder(t))
	testkit.Must(0, serving.Prepare(t.Context()))
	awaitCommit(t, serving)
	testkit.Must(0, command.AcceptRestore(t.Context()))
	awaitCommit(t, serving)
	for cluster, accepted := range command.lineage.memory.recall() {
		if known := serving.lineage.memory.recall()[cluster].with(accepted); known.Confirmed == (note{}) {
			t.Error("the restore voids a commit that came after it")
		}
	}
}

func TestADamagedMemoryIsNamed(t *testing.T) {
	path := newFolder(t)
	for _, text := range []string{"", "null", `{"1":`} {
		testkit.Must(0, os.WriteFile(path, []byte(text), 0o600))
		db := testkit.Must(New("postgres:///tips", [32]byte{}))
		if err := errors.Join(db.Remember(path), db.Close()); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
