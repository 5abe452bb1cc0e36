//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/bench/audit/internal/actor"
	"lanternpost/bench/audit/internal/check"
	"lanternpost/bench/audit/internal/lab"
	"lanternpost/bench/audit/internal/record"
)

const (
	warmUp = 8 * time.Second // of load before the first fault
	calm   = 5 * time.Second // of load after the last
)

type runCommand struct {
	Program string        `required:"" type:"existingfile" help:"The lanternpost program."`
	Dir     string        `required:"" type:"path" help:"A new folder, for the hosts' disks and logs and the record."`
	Seed    uint64        `default:"1" help:"Of the faults and the connections' sizes."`
	For     time.Duration `default:"90s" help:"How long faults go on."`
	Gap     time.Duration `default:"1s" help:"The mean time between faults."`
	Drain   time.Duration `default:"90s" help:"How long the last answers may take."`
	Users   int           `default:"15" help:"Sources of each inbox on each client host, and chatting programs at each proxy."`
	Bulk    int           `default:"3" help:"How many of those sources upload, and how many more programs transfer in bulk."`
	Inside  bool          `hidden:""`
}

func (c runCommand) recordPath() string { return filepath.Join(c.Dir, "record.jsonl") }

// Run starts itself again in new namespaces, so that no packet leaves and no process outlives it.
func (c runCommand) Run() error {
	if c.Inside {
		return c.play()
	}
	if err := os.Mkdir(c.Dir, 0o700); err != nil {
		return err
	}
	inside := exec.Command("/proc/self/exe", append(os.Args[1:], "--inside")...)
	inside.Stdout, inside.Stderr = os.Stdout, os.Stderr
	inside.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS}
	if err := inside.Run(); err != nil {
		return err
	}
	return checkCommand{c.recordPath()}.Run()
}

func (c runCommand) play() error {
	began := time.Now()
	log, err := record.Open(c.recordPath())
	if err != nil {
		return err
	}
	network, err := lab.Build(c.Program, c.Dir, log)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var services errgroup.Group
	watchers, err := serve(ctx, network, log, &services)
	if err != nil {
		return err
	}
	for watchers[0].Fetch(ctx, "current") == nil {
		if time.Sleep(time.Second); time.Since(began) > 3*time.Minute {
			return errors.New("no first consensus")
		}
	}
	fmt.Printf("The first consensus came after %v.\n", time.Since(began).Round(time.Second))

	until := time.Now().Add(warmUp + c.For + calm)
	if err := c.load(network, until); err != nil {
		return err
	}
	time.Sleep(warmUp)
	if err := printLoad(network, func() error { return network.Storm(c.Seed, c.For, c.Gap) }); err != nil {
		return err
	}
	time.Sleep(time.Until(until))
	if err := c.await(check.Stuck, check.Lost); err != nil {
		return err
	}
	fmt.Printf("The drain took %v.\n", time.Since(until).Round(time.Second))
	// If sources are still sending, their last messages must not pass for lost.
	for _, h := range network.With(lab.Source) {
		h.Kill()
	}
	if err := c.await(check.Lost); err != nil {
		return err
	}
	for _, w := range watchers {
		w.Archive(ctx, int(time.Since(began)/lab.Epoch))
	}
	stop()
	return errors.Join(services.Wait(), network.SearchLogs())
}

// serve starts all but the clients.
func serve(ctx context.Context, network *lab.Network, log record.Log, services *errgroup.Group) (watchers []actor.Watcher, err error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.MustParseAddrPort(lab.Destination)))
	if err != nil {
		return nil, err
	}
	go actor.Destination(listener, log.For("destination"))
	for _, h := range network.With(lab.Authority, lab.Entry, lab.Middle, lab.Exit, lab.Inbox) {
		if err := h.Start(); err != nil {
			return nil, err
		}
	}
	for _, h := range network.With(lab.Authority) {
		w := actor.Watcher{Address: h.IP + lab.AuthorityPort, Log: h.Log}
		go w.Run(ctx)
		watchers = append(watchers, w)
	}
	for _, h := range network.With(lab.Inbox) {
		token, err := os.ReadFile(filepath.Join(h.Dir, "api.token"))
		if err != nil {
			return nil, err
		}
		service := actor.Service{Address: h.IP + lab.APIPort, Token: strings.TrimSpace(string(token)), Log: h.Log}
		services.Go(func() error { return service.Run(ctx) })
	}
	return watchers, nil
}

// load starts the clients.
func (c runCommand) load(network *lab.Network, until time.Time) error {
	for _, h := range network.With(lab.Source) {
		h.Command = func(disksLost int) []string {
			return part{Record: c.recordPath(), Host: h.Name, Sources: &actor.Sources{
				Network: network.File, Disk: h.Disk, Inboxes: network.Inboxes,
				Users: c.Users, Uploaders: c.Bulk, Until: until, Draft: disksLost,
			}}.command()
		}
		if err := h.Start(); err != nil {
			return err
		}
	}
	for i, h := range network.With(lab.Proxy) {
		_, err := h.Launch(part{Record: c.recordPath(), Host: h.Name, Programs: &actor.Programs{
			Proxy: lab.ProxyAddress, Destination: netip.MustParseAddrPort(lab.Destination),
			Chats: c.Users, Bulk: c.Bulk, Seed: c.Seed<<8 | uint64(i), Until: until,
		}}.command())
		if err := errors.Join(err, h.Start()); err != nil {
			return err
		}
	}
	return nil
}

// printLoad prints how much of their caps the relays of each role used during work.
func printLoad(network *lab.Network, work func() error) error {
	relays := network.With(lab.Entry, lab.Middle, lab.Exit)
	bits, caps := map[lab.Role]float64{}, map[lab.Role]float64{}
	count := func(sign float64) (errs error) {
		for _, h := range relays {
			sent, err := h.Sent()
			bits[h.Role] += sign * 8 * float64(sent)
			errs = errors.Join(errs, err)
		}
		return errs
	}
	start := time.Now()
	if err := errors.Join(count(-1), work(), count(+1)); err != nil {
		return err
	}
	for _, h := range relays {
		caps[h.Role] += 1e6 * float64(h.Mbit) * time.Since(start).Seconds()
	}
	use := func(role lab.Role) float64 { return 100 * bits[role] / caps[role] }
	fmt.Printf("Entries sent %.0f%% of their caps, middles %.0f%% and exits %.0f%%, outages included.\n", use(lab.Entry), use(lab.Middle), use(lab.Exit))
	return nil
}

// await returns once the record has kept the rules twice in a row, or the drain is over.
func (c runCommand) await(rules ...check.Rule) error {
	for start, kept := time.Now(), 0; kept < 2 && time.Since(start) < c.Drain; {
		time.Sleep(2 * time.Second)
		events, err := record.Load(c.recordPath())
		if err != nil {
			return err
		}
		broken := check.Record(events).Violations
		if kept++; slices.ContainsFunc(rules, func(rule check.Rule) bool { return broken[rule] != nil }) {
			kept = 0
		}
	}
	return nil
}
