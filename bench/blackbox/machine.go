//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"lanternpost/bench/blackbox/internal/actor"
	"lanternpost/bench/blackbox/internal/lab"
	"lanternpost/lab/fault"
	"lanternpost/lab/journal"
	launcher "lanternpost/lab/testnet/machine"
)

const (
	warmUp = 8 * time.Second // of load before the first fault
	calm   = 5 * time.Second // of load after the last
)

// machine runs the hosts that a plan gives it.
type machine struct {
	plan     *lab.Plan
	index    int
	hosts    []*lab.Host
	log      journal.Log
	launched *launcher.Machine
	observer *observer // only on the first
	programs []*fault.Process
	apps     []*fault.Host
}

// boot starts all but the clients. A record that exists already means that the power was cut.
func boot(plan *lab.Plan, index int, disks string) (*machine, error) {
	m := &machine{plan: plan, index: index, hosts: plan.On(index)}
	_, err := os.Stat(plan.Record(index))
	rebooted := err == nil
	if rebooted && index == 0 {
		return nil, errors.New("the first machine has played this plan before, and cannot resume it")
	}
	if m.log, err = journal.Open(plan.Record(index)); err != nil {
		return nil, err
	}
	if rebooted {
		m.note(journal.Rebooted)
	}
	if m.launched, err = plan.Start(index, disks, m.log); err == nil && index == 0 {
		m.observer, err = observe(plan, m.log)
	}
	return m, err
}

func (m *machine) note(kind journal.Kind) {
	for _, h := range m.hosts {
		m.log.For(h.Name).Add(journal.Event{Kind: kind})
	}
}

// play starts the clients and inflicts the faults. It returns when the load ends.
func (m *machine) play(start time.Time) error {
	plan, storm := m.plan, start.Add(warmUp)
	until := storm.Add(plan.For + calm)
	if err := plan.NameEntries(); err != nil {
		return err
	}
	var inboxes []actor.Inbox
	for _, h := range lab.With(plan.Hosts, lab.Inbox) {
		inboxes = append(inboxes, actor.Inbox{Name: h.Name, Address: fmt.Sprint(h.Key(), "@", h.Front())})
	}
	for _, h := range lab.With(m.hosts, lab.Source) {
		h.Command = func() []string {
			return act{Record: plan.Record(m.index), Host: h.Name, Sources: &actor.Sources{
				Index: slices.Index(plan.Hosts, h), Network: plan.ClientsFile(), Disk: h.Disk, Inboxes: inboxes,
				Users: plan.Users, Uploaders: plan.Bulk, From: start, Until: until, OverFile: plan.OverFile(), Synced: plan.Harsh || !plan.Alone(),
			}}.command()
		}
		if err := h.Start(); err != nil {
			return err
		}
	}
	for _, h := range lab.With(m.hosts, lab.Proxy) {
		programs, err := h.Launch(act{Record: plan.Record(m.index), Host: h.Name, Programs: &actor.Programs{
			Proxy: h.ProxyAddress(), Destination: plan.Destination(), Chats: plan.Users, Bulk: plan.Bulk, Until: until,
			Seed: fmt.Sprint(plan.Seed, h.Name, time.Since(start).Truncate(time.Second)), // new connections after a power cut
		}}.command(), func(error) {}) // they end with their last connection
		if err := errors.Join(err, h.Start()); err != nil {
			return err
		}
		m.programs = append(m.programs, programs)
	}
	calmApps, err := m.startApps(inboxes[0], until)
	if err != nil {
		return err
	}
	err = errors.Join(plan.Storm(m.index, storm), calmApps())
	if err != nil || plan.Once {
		time.Sleep(calm)
		return errors.Join(err, os.WriteFile(plan.OverFile(), nil, 0o600))
	}
	time.Sleep(time.Until(until))
	return nil
}

// endClients comes before the end of the rest, so that messages which are still being
// sent do not pass for lost, nor connections which still hang for ended.
func (m *machine) endClients() {
	for _, h := range lab.With(m.hosts, lab.Source) {
		h.Kill()
	}
	for _, app := range m.apps {
		app.Kill()
	}
	for _, programs := range m.programs {
		programs.End(syscall.SIGKILL)
	}
}

func (m *machine) end() error {
	m.launched.Stop()
	if err := m.plan.SearchLogs(m.index); err != nil {
		return err
	}
	m.note(journal.Left)
	return nil
}
