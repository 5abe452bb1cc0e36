package machine

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/lab/fault"
	"lanternpost/lab/procfs"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/node"
	"lanternpost/lab/testnet/report"
	"lanternpost/lab/traffic"
)

const (
	// sampleInterval bounds what a killed node takes with it of its counts.
	sampleInterval = 2 * time.Second
	// clockMargin covers the difference between machines' clocks.
	clockMargin = 2 * time.Second
	finishLimit = 2 * time.Minute
	lastWords   = 3 * time.Second
)

// Play runs the plan's traffic and faults from zero, stops the machine, and returns its record.
func (m *Machine) Play(ctx context.Context, zero time.Time) (*report.Record, error) {
	defer m.Stop()
	m.update(func() { m.zero, m.record.Zero, m.record.Cores = zero, zero, runtime.NumCPU() })
	m.tell(node.Order{Zero: zero})
	if err := m.launch(scenario.Client); err != nil {
		return nil, err
	}
	last := zero.Add(m.Plan.Length())
	whole, finish := context.WithDeadline(ctx, last.Add(time.Duration(m.Plan.Drain)))
	defer finish()
	var faults sync.WaitGroup
	schedule := m.Plan.FaultsByHost()
	for _, h := range m.hosts {
		faults.Go(func() { m.inflict(whole, h, schedule, zero) })
	}
	var steps sync.WaitGroup
	steps.Go(func() { m.meterSteps(ctx, zero) })
	m.meter(ctx, zero, last)
	steps.Wait()
	if m.Plan.Machines == 1 { // otherwise users elsewhere may still need this machine
		faults.Wait()
		_ = m.awaitAll(whole, m.ofKind(scenario.Client), func(h *host) bool { return h.done })
		finish()
	}
	<-whole.Done()
	faults.Wait()
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	m.conclude(ctx)
	m.Stop()
	return m.record, m.fold()
}

func (m *Machine) tell(order node.Order) {
	for _, h := range m.hosts {
		h.tell(order)
	}
	m.carrier.tell(order)
}

func (m *Machine) awaitAll(ctx context.Context, hosts []*host, reached func(*host) bool) error {
	return m.await(ctx, func() bool { return !slices.ContainsFunc(hosts, func(h *host) bool { return !reached(h) }) })
}

// inflict applies one host's faults, each at its time.
func (m *Machine) inflict(ctx context.Context, h *host, schedule []scenario.Fault, zero time.Time) {
	own := slices.DeleteFunc(slices.Clone(schedule), func(f scenario.Fault) bool { return f.Host != h.index })
	_ = fault.Play(ctx, own, zero, func(f scenario.Fault) error {
		m.Logger.Debug("fault", "at", f.At, "action", f.Action, "host", h.node.Name, "value", f.Value)
		apply := h.apply
		if zero.Add(f.At).Before(m.started) {
			apply = h.recall
		}
		if err := apply(f); err != nil {
			m.problem(fmt.Errorf("could not %s %s: %w", f.Action, h.node.Name, err))
		}
		return nil // others depend on this machine, so it plays on
	})
}

// meter has the nodes report their use at each change of epoch, and in between, until the last send.
func (m *Machine) meter(ctx context.Context, zero, last time.Time) {
	traffic.Sleep(ctx, time.Until(zero))
	m.tell(node.Order{Sample: new(node.WarmingUp)})
	cpu := node.CPUTime()
	before := procfs.MachineTicks()
	defer m.meterNetwork()()
	for from := time.Now(); from.Before(last) && ctx.Err() == nil; {
		changed, period := m.Tracker.Changed(), node.Period(0)
		if doc := m.Tracker.Current(); doc != nil {
			period = node.Period(doc.Epoch)
		}
		select {
		case <-changed:
		case <-time.After(min(sampleInterval, time.Until(last))):
		case <-ctx.Done():
		}
		m.tell(node.Order{Sample: &period})
		now := time.Now()
		busy, stolen := procfs.MachineTicks().SharesSince(before)
		m.update(func() {
			m.record.Periods[int64(period)] += now.Sub(from)
			m.record.CPU, m.record.Busy, m.record.Stolen = node.CPUTime()-cpu, busy, stolen
		})
		from = now
	}
}

// meterNetwork counts the machine's own packets and drops, until the function that it returns is called.
func (m *Machine) meterNetwork() func() {
	var ports []uint16
	for _, h := range m.ofKind(scenario.Relay) {
		ports = append(ports, h.node.Addr.Port())
	}
	before := procfs.ReadNetwork(ports)
	return func() {
		counted := procfs.ReadNetwork(ports).Since(before)
		m.update(func() {
			m.record.Packets, m.record.Drops = counted.Packets[interfaceOf(m.Addresses[m.Index])], counted.Drops
		})
	}
}

// interfaceOf names the interface that has an address, or nothing for loopback.
func interfaceOf(address netip.Addr) string {
	interfaces, _ := net.Interfaces() // without them, no packets are reported
	for _, i := range interfaces {
		addresses, _ := i.Addrs()
		if !address.IsLoopback() && slices.ContainsFunc(addresses, func(a net.Addr) bool { return strings.HasPrefix(a.String(), address.String()+"/") }) {
			return i.Name
		}
	}
	return ""
}

// conclude takes the last samples, stops the clients, and has each service read all
// that its inbox holds, which is then at least what was acknowledged.
func (m *Machine) conclude(ctx context.Context) {
	var running []*host
	for _, h := range m.hosts {
		if !h.condition.Paused {
			running = append(running, h)
			h.tell(node.Order{Sample: new(node.Draining)})
		}
	}
	brief, cancel := context.WithTimeout(ctx, lastWords)
	defer cancel()
	_ = m.awaitAll(brief, running, func(h *host) bool { return h.sampled == node.Draining })
	for _, h := range m.ofKind(scenario.Client) {
		h.Kill()
	}
	if m.Plan.Machines > 1 {
		traffic.Sleep(ctx, time.Until(m.zero.Add(m.Plan.Length()+time.Duration(m.Plan.Drain)+lastWords+clockMargin)))
	}

	inboxes := m.ofKind(scenario.Destination, scenario.Service)
	for _, h := range inboxes {
		if err := errors.Join(h.apply(scenario.Fault{Action: scenario.Resume}), h.Start()); err != nil {
			m.problem(err)
		}
		h.tell(node.Order{Finish: true})
	}
	ctx, cancel = context.WithTimeout(ctx, finishLimit)
	defer cancel()
	if err := m.awaitAll(ctx, inboxes, func(h *host) bool { return h.done }); err != nil {
		m.problem(fmt.Errorf("a service did not finish reading: %w", err))
	}
}

// fold reads the journals side by side, since each takes seconds.
func (m *Machine) fold() error {
	var folding errgroup.Group
	folding.SetLimit(runtime.NumCPU())
	for _, h := range m.ofKind(scenario.Client, scenario.Destination, scenario.Service) {
		folding.Go(func() (err error) {
			part := report.NewRecord(m.record.Plan, m.Index)
			if part.Zero = m.zero; h.node.Kind == scenario.Client {
				err = part.AddClient(m.Plan, h.index, h.path("journal"))
			} else {
				err = part.AddService(h.path("journal"))
			}
			m.update(func() { m.record.Absorb(part) })
			return err
		})
	}
	return folding.Wait()
}
