//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"lanternpost/bench/blackbox/internal/check"
	"lanternpost/bench/blackbox/internal/lab"
	"lanternpost/lab/journal"
)

type runCommand struct {
	planFlags
	lab.Conditions
	Inside bool `hidden:""`
}

// Run starts itself again in new namespaces, so that no packet leaves and no process outlives it.
func (c runCommand) Run() error {
	plan := c.plan()
	plan.Conditions = c.Conditions
	if c.Inside {
		return playAlone(plan)
	}
	if err := os.Mkdir(c.Dir, 0o711); err != nil {
		return err
	}
	inside := exec.Command("/proc/self/exe", append(os.Args[1:], "--inside")...)
	inside.Stdout, inside.Stderr = os.Stdout, os.Stderr
	inside.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:   syscall.CLONE_NEWPID | syscall.CLONE_NEWIPC,
		Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS,
	}
	if err := inside.Run(); err != nil {
		return err
	}
	return checkCommand{[]string{plan.Record(0)}, plan.Untimed}.Run()
}

// playAlone sees the whole record as it grows, so it need not wait for fixed times.
func playAlone(plan *lab.Plan) error {
	if err := plan.Write(); err != nil {
		return err
	}
	if err := plan.Wire(); err != nil {
		return err
	}
	m, err := boot(plan, 0, filepath.Join(plan.Dir, "disks"))
	if err != nil {
		return err
	}
	founding, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	if _, err := m.launched.AwaitConsensus(founding); err != nil {
		return err
	}
	fmt.Printf("The first consensus came after %v.\n", time.Since(m.observer.began).Round(time.Second))

	if err := printLoad(plan, func() error { return m.play(time.Now()) }); err != nil {
		return err
	}
	if err := await(plan, check.Stuck, check.Lost); err != nil {
		return err
	}
	m.endClients()
	erased := time.Now().Add(check.Erasing)
	if err = await(plan, check.Lost); err == nil && plan.Replicas > 0 && plan.Untimed {
		err = awaitErasing(plan)
	} else if plan.Replicas > 0 {
		time.Sleep(time.Until(erased)) // so that the last deletions fall due
	}
	return errors.Join(err, m.observer.end(), m.end())
}

// printLoad prints how much of their caps the relays of each role used during work.
func printLoad(plan *lab.Plan, work func() error) error {
	relays := lab.With(plan.Hosts, lab.Entry, lab.Middle, lab.Exit)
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

// await returns once the record has kept the rules twice in a row and the services have caught up, or the drain is over.
func await(plan *lab.Plan, rules ...check.Rule) error {
	read := 0
	for start, kept := time.Now(), 0; kept < 2 && time.Since(start) < plan.Drain; {
		time.Sleep(2 * time.Second)
		events, err := journal.Load(plan.Record(0))
		if err != nil {
			return err
		}
		verdict, before := check.Record(events), read
		read = verdict.Counts["message and attachment bytes checked"]
		kept++
		if read != before || slices.ContainsFunc(rules, func(rule check.Rule) bool { return verdict.Violations[rule] != nil }) {
			kept = 0
		}
	}
	return nil
}

// awaitErasing stands for the rule that bounds the time of erasing. It fails only if that never ends.
func awaitErasing(plan *lab.Plan) error {
	for start := time.Now(); ; time.Sleep(time.Second) {
		events, err := journal.Load(plan.Record(0))
		if err != nil {
			return err
		}
		if err = check.Erased(events, start); err == nil || time.Since(start) > plan.Patience() {
			return err
		}
	}
}
