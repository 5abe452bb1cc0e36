package machine

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"lanternpost/lab/fault"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/layout"
	"lanternpost/lab/testnet/node"
	"lanternpost/lab/testnet/plan"
	"lanternpost/lab/testnet/report"
)

// People have a processor each, and an inbox has a machine. So a client host with more than crowdUsers
// gets a thread for every so many, and the machine's heavy hosts then go before its light ones.
// A fast relay is heavy too: with a light one's share it would starve first, and most circuits cross one.
const (
	crowdUsers, fastMbit = 500, 100
	heavyNiceness        = -5
)

// host is one local host, through all of its lives.
type host struct {
	fault.Host
	machine *Machine
	index   int
	node    layout.Node
	latest  atomic.Pointer[process]

	// Under the machine's lock.
	condition   plan.Condition
	disksLost   uint64
	ready, done bool
	unopened    int
	sampled     node.Period
	record      *report.HostRecord
	counts      map[string]float64 // of this life
	step        hostStep
}

func newHost(m *Machine, index int) *host {
	h := &host{machine: m, index: index, node: m.Network.Nodes[index], record: &report.HostRecord{Sending: map[int64]report.Use{}}}
	h.condition, m.record.Hosts[index] = m.Plan.Healthy(index), h.record
	h.Spawn, h.Link, h.Disk, h.Backup = h.spawn, h.setLink, m.Disk(index), h.path("backup")
	return h
}

func (h *host) path(name string) string {
	return filepath.Join(h.machine.Dir, "hosts", h.node.Name, name)
}

func (h *host) spawn() (*fault.Process, error) {
	m := h.machine
	if m.ctx.Err() != nil {
		return nil, nil
	}
	err := os.MkdirAll(h.path(""), 0o755)
	if _, missing := os.Stat(h.Disk); err == nil && errors.Is(missing, fs.ErrNotExist) {
		err = m.Network.Write(h.Disk, h.node)
	}
	if err == nil && h.node.Kind == scenario.Client {
		err = m.saveNetworkFile(filepath.Join(h.Disk, layout.NetworkFile))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", h.node.Name, err)
	}
	spec := node.Spec{
		Index: h.index, Host: h.node.Host, Addr: h.node.Addr, Disk: h.Disk, Atlas: filepath.Join(m.Dir, atlasFile),
		Plan: m.PlanDir, Journal: h.path("journal"), Watched: m.Page != "" || m.Plan.Machines > 1, Lanes: m.Plan.Lanes,
		LargeSegments: m.Plan.LargeSegments, BelieveFounders: m.Plan.BelieveFounders,
		Durable: m.Plan.Suffers(h.index, scenario.Restart, scenario.Restore), KeepAll: m.Plan.LosesDisk(h.index),
	}
	if m.Plan.SpareWeights {
		spec.SparePeriod = time.Duration(m.Plan.Epoch)
	}
	m.update(func() {
		spec.Zero, spec.Link, spec.DisksLost = m.zero, h.condition.Link, h.disksLost
		spec.OpenBy = m.openBy
		h.done, h.sampled = false, node.WarmingUp
	})
	if m.Logger.Enabled(m.ctx, slog.LevelDebug) {
		spec.LogLevel = slog.LevelDebug
	}
	if m.Profile {
		spec.Profiles = h.path("")
	}
	environment := []string{fmt.Sprint("GOMAXPROCS=", h.threads())}
	ended := h.ended
	if h.node.Zone != "" && runtime.GOOS == "linux" { // a peer keeps nothing in memory from one life to the next, as after a reboot
		memory, err := os.MkdirTemp("/dev/shm", "lanternpost-testnet")
		if err != nil {
			return nil, err
		}
		environment, ended = append(environment, "RUNTIME_DIRECTORY="+memory), func(crash error) {
			_ = os.RemoveAll(memory) // it is small
			h.ended(crash)
		}
	}
	p, err := startProcess(spec, h.path("log"), environment, h.hear, ended)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", h.node.Name, err)
	}
	if h.machine.usersPerClient() > crowdUsers && h.heavy() {
		_ = syscall.Setpriority(syscall.PRIO_PGRP, p.PID, heavyNiceness) // only root may
	}
	h.latest.Store(p)
	return p.Process, nil
}

func (h *host) heavy() bool {
	if h.node.Kind == scenario.Relay {
		return h.node.Mbit >= fastMbit
	}
	return h.node.Kind != scenario.Authority
}

// usersPerClient is how many people a client host draws for itself, or 0.
func (m *Machine) usersPerClient() int {
	if crowd := m.Plan.Crowd; crowd != nil && crowd.Clients > 0 {
		return crowd.Users / crowd.Clients
	}
	return 0
}

// threads is how many a node runs at once. Spare ones spin, and a machine has dozens of nodes.
func (h *host) threads() int {
	const forServers = 4
	if h.node.Kind == scenario.Client { // one, as the proxy has, unless it has a crowd to serve
		return min(1+h.machine.usersPerClient()/crowdUsers, runtime.NumCPU())
	}
	if h.node.Zone != "" {
		return min(2*forServers, runtime.NumCPU())
	}
	return min(forServers, runtime.NumCPU())
}

func (h *host) tell(order node.Order) {
	if p := h.latest.Load(); p != nil {
		p.tell(order)
	}
}

func (h *host) apply(f scenario.Fault) error {
	h.note(f)
	return h.Apply(f)
}

func (h *host) note(f scenario.Fault) {
	h.machine.update(func() {
		h.condition = h.condition.After(f)
		if f.Action == scenario.Wipe || f.Action == scenario.Restore {
			h.disksLost++
		}
	})
}

func (h *host) setLink(scenario.Fault) error {
	var order node.Order
	h.machine.update(func() { order.Link = new(h.condition.Link) })
	h.tell(order)
	return nil
}

// recall takes up a fault from before the machine was started again, whose effect on the disk is there already.
func (h *host) recall(f scenario.Fault) error {
	h.note(f)
	switch f.Action {
	case scenario.Backup:
		return nil
	case scenario.Wipe, scenario.Restore:
		f.Action = scenario.Restart
	}
	return h.Apply(f)
}

func (h *host) hear(notice node.Notice) {
	h.machine.update(func() {
		h.ready, h.done = h.ready || notice.Ready, h.done || notice.Done
		if notice.Ready || notice.Unopened > 0 {
			h.unopened = notice.Unopened
		}
		if drills := h.machine.record.Drills; notice.Drill != nil {
			drills[h.index] = append(drills[h.index], *notice.Drill)
		}
		if notice.Sample != nil {
			h.count(notice.Sample)
			h.step.add(notice.Sample)
			h.machine.live.add(h.node.Host, notice.Sample, time.Now())
		}
	})
}

func (h *host) count(s *node.Sample) {
	r := h.record
	h.sampled, r.PeakRSS = s.Period, max(r.PeakRSS, s.PeakRSS)
	if s.Relay != nil {
		h.counts, r.ReorderPeak = flatten(s.Relay), max(r.ReorderPeak, int64(s.Relay.PeakReorderBytes))
	}
	switch s.Period {
	case node.WarmingUp:
	case node.Draining:
		r.Draining.Add(s.Usage)
	default:
		use := r.Sending[int64(s.Period)]
		use.Add(s.Usage)
		use.Datagrams, use.Resent = use.Datagrams+s.Datagrams, use.Resent+s.Resent
		if s.Relay != nil {
			use.ExitCircuits = s.Relay.ExitCircuits
		}
		r.Sending[int64(s.Period)] = use
		r.CPU += s.CPU
	}
}

// flatten names each number in a JSON-able value by its path.
func flatten(value any) map[string]float64 {
	var tree any
	text, _ := json.Marshal(value) // it came as JSON
	_ = json.Unmarshal(text, &tree)
	numbers := map[string]float64{}
	var walk func(path string, value any)
	walk = func(path string, value any) {
		switch value := value.(type) {
		case float64:
			if value != 0 {
				numbers[path[1:]] = value
			}
		case map[string]any:
			for name, item := range value {
				walk(path+"."+name, item)
			}
		}
	}
	walk("", tree)
	return numbers
}

func (h *host) ended(crash error) {
	h.machine.update(func() {
		if h.record.Counts == nil {
			h.record.Counts = map[string]float64{}
		}
		for name, count := range h.counts {
			h.record.Counts[name] += count
		}
		h.counts, h.done, h.sampled = nil, true, node.Draining // nothing more will come
	})
	if crash != nil {
		h.machine.problem(fmt.Errorf("%s ended by itself (%w); its log is %s", h.node.Name, crash, h.path("log")))
	}
}
