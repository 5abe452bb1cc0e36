//go:build linux

package lab

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// nobody runs the servers, which refuse to be root.
const nobody = 65534

// databases are the PostgreSQL servers. The first inbox uses a primary with a
// synchronous standby. The second uses a lone server, which can get an old disk.
type databases struct{ primary, standby, lone *Host }

func (p *Plan) databases() databases {
	hosts := With(p.Hosts, Database)
	return databases{hosts[0], hosts[1], hosts[2]}
}

func (p *Plan) databaseURL(inbox *Host) string {
	d := p.databases()
	servers := d.lone.Address()
	if inbox == With(p.Hosts, Inbox)[0] {
		servers = d.primary.Address() + "," + d.standby.Address()
	}
	return "postgres://postgres@" + servers + "/postgres"
}

func asNobody(command ...string) []string {
	id := strconv.Itoa(nobody)
	return append([]string{"setpriv", "--reuid", id, "--regid", id, "--clear-groups", "env", "--chdir", "/"}, command...)
}

// initDatabase leaves the standby's disk empty, so that it copies the primary's when it starts.
func (p *Plan) initDatabase(h *Host, disk string) error {
	err := errors.Join(os.Chown(filepath.Dir(disk), nobody, nobody), os.Chown(disk, nobody, nobody))
	if err != nil || h == p.databases().standby {
		return err
	}
	if _, err := run(asNobody(filepath.Join(p.Postgres, "initdb"), "--pgdata", disk, "--username", "postgres", "--auth", "trust", "--locale", "C")...); err != nil {
		return err
	}
	settings := []string{"unix_socket_directories = ''", "wal_keep_size = 1GB", "wal_retrieve_retry_interval = 200ms"}
	if h == p.databases().primary {
		settings = append(settings, "synchronous_standby_names = '*'")
	}
	return errors.Join(prepend(filepath.Join(disk, "postgresql.conf"), settings...),
		prepend(filepath.Join(disk, "pg_hba.conf"), "host all all samenet trust", "host replication all samenet trust"))
}

// databaseCommand first fills an empty disk from the other server of the pair, as its standby.
func (h *Host) databaseCommand() []string {
	other := h.plan.databases().primary
	if h == other {
		other = h.plan.databases().standby
	}
	const script = `until [ -e "$2/global/pg_control" ]; do
			sleep 0.2; find "$2" -mindepth 1 -delete
			"$1/pg_basebackup" --dbname "$3" --pgdata "$2" --checkpoint fast --write-recovery-conf
		done
		exec "$1/postgres" -D "$2" -h "$4" -p "$5" -c dynamic_shared_memory_type=sysv`
	return asNobody("sh", "-c", script, "sh", h.plan.Postgres, h.Disk, "postgres://postgres@"+other.Address(), h.IP.String(), fmt.Sprint(h.Port))
}

// signalBackends reaches a server's other processes, each of which has a session of its own.
func (h *Host) signalBackends(signal syscall.Signal) {
	pids, _ := run("ip", "netns", "pids", h.Name) // without them, the next start fails and is recorded
	for text := range strings.FieldsSeq(pids) {
		if pid, err := strconv.Atoi(text); err == nil {
			_ = syscall.Kill(pid, signal) // it may have ended
		}
	}
}

// Await returns once a database server answers.
func (h *Host) Await() error {
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		if err := h.query("select 1"); err == nil || time.Since(start) > time.Minute {
			return err
		}
	}
}

func (h *Host) query(sql string) error {
	_, err := run(filepath.Join(h.plan.Postgres, "psql"), "postgres://postgres@"+h.Address()+"?connect_timeout=2", "--command", sql)
	return err
}

// storm plays the pair's faults, with the loss of the primary in the middle.
func (d databases) storm(start time.Time, length time.Duration, play func(h *Host, from, to time.Duration) error) error {
	both := func(from, to time.Duration) error {
		var pair errgroup.Group
		pair.Go(func() error { return play(d.primary, from, to) })
		pair.Go(func() error { return play(d.standby, from, to) })
		return pair.Wait()
	}
	if err := both(0, length/2); err != nil {
		return err
	}
	time.Sleep(time.Until(start.Add(length / 2)))
	if err := d.failOver(); err != nil {
		return err
	}
	return both(time.Since(start), length)
}

// failOver takes the primary's disk at the worst time. With the standby cut off, the primary
// restarts, and so shows commits that only it has. It comes back as the new primary's standby.
func (d databases) failOver() error {
	const moment = 3 * time.Second
	if err := errors.Join(d.primary.Await(), d.standby.Await()); err != nil {
		return err
	}
	time.Sleep(moment)
	defer d.primary.struck(failOver)()
	if err := d.standby.unplug(); err != nil {
		return err
	}
	time.Sleep(moment)
	d.primary.Kill()
	if err := errors.Join(d.primary.Start(), d.primary.Await()); err != nil {
		return err
	}
	time.Sleep(moment)
	d.primary.Kill()
	return errors.Join(os.Remove(filepath.Join(d.primary.Disk, "global", "pg_control")),
		d.standby.plugIn(), d.standby.Await(), d.standby.query("select pg_promote()"), d.primary.Start(), d.primary.Await())
}
