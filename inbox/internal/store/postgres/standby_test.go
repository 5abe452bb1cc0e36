//go:build unix

package postgres

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/fault"
	"lanternpost/internal/lab/pgtest"
	"lanternpost/internal/lab/testkit"
)

// The server's setting is *, with which it takes an archiver's word for a standby's.
func TestAnArchiverIsNoStandby(t *testing.T) {
	t.Parallel()
	for _, shownBy := range []string{"nothing", "slot", "statistics"} { // how far the standby is
		t.Run(shownBy, func(t *testing.T) {
			t.Parallel()
			server := pgtest.Start(t)
			standby, url := server.Standby(), pgtest.URL("postgres", server)
			server.SQL("create role plain login; grant all on schema public to plain")
			server.SQL("alter system set synchronous_standby_names = 'ANY 1 (*)'")
			server.SQL("select pg_reload_conf()")
			switch shownBy {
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
			db := openURL(t, url+"&user=plain")
			write(t, db, row(1, 0))

			command := exec.Command(filepath.Join(os.Getenv(pgtest.Variable), "pg_receivewal"), "--synchronous", "-D", t.TempDir(), "-d", url)
			defer testkit.Must(fault.Spawn(command, filepath.Join(t.TempDir(), "log"), func(error) {})).End(syscall.SIGKILL)
			testkit.Eventually(t, "the archiver to follow", func() bool { return server.SQL("select count(flush_lsn) from pg_stat_replication") == "2" })
			if shownBy != "nothing" {
				write(t, db, row(1, 1))
			}
			receiver := testkit.Must(strconv.Atoi(standby.SQL("select pid from pg_stat_wal_receiver")))
			testkit.Must(0, syscall.Kill(receiver, syscall.SIGSTOP))
			if writeWithin(t, time.Second, db, kv.Changes{}) == nil {
				t.Error("a commit counted while the standby was paused")
			}
			testkit.Must(0, syscall.Kill(receiver, syscall.SIGCONT))
			standby.Stop()
			if writeWithin(t, time.Second, db, kv.Changes{}) == nil {
				t.Error("a commit counted while the standby was down")
			}
		})
	}
}
