//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/bench/blackbox/internal/actor"
	"lanternpost/bench/blackbox/internal/lab"
	"lanternpost/lab/fault"
	"lanternpost/lab/journal"
	"lanternpost/lab/scenario"
	"lanternpost/lab/traffic"
)

const (
	programsOfAnApp = 2
	longestCalm     = 8 * time.Second // between the faults of one program
	longestPause    = 3 * time.Second
)

// startApps strikes each program until calm is called. They share their hosts' lines, but keep their disks.
func (m *machine) startApps(inbox actor.Inbox, until time.Time) (calm func() error, _ error) {
	plan, hosts := m.plan, lab.With(m.hosts, lab.Source)
	ctx, stop := context.WithCancel(context.Background())
	var storms errgroup.Group
	calm = func() error { stop(); return storms.Wait() }
	for i := range plan.Apps * programsOfAnApp {
		app := i / programsOfAnApp
		name, h := fmt.Sprint("app", app, ".", i%programsOfAnApp), hosts[app%len(hosts)]
		log := m.log.For(name)
		command := act{Record: plan.Record(m.index), Host: name, App: &actor.App{
			Name: name, Network: plan.ClientsFile(), Inbox: inbox.Address, Dir: filepath.Join(plan.Dir, fmt.Sprint("app", app)), Until: until, OverFile: plan.OverFile(),
		}}.command()
		program := &fault.Host{Spawn: func() (*fault.Process, error) {
			return h.Launch(command, func(crash error) {
				if crash != nil {
					log.Add(journal.Event{Kind: journal.Crashed, Text: fmt.Sprint("it ended by itself: ", crash)})
				}
			})
		}}
		if err := program.Start(); err != nil {
			return nil, errors.Join(err, calm())
		}
		m.apps = append(m.apps, program)
		storms.Go(func() error { return strike(ctx, program, rand.New(rand.NewPCG(plan.Seed, uint64(i))), log) })
	}
	return calm, nil
}

func strike(ctx context.Context, program *fault.Host, rng *rand.Rand, log journal.Log) (err error) {
	upTo := func(limit time.Duration) bool { return traffic.Sleep(ctx, time.Duration(rng.Int64N(int64(limit)))) }
	for err == nil && upTo(longestCalm) {
		if rng.IntN(4) > 0 {
			log.Add(journal.Event{Kind: journal.AppStruck, Text: "kill"})
			err = program.Apply(scenario.Fault{Action: scenario.Restart})
			continue
		}
		log.Add(journal.Event{Kind: journal.AppStruck, Text: "pause"})
		err = program.Apply(scenario.Fault{Action: scenario.Pause})
		upTo(longestPause)
		err = errors.Join(err, program.Apply(scenario.Fault{Action: scenario.Resume}))
	}
	return err
}
