// Package testnet runs private Lanternpost networks of real processes on emulated
// links, on one machine or many, without root. docs/testnet.md is its manual.
package testnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternpost/lab/testnet/machine"
	"lanternpost/lab/testnet/plan"
	"lanternpost/lab/testnet/report"
)

const (
	setUpLimit = 10 * time.Minute
	leadTime   = 500 * time.Millisecond // for every client host to learn of time zero
)

// startLocal starts a whole plan on this machine's loopback interface.
func startLocal(cfg machine.Config) (m *machine.Machine, stop func(), err error) {
	first, release, err := reservePorts(cfg.Plan.Ports(), cfg.FoundingPort())
	if err != nil {
		return nil, nil, err
	}
	cfg.Addresses, cfg.FirstPort = []netip.Addr{loopback}, first
	if m, err = machine.Start(cfg); err != nil {
		release()
		return nil, nil, err
	}
	return m, func() { m.Stop(); release() }, nil
}

// Run plays a one-machine plan in cfg.Dir, which it leaves holding the plan and the hosts' logs.
func Run(ctx context.Context, cfg machine.Config) (*report.Report, error) {
	p, logger := cfg.Plan, cfg.Logger
	cfg.PlanDir = filepath.Join(cfg.Dir, "plan")
	if err := p.Write(cfg.PlanDir); err != nil {
		return nil, err
	}
	logger.Info("starting", "hosts", len(p.Hosts), "folder", cfg.Dir)
	m, stop, err := startLocal(cfg)
	if err != nil {
		return nil, err
	}
	defer stop()
	if err := setUp(ctx, m, time.Now().Add(setUpLimit)); err != nil {
		return nil, err
	}
	logger.Info("sending", "for", p.Length().Round(time.Second))
	record, err := m.Play(ctx, time.Now().Add(leadTime))
	if err != nil {
		return nil, err
	}
	return report.New(p, []*report.Record{record})
}

func setUp(ctx context.Context, m *machine.Machine, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	census, err := m.AwaitConsensus(ctx)
	if err != nil {
		return err
	}
	m.Logger.Info("the first consensus is out; opening streams", "relays", census.Listed)
	return m.WarmUp(ctx)
}

// Part plays one machine's part of the plan in cfg.PlanDir. Machines agree on nothing
// but the plan, the list of hosts and time zero. A part that is started again in the
// same folder, as after a power cut, carries on from its disks and journals.
func Part(ctx context.Context, cfg machine.Config, start Start) (_ *report.Record, err error) {
	if cfg.Plan, err = plan.Read(cfg.PlanDir); err != nil {
		return nil, err
	}
	if !start.At.IsZero() && time.Since(start.At) > cfg.Plan.Length()+time.Duration(cfg.Plan.Drain) {
		return nil, fmt.Errorf("a run that starts at %v is already over", start.At.Format(time.RFC3339))
	}
	m, err := machine.Start(cfg)
	if err != nil {
		return nil, err
	}
	defer m.Stop()
	zero, err := start.await(ctx, m)
	if err != nil {
		return nil, err
	}
	cfg.Logger.Info("time zero is set", "unix", zero.Unix())
	// Others depend on this machine, so it plays on whatever went wrong.
	if err := setUp(ctx, m, zero.Add(-leadTime)); err != nil && ctx.Err() == nil {
		m.Warn("not ready at time zero: " + err.Error())
	} else {
		cfg.Logger.Info("ready", "until zero", time.Until(zero).Round(time.Second))
	}
	return m.Play(ctx, zero)
}

// Resolve reads a list of machines: names or IPv4 addresses, apart by commas or spaces.
func Resolve(ctx context.Context, list string) ([]netip.Addr, error) {
	var addresses []netip.Addr
	for _, name := range strings.Fields(strings.ReplaceAll(list, ",", " ")) {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, found[0].Unmap())
	}
	if slices.ContainsFunc(addresses, func(a netip.Addr) bool { return a.IsLoopback() != addresses[0].IsLoopback() }) {
		return nil, errors.New("some of the machines' names give loopback addresses, which the others cannot reach; list addresses instead")
	}
	return addresses, nil
}

// Merge checks the records of the plan in planDir. A folder stands for every record under it.
func Merge(planDir string, paths []string) (*report.Report, error) {
	p, err := plan.Read(planDir)
	if err != nil {
		return nil, err
	}
	var records []*report.Record
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || path != root && !strings.HasSuffix(path, RecordSuffix) {
				return err
			}
			record, err := report.ReadRecord(path)
			records = append(records, record)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("found no file that ends in %s", RecordSuffix)
	}
	return report.New(p, records)
}

// RecordSuffix ends the name of a machine's record.
const RecordSuffix = ".record.gz"
