package replay

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/lab/memnet"
	"lanternpost/lab/netem"
	"lanternpost/lab/scenario"
)

// meter takes a run's counts, once a second.
type meter struct {
	carried        atomic.Int64 // payload bytes read by senders and destinations
	tcpUp, tcpDown atomic.Int64 // bytes of competing flows
	paths          sync.Map     // by user

	links    []Link // their names and rates
	machines []memnet.HostCounters
	seconds  []second

	mu       sync.Mutex
	zero     time.Time
	failures []Failure
	drills   []Drill
}

// second is what happened in one second.
type second struct {
	carried, tcpUp, tcpDown int64
	links                   []Counts // as meter.links
}

// Counts are what a host or a trunk did in some period.
type Counts struct {
	netem.Usage
	Datagrams   int64 // sent
	SocketDrops int64
	// The rest are a relay's.
	Resent      int64 // packets, on links
	CellsResent int64 // end to end
	CellDrops   int64 // for a full queue or cache
	Refusals    int64 // for load
	CellBytes   int64 // the most that a sample found
}

func (c *Counts) merge(d Counts) {
	c.Add(d.Usage)
	c.Datagrams += d.Datagrams
	c.SocketDrops += d.SocketDrops
	c.Resent += d.Resent
	c.CellsResent += d.CellsResent
	c.CellDrops += d.CellDrops
	c.Refusals += d.Refusals
	c.CellBytes = max(c.CellBytes, d.CellBytes)
}

// Failure is a circuit that broke, or was never established.
type Failure struct {
	At          time.Duration
	Stream      string
	Established bool
	Err         error
}

func (m *meter) elapsed() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.zero)
}

func (m *meter) failure(stream string, established bool, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.zero.IsZero() && !errors.Is(err, context.Canceled) {
		m.failures = append(m.failures, Failure{time.Since(m.zero), stream, established, err})
	}
}

func (m *meter) start(w *world) {
	for i, h := range w.hosts {
		m.links = append(m.links, Link{Name: h.Name, Kind: h.Kind, Mbit: h.Mbit, host: i})
	}
	for _, t := range w.scenario.Trunks {
		if !slices.ContainsFunc(m.links, func(l Link) bool { return l.Name == t.Name }) {
			m.links = append(m.links, Link{Name: t.Name, Kind: trunkKind, host: t.Host})
		}
	}
	m.machines = make([]memnet.HostCounters, len(w.hosts))
	m.sample(w)
	m.seconds = nil
	m.mu.Lock()
	defer m.mu.Unlock()
	m.zero = time.Now()
}

const trunkKind scenario.Kind = "trunk"

func (m *meter) sample(w *world) {
	s := second{carried: m.carried.Swap(0), tcpUp: m.tcpUp.Swap(0), tcpDown: m.tcpDown.Swap(0)}
	for _, l := range m.links {
		if l.Kind == trunkKind {
			s.links = append(s.links, Counts{Usage: w.topology.Trunk(l.host).TakeUsage()})
		} else {
			s.links = append(s.links, m.take(w.hosts[l.host]))
		}
	}
	m.seconds = append(m.seconds, s)
}

// take returns a host's counts since the last sample.
func (m *meter) take(h *host) Counts {
	machine, was := h.machine.Counters(), m.machines[h.index]
	m.machines[h.index] = machine
	c := Counts{Usage: h.world.topology.Link(h.index).TakeUsage(), Datagrams: machine.Datagrams - was.Datagrams, SocketDrops: machine.SocketDrops - was.SocketDrops}
	if r := h.relay.Load(); r != nil {
		now, was := r.Stats(), r.sampled
		r.sampled = now
		c.Resent, c.CellsResent = int64(now.PacketsResent-was.PacketsResent), int64(now.CellsResent-was.CellsResent)
		c.CellDrops = int64(now.Drops.QueueFull + now.Drops.ReorderCache - was.Drops.QueueFull - was.Drops.ReorderCache)
		c.Refusals, c.CellBytes = int64(now.Refusals.Overloaded-was.Refusals.Overloaded), int64(now.CellBytes)
	}
	return c
}

func (m *meter) result(w *world) *Result {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Result{Scenario: w.scenario, Failures: slices.Clone(m.failures), Drills: slices.Clone(m.drills), Distance: w.distance(), Least: w.leastWaits(), Trace: w.network.Trace(), links: m.links, seconds: m.seconds}
}
