package inboxcmd

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/cli/console"
)

// leastClockError is the difference between machines that is worth a line.
const leastClockError = 10 * time.Second

func clockLines(machines []inbox.MachineStatus) (lines []string) {
	for _, m := range machines {
		ahead, side := time.Duration(m.ClockAheadSeconds)*time.Second, "ahead of"
		if ahead < 0 {
			side = "behind"
		}
		if ahead.Abs() >= leastClockError {
			lines = append(lines, fmt.Sprintf("clock      %s is about %v %s the others; check every machine's clock, since each dates the messages of the shards that it leads",
				m.Peer, ahead.Abs().Round(leastClockError), side))
		}
	}
	return lines
}

func machineLines(all inbox.Replication) (lines []string) {
	switch {
	case all.Settled:
		lines = append(lines, "moves      none")
	case len(all.Moves) == 0:
		lines = append(lines, "moves      waiting for what the notices and problems name")
	}
	for _, m := range all.Moves {
		lines = append(lines, fmt.Sprintf("moves      shard %d from %s to %s, for %s", m.Shard, m.From, m.To, m.Reason))
	}
	for _, m := range all.Machines {
		if m.Self {
			lines = slices.Insert(lines, 0, "asked      "+m.Peer)
		}
		if m.Zone != "" {
			m.Peer += " in " + m.Zone
		}
		if m.Silent {
			m.State += fmt.Sprintf(", silent for %v", time.Duration(m.SilentSeconds)*time.Second)
		}
		lines = append(lines, fmt.Sprintf("machine    %s: %s; holds %d shards, and leads %d", m.Peer, m.State, m.Copies, m.Leads))
	}
	for _, notice := range all.Notices {
		lines = append(lines, "notice     "+notice+".")
	}
	return lines
}

// askMachines returns where the running peers are reached, which the settings alone do not say.
func askMachines(ctx context.Context, cfg inbox.Config, connect func(inbox.Config) (*inbox.Remote, error)) ([]inbox.MachineStatus, error) {
	if len(cfg.Peers) == 0 {
		return nil, nil
	}
	remote, err := connect(cfg)
	if err != nil {
		return nil, err
	}
	defer remote.Close()
	all, err := remote.Replicas(ctx)
	return all.Machines, err
}

// printShards fails if one cannot serve.
func printShards(ctx context.Context, remote *inbox.Remote) error {
	all, err := remote.Replicas(ctx)
	if err == nil && len(all.Shards) > 0 {
		err = printReplicas(all)
	}
	if all.Waits == nil {
		return err
	}
	return cmp.Or(err, printWaits(*all.Waits))
}

func printWaits(waits inbox.Waits) error {
	const stalled = 30 * time.Second // longer than any source stays with one connection
	longest := time.Duration(waits.Seconds) * time.Second
	err := console.PrintLine("problem    %s: sources wait up to %v for their receipts\n"+
		"           To do: if it lasts, check the machines' CPUs and disks, or add machines. Nothing is lost meanwhile.", shardList(waits.Shards), longest)
	if err == nil && longest >= stalled {
		return fmt.Errorf("a shard has kept its sources waiting for %v", longest)
	}
	return err
}

func shardList(shards []int) string {
	return "shard " + strings.ReplaceAll(strings.Trim(fmt.Sprint(shards), "[]"), " ", ", ")
}

func printReplicas(all inbox.Replication) error {
	limits := all.Limits
	lines, leaderless := []string{limitsInForce(limits)}, 0
	for _, name := range slices.Sorted(maps.Keys(limits.Smaller)) {
		lines = append(lines, fmt.Sprintf("settings   %s is smaller on %s, and the largest is in force until every machine runs with the same", name, strings.Join(limits.Smaller[name], ", ")))
	}
	if len(all.Problems)+len(all.Moves) > 0 {
		lines = append(lines, "replicas   in need of time or care, so stop no machine that runs")
	} else {
		lines = append(lines, "replicas   all current")
	}
	lines = slices.Concat(lines, machineLines(all), clockLines(all.Machines))
	for i, shard := range all.Shards {
		var replicas []string
		for _, r := range shard.Replicas {
			replicas = append(replicas, fmt.Sprintf("%s %s, lag %d", r.Peer, r.State, r.Lag))
		}
		if shard.Leader == "" {
			leaderless++
		}
		lines = append(lines, fmt.Sprintf("shard %-4d led by %s; %s", i+1, cmp.Or(shard.Leader, "none"), strings.Join(replicas, "; ")))
	}
	for _, p := range all.Problems {
		shards := "every shard"
		if len(p.Shards) < len(all.Shards) {
			shards = shardList(p.Shards)
		}
		if p.Cause != "" {
			p.What += ": " + p.Cause
		}
		lines = append(lines, fmt.Sprintf("problem    %s: %s", shards, p.What), "           To do: "+p.Remedy+".")
	}
	if err := console.PrintLine("%s", strings.Join(lines, "\n")); err != nil || leaderless == 0 {
		return err
	}
	return fmt.Errorf("%d of %d shards cannot serve", leaderless, len(all.Shards))
}
