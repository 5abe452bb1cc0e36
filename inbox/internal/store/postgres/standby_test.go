//go:build unix

package postgres

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
	"lanternpost/lab/fault"
	"lanternpost/lab/pgtest"
)

// admitAnyClient starts a server with a standby that has no slot, and with the role plain.
func admitAnyClient(t *testing.T) (server, standby *pgtest.Server) {
	server = pgtest.Start(t)
	standby = server.Standby()
	server.SQL("create role plain login; grant all on schema public to plain")
	server.SQL("alter system set synchronous_standby_names = 'ANY 1 (*)'")
	server.SQL("select pg_reload_conf()")
	return server, standby
}

func startArchiver(t *testing.T, server *pgtest.Server) *fault.Process {
	command := exec.Command(filepath.Join(os.Getenv(pgtest.Variable), "pg_receivewal"), "--synchronous", "-D", t.TempDir(), "-d", pgtest.URL("postgres", server))
	return testkit.Must(fault.Spawn(command, filepath.Join(t.TempDir(), "log"), func(error) {}))
}

// pauseProcess stops one of a server's processes, at most until the test ends.
func pauseProcess(t *testing.T, pid string) (resume func()) {
	process := testkit.Must(strconv.Atoi(pid))
	testkit.Must(0, syscall.Kill(process, syscall.SIGSTOP))
	resume = sync.OnceFunc(func() { testkit.Must(0, syscall.Kill(process, syscall.SIGCONT)) })
	t.Cleanup(resume)
	return resume
}

// commitPastArchivers makes a commit while the standby is paused. Each archiver ends a wait, and has left before the session goes on.
func commitPastArchivers(t *testing.T, archivers int) {
	server, standby := admitAnyClient(t)
	db := openURL(t, pgtest.URL("postgres", server, standby)+"&user=plain")
	t.Logf("a commit before the pause: %v", writeWithin(t, time.Minute, db, kv.Changes{}))
	pauseProcess(t, standby.SQL("select pid from pg_stat_wal_receiver"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	outcome := make(chan error, 1)
	go func() {
		outcome <- db.Update(ctx, kv.Turn{}, nil, func(kv.Tx) (kv.Changes, error) { return kv.Changes{Writes: []kv.Pair{row(2, 0)}}, nil })
	}()
	for passed := ""; ; archivers-- {
		var session string
		testkit.Eventually(t, "the commit to wait or end", func() bool {
			session = server.SQL("select pid from pg_stat_activity where wait_event = 'SyncRep' and usename = 'plain' and backend_xid::text <> '" + passed + "'")
			return session != "" || len(outcome) > 0
		})
		if session == "" || archivers == 0 {
			break
		}
		passed = server.SQL("select backend_xid from pg_stat_activity where pid = " + session)
		resume, archiver := pauseProcess(t, session), startArchiver(t, server)
		testkit.Eventually(t, "the archiver to follow", func() bool {
			return server.SQL("select state from pg_stat_replication where application_name = 'pg_receivewal' and flush_lsn is not null") == "streaming"
		})
		server.SQL("select pg_logical_emit_message(true, '', '')") // which returns once the archiver has confirmed all before it
		archiver.End(syscall.SIGKILL)
		testkit.Eventually(t, "the archiver to leave", func() bool { return server.SQL("select count(*) from pg_stat_replication") == "1" })
		resume()
	}
	if cancel(); <-outcome == nil {
		t.Error("a commit counted while the standby was paused")
	}
}

func TestAnArchiverThatHasLeftIsNoStandby(t *testing.T) {
	t.Parallel()
	commitPastArchivers(t, 1)
}

func TestTwoArchiversInTurnAreNoStandby(t *testing.T) {
	t.Parallel()
	commitPastArchivers(t, 2)
}

func TestAStandbyThatShowsNoPositionCountsOnceItIsNamed(t *testing.T) {
	t.Parallel()
	server, standby := admitAnyClient(t)
	db := openURL(t, pgtest.URL("postgres", server, standby)+"&user=plain")
	if err := writeWithin(t, time.Minute, db, kv.Changes{}); !errors.Is(err, errAnyClient) {
		t.Errorf("a commit with a * gave %v", err)
	}
	server.SQL("alter system set synchronous_standby_names = 'ANY 1 (walreceiver)'")
	server.SQL("select pg_reload_conf()")
	testkit.Eventually(t, "a commit to count", func() bool { return writeWithin(t, time.Minute, db, kv.Changes{}) == nil })
}

// The server's setting is *, with which it takes an archiver's word for a standby's.
func TestAnArchiverIsNoStandby(t *testing.T) {
	t.Parallel()
	for _, shownBy := range []string{"nothing", "slot", "named slot", "statistics"} { // how far the standby is
		t.Run(shownBy, func(t *testing.T) {
			t.Parallel()
			server, standby := admitAnyClient(t)
			switch shownBy {
			case "named slot": // as the manual makes a new one
				standby.SQL("alter system set cluster_name = 'db2'")
				fallthrough
			case "slot":
				server.SQL("select pg_create_physical_replication_slot('copy', true)")
				standby.SQL("alter system set primary_slot_name = copy")
			case "statistics":
				server.SQL("grant pg_read_all_stats to plain")
				standby.SQL("alter system set cluster_name = 'its own'")
			}
			standby.Stop()
			standby.Resume()
			testkit.Eventually(t, "the standby to follow", func() bool { return server.SQL("select state from pg_stat_replication") == "streaming" })
			db := openURL(t, pgtest.URL("postgres", server, standby)+"&user=plain")
			if shownBy != "nothing" {
				write(t, db, row(1, 0))
			}

			defer startArchiver(t, server).End(syscall.SIGKILL)
			testkit.Eventually(t, "the archiver to follow", func() bool { return server.SQL("select count(flush_lsn) from pg_stat_replication") == "2" })
			if shownBy != "nothing" {
				write(t, db, row(1, 1))
			}
			resume := pauseProcess(t, standby.SQL("select pid from pg_stat_wal_receiver"))
			if writeWithin(t, time.Second, db, kv.Changes{}) == nil {
				t.Error("a commit counted while the standby was paused")
			}
			resume()
			standby.Stop()
			if writeWithin(t, time.Second, db, kv.Changes{}) == nil {
				t.Error("a commit counted while the standby was down")
			}
		})
	}
}
