//go:build unix

package postgres

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

// pair is a primary and a standby with a slot. The URLs have a role without privileges.
type pair struct {
	primary, standby *pgtest.Server
	both, primaryURL string
}

const asPlain = "&user=plain&connect_timeout=60"

func (p pair) with(spare *pgtest.Server) string {
	return pgtest.URL("postgres", p.primary, p.standby, spare) + asPlain
}

func (p pair) restartPrimary() {
	p.primary.Stop()
	p.primary.Resume()
}

// stick waits until the standby has overwritten its log with the old disk's.
func (p pair) stick(t *testing.T) {
	testkit.Eventually(t, "the standby to receive", func() bool {
		return p.standby.SQL("select pg_last_wal_receive_lsn() > pg_last_wal_replay_lsn()") == "t"
	})
}

func newFolder(t *testing.T) string { return filepath.Join(t.TempDir(), "primary.json") }

// process has not connected yet.
func process(t *testing.T, url, folder string) *DB {
	db := testkit.Must(New(url, [32]byte{1}))
	t.Cleanup(func() { db.Close() })
	testkit.Must(0, db.Remember(folder))
	return db
}

// nameGone is the operator's command, in a folder of its own.
func nameGone(t *testing.T, url string, servers ...*pgtest.Server) error {
	db := process(t, url, newFolder(t))
	var hosts []string
	for _, s := range servers {
		hosts = append(hosts, db.Hosts(filepath.Dir(s.Socket()))...)
	}
	return db.Excuse(t.Context(), hosts)
}

// wantNoUse expects an error of a commit, and a read to fail too.
func wantNoUse(t *testing.T, db *DB, want error) (text string) {
	t.Helper()
	read := make(chan error, 1)
	go func() {
		_, err := db.Get(t.Context(), row(2, 0).Key)
		read <- err
	}()
	var err error
	testkit.Eventually(t, "a commit to reach the primary", func() bool { // the read's search may close its connection
		err = writeWithin(t, 30*time.Second, db, kv.Changes{Writes: []kv.Pair{row(3, 0)}})
		return err == nil || IsHindrance(err)
	})
	if readErr := <-read; !errors.Is(err, want) || !errors.Is(readErr, kv.ErrUnavailable) {
		t.Fatalf("a commit gave %v, and a read %v", err, readErr)
	}
	return err.Error()
}

func awaitCommit(t *testing.T, db *DB) {
	t.Helper()
	testkit.Eventually(t, "a commit", func() bool {
		err := writeWithin(t, testkit.Patience, db, kv.Changes{Writes: []kv.Pair{row(4, 0)}})
		if err != nil {
			t.Log(err)
		}
		return err == nil
	})
}

func startPair(t *testing.T) pair { return pairOf(pgtest.Start(t)) }

// startPairAndSpare also returns a second standby, which was stopped before anything was written.
func startPairAndSpare(t *testing.T) (pair, *pgtest.Server) {
	primary := pgtest.Start(t)
	spare := primary.Standby()
	spare.Stop()
	return pairOf(primary), spare
}

func pairOf(primary *pgtest.Server) pair {
	standby := primary.Standby()
	primary.SQL("create role plain login; grant all on schema public to plain")
	primary.SQL("select pg_create_physical_replication_slot('copy', true)")
	primary.SQL("alter system set synchronous_standby_names = 'ANY 1 (walreceiver)'")
	primary.SQL("alter system set autovacuum = off") // which would take transaction IDs
	standby.SQL("alter system set primary_slot_name = copy")
	standby.Stop()
	standby.Resume()
	primary.Stop()
	primary.Resume()
	return pair{primary, standby, pgtest.URL("postgres", primary, standby) + asPlain, pgtest.URL("postgres", primary) + asPlain}
}

// loseARow has a row confirmed, and leaves the primary stopped on a disk from before that. It returns the process that wrote it.
func (p pair) loseARow(t *testing.T) *DB { return p.loseARowOf(t, openURL(t, p.both)) }

func (p pair) loseARowOf(t *testing.T, db *DB) *DB {
	testkit.Must(0, db.Prepare(t.Context()))
	write(t, db, row(1, 0))
	p.primary.Stop()
	putBack := p.primary.Snapshot()
	p.primary.Resume()
	write(t, db, row(2, 0))
	p.primary.SQL("select pg_logical_emit_message(true, '', repeat('x', 1000000))") // more than a start adds to the log
	end := p.primary.SQL("select pg_current_wal_flush_lsn()")
	testkit.Eventually(t, "the standby to replay", func() bool { return p.standby.SQL("select pg_last_wal_replay_lsn() >= '"+end+"'") == "t" })
	p.primary.Stop()
	putBack()
	return db
}

// outgrow takes the primary's log past the standby's, and uses up so many transaction IDs.
func (p pair) outgrow(transactions string) {
	p.primary.SQL("select pg_logical_emit_message(false, '', repeat('y', 2000000))")
	p.primary.SQL("do $$ begin for i in 1.." + transactions + " loop perform pg_current_xact_id(); rollback; end loop; end $$")
	p.primary.SQL("checkpoint")
}

// firstCommit returns the outcome of a new process's start and first commit.
func firstCommit(t *testing.T, url string) error {
	db, err := Open(testkit.Context(t), url, [32]byte{1})
	if err != nil {
		return err
	}
	defer db.Close()
	return writeWithin(t, testkit.Patience, db, kv.Changes{Writes: []kv.Pair{row(3, 0)}})
}

func TestAPrimaryOnAnOldDiskIsNotUsed(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	db := p.loseARow(t)
	p.primary.Resume()
	refused := func(who string, err error) {
		t.Helper()
		if !errors.Is(err, errOldDisk) || !errors.Is(err, kv.ErrUnavailable) {
			t.Fatalf("%s gave %v", who, err)
		}
	}
	refused("a running process's commit", writeWithin(t, testkit.Patience, db, kv.Changes{}))
	_, err := db.Get(t.Context(), row(2, 0).Key)
	refused("its read", err)
	refused("a new process", firstCommit(t, p.both))
	testkit.Eventually(t, "the standby to report", func() bool { return p.primary.SQL("select "+clientAhead) == "t" })
	refused("one that does not know the standby", firstCommit(t, p.primaryURL))

	p.outgrow("0")
	refused("a new process, once the log has grown,", firstCommit(t, p.both))
	p.outgrow("10000")
	refused("a running process, once the IDs have,", writeWithin(t, testkit.Patience, db, kv.Changes{}))
	p.stick(t)
	late := testkit.Must(New(p.both, [32]byte{1}))
	defer late.Close()
	testkit.Eventually(t, "a new process to see that the standby is stuck", func() bool {
		err := writeWithin(t, 3*time.Second, late, kv.Changes{})
		if err == nil {
			t.Fatal("a stuck standby confirmed a commit")
		}
		return errors.Is(err, errAwaited) && strings.Contains(err.Error(), "does not replay")
	})
	if p.standby.SQL("select count(*) from lanternpost_data where key = 'r2'") != "1" {
		t.Error("the standby lacks the row")
	}
}

func TestNothingIsWrittenToAnOldDiskWhileTheStandbyIsDown(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	running := p.loseARow(t)
	p.standby.Stop()
	p.primary.Resume()
	if _, err := running.Get(t.Context(), row(2, 0).Key); !errors.Is(err, errOldDisk) {
		t.Errorf("a running process's read gave %v", err)
	}
	const askNext = "select pg_snapshot_xmax(pg_current_snapshot())"
	next := p.primary.SQL(askNext)
	wantNoUse(t, process(t, p.both, newFolder(t)), errAwaited)
	if p.primary.SQL(askNext) != next {
		t.Error("the primary was written to")
	}

	p.primary.Stop()
	p.standby.Resume()
	p.standby.SQL("alter system reset synchronous_standby_names")
	p.standby.Promote()
	testkit.Eventually(t, "the promoted standby to be read", func() bool {
		values, err := running.Get(t.Context(), row(2, 0).Key)
		return err == nil && values[0] != nil
	})
}

// The standby's old place in the log ends the commit's wait.
func TestAStandbyThatReturnsToAnOldDiskConfirmsNothing(t *testing.T) {
	t.Parallel()
	for _, shownBy := range []string{"its slot", "itself"} {
		t.Run(shownBy, func(t *testing.T) {
			t.Parallel()
			p, spare := startPairAndSpare(t)
			p.loseARow(t)
			if shownBy == "itself" {
				p.standby.SQL("alter system reset primary_slot_name")
			}
			p.standby.Stop()
			url := p.with(spare)
			if shownBy == "its slot" { // the inbox cannot reach it
				url = strings.Replace(url, "5432,5432,", "5432,1,", 1)
			}
			p.primary.Resume()
			spare.Resume()
			testkit.Eventually(t, "the standby to count as gone", func() bool { return nameGone(t, url, p.standby) == nil })
			db := openURL(t, url)
			write(t, db, row(3, 0))
			spare.Stop()
			testkit.Eventually(t, "the spare to leave", func() bool { return p.primary.SQL("select count(*) from pg_stat_replication") == "0" })
			p.standby.Resume()
			if err := writeWithin(t, testkit.Patience, db, kv.Changes{}); !errors.Is(err, errOldDisk) {
				t.Errorf("a commit gave %v", err)
			}
		})
	}
}

func TestAPrimaryOnItsOwnDiskIsUsedAfterEachRestart(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	db := openURL(t, p.both)
	for i, event := range []func(){
		func() {},
		func() { p.primary.Stop(); p.primary.Resume() },
		func() { p.standby.Stop(); p.standby.Resume() },
		func() { p.standby.Stop(); p.primary.Stop(); p.primary.Resume(); p.standby.Resume() },
		func() { p.standby.SQL("select pg_wal_replay_pause()"); p.primary.SQL("create table unreplayed ()") },
	} {
		event()
		for _, db := range []*DB{db, testkit.Must(New(p.both, [32]byte{1}))} {
			t.Cleanup(func() { db.Close() })
			testkit.Eventually(t, "a commit", func() bool {
				err := writeWithin(t, testkit.Patience, db, kv.Changes{Writes: []kv.Pair{row(1, i)}})
				if errors.Is(err, errOldDisk) {
					t.Fatalf("after event %d, a commit gave %v", i, err)
				}
				return err == nil
			})
		}
	}
}
