//go:build linux

package lab

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/lab/journal"
	"lanternpost/lab/postgres"
	"lanternpost/lab/scenario"
)

// databases are the PostgreSQL servers. The first inbox uses a primary with a
// synchronous standby, and any others. The second uses lone servers, which can get old disks.
type databases struct {
	primary, standby *Host
	others, lone     []*Host
}

func (p *Plan) databases() databases {
	hosts := With(p.Hosts, Database)
	if p.Spread {
		return databases{hosts[0], hosts[1], hosts[3:4], []*Host{hosts[2], hosts[4]}}
	}
	return databases{hosts[0], hosts[1], nil, hosts[2:]}
}

// Shards is how many shards each inbox has.
func (p *Plan) Shards() int {
	if p.Postgres == "" {
		return max(1, 2*p.Replicas)
	}
	return len(p.databases().lone)
}

func (d databases) paired(h *Host) bool { return h == d.primary || h == d.standby }

func (h *Host) server() postgres.Server {
	return postgres.Server{Bin: h.plan.Postgres, Data: h.Disk, Host: h.IP.String(), Port: int(h.Port)}
}

// databaseSettings returns the lines of an inbox's settings that name its servers.
func (p *Plan) databaseSettings(inbox *Host) []byte {
	url := func(servers ...postgres.Server) string {
		return strconv.Quote(postgres.URL("postgres", servers...) + "&sslmode=disable&standby=none") // a promoted standby has none of its own
	}
	d := p.databases()
	first, others := url(d.primary.server(), d.standby.server()), d.others
	if inbox != With(p.Hosts, Inbox)[0] {
		first, others = url(d.lone[0].server()), d.lone[1:]
	}
	var more []string
	for _, h := range others {
		more = append(more, url(h.server()))
	}
	return fmt.Appendf(nil, "postgres = %s\nmore_postgres = [%s]", first, strings.Join(more, ", "))
}

// useDatabase points an inbox's settings at its servers, if the run has any.
func (h *Host) useDatabase() error {
	path := filepath.Join(h.folder, "inbox.toml")
	text, err := os.ReadFile(path)
	if err != nil || h.plan.Postgres == "" {
		return err
	}
	return os.WriteFile(path, bytes.Replace(text, []byte(`postgres = ""`), h.plan.databaseSettings(h.inbox()), 1), 0o600)
}

// giveUpDatabase does what the second inbox's operator would, so that it may begin anew on a server that comes back empty.
func (h *Host) giveUpDatabase() (err error) {
	for _, user := range h.plan.Hosts {
		if h.Role == Database && (user.Role == Inbox || user.Role == Process) && user.inbox() != With(h.plan.Hosts, Inbox)[0] && user.folder != "" {
			err = errors.Join(err, os.RemoveAll(filepath.Join(user.folder, "database.count")))
		}
	}
	return err
}

func (h *Host) startDatabase() error {
	if err := h.equip(h.Host); err != nil {
		return err
	}
	h.Command, h.Signalled, h.Disk = h.databaseCommand, h.signalBackends, filepath.Join(h.folder, "data")
	return errors.Join(h.Start(), h.Await())
}

// initDatabase leaves the standby's disk empty, so that it copies the primary's when it starts.
func (h *Host) initDatabase() error {
	p, server, settings := h.plan, h.server(), []string{"dynamic_shared_memory_type = sysv"} // which ends with the run's namespace
	if err := server.Claim(); err != nil || h == p.databases().standby {
		return err
	}
	if h == p.databases().primary {
		settings = append(settings, "synchronous_standby_names = '*'")
	}
	return server.Init(settings...)
}

// databaseCommand first fills an empty disk from the other server of the pair, as its standby.
func (h *Host) databaseCommand() []string {
	d := h.plan.databases()
	if h == d.primary {
		return h.server().Command(d.standby.server())
	}
	return h.server().Command(d.primary.server())
}

// signalBackends reaches a server's other processes. Each has a session of its own, and works in the data folder.
// A kill returns once all are gone, since no server starts while one of them holds the shared memory.
func (h *Host) signalBackends(signal syscall.Signal) {
	for again := true; again; {
		again = false
		links, _ := filepath.Glob("/proc/[0-9]*/cwd") // the pattern is sound
		for _, link := range links {
			folder, _ := os.Readlink(link)
			if pid, err := strconv.Atoi(filepath.Base(filepath.Dir(link))); err == nil && folder == h.Disk {
				_ = syscall.Kill(pid, signal) // it may have ended
				again = signal == syscall.SIGKILL
			}
		}
	}
}

// SearchDatabases records each file of a database server that holds one of the secrets, though its rows are sealed.
func (p *Plan) SearchDatabases(machine int, secrets ...string) (errs error) {
	for _, h := range With(p.On(machine), Database) {
		errs = errors.Join(errs, filepath.WalkDir(h.Disk, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			content, err := os.ReadFile(path)
			for _, secret := range secrets {
				if bytes.Contains(content, []byte(secret)) {
					h.Log.Add(journal.Event{Kind: journal.Logged, Text: path + " holds " + secret})
				}
			}
			return err
		}))
	}
	return errs
}

// Await returns once a database server answers.
func (h *Host) Await() error { return h.server().Await() }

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
	defer d.primary.struck("lost primary")()
	if err := d.standby.do(scenario.Cut); err != nil {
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
		d.standby.do(scenario.Heal), d.standby.Await(), d.standby.server().Promote(), d.primary.Start(), d.primary.Await())
}
