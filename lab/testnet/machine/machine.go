// Package machine runs one machine's part of a plan: it starts a process for each
// host, applies the faults, and keeps the record.
package machine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/hugepages"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
	"lanternpost/lab/fault"
	"lanternpost/lab/history"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/layout"
	"lanternpost/lab/testnet/node"
	"lanternpost/lab/testnet/plan"
	"lanternpost/lab/testnet/report"
)

const (
	atlasFile   = "atlas.json"
	probeLength = 500 * time.Millisecond
)

// Config says which part of which plan to run, and where.
type Config struct {
	Plan *plan.Plan
	// PlanDir is where the plan is stored. Without it the inboxes are plain ones, and no client host runs.
	PlanDir string
	Dir     string // gets a folder for each host
	// Founding, if set, holds the authorities' and relays' disks instead, from one run to the next.
	Founding string

	Addresses []netip.Addr // of every machine
	Index     int
	FirstPort int
	Profile   bool // leave CPU and heap profiles beside each host's log
	// Page, if set, is the address at which to serve the network page.
	Page   string
	Logger *slog.Logger
	// Rig, if set, runs other programs than the testnet's nodes, on lines of its own.
	Rig Rig
}

// Rig fits the launcher to a lab that runs the released commands.
type Rig interface {
	// Amend may change the network's addresses and rules, before anything is written.
	Amend(*layout.Network)
	// Equip gives a local host its program, its link and its disk, before its first start.
	Equip(index int, h *fault.Host) error
}

// Machine is a running part.
type Machine struct {
	// Fixed at construction.
	Config
	Network *layout.Network
	Atlas   *node.Atlas
	Tracker *directory.Tracker // an observer's view of the consensus
	PageURL string             // empty without Config.Page
	started time.Time
	hosts   []*host         // the local ones
	carrier *carrier        // nil without bundles
	ctx     context.Context // ends at Stop
	stop    context.CancelFunc
	working sync.WaitGroup

	mu      sync.Mutex
	zero    time.Time
	openBy  time.Time // when the warm-up must end
	founded time.Time // the start of epoch 1, if it was seen
	record  *report.Record
	live    *live         // nil without Config.Page
	changed chan struct{} // closed at any notice or problem
}

// Start writes the folders that are missing, and starts every host but the clients.
func Start(cfg Config) (_ *Machine, err error) {
	m := &Machine{Config: cfg, started: time.Now(), record: report.NewRecord(cfg.Plan.Fingerprint(), cfg.Index), changed: make(chan struct{})}
	if err := m.describe(); err != nil {
		return nil, err
	}
	if m.usersPerClient() > crowdUsers { // hosts that take turns on a core find the program cold at each turn
		hugepages.UseForProgram()
	}
	m.ctx, m.stop = context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			m.Stop()
		}
	}()
	for i, n := range m.Network.Nodes {
		if m.Plan.Placement[i] != m.Index || (n.Kind == scenario.Client || n.Kind == scenario.Service) && m.PlanDir == "" && m.Rig == nil {
			continue
		}
		h := newHost(m, i)
		if m.hosts = append(m.hosts, h); m.Rig != nil {
			if err := m.Rig.Equip(i, &h.Host); err != nil {
				return nil, err
			}
		}
	}
	if err := m.servePage(); err != nil {
		return nil, err
	}
	if err := m.startSwitch(); err != nil {
		return nil, err
	}
	for _, kind := range []scenario.Kind{scenario.Authority, scenario.Destination, scenario.Service, scenario.Relay} {
		if err := m.launch(kind); err != nil {
			return nil, err
		}
	}
	m.working.Go(func() { _ = m.Tracker.Run(m.ctx) })
	m.working.Go(m.observe)
	m.working.Go(m.pressForConsensus)
	return m, nil
}

// describe works out the whole network, and writes what all local hosts share.
func (m *Machine) describe() error {
	p := m.Plan
	if m.Index < 0 || m.Index >= p.Machines {
		return fmt.Errorf("the plan's machines are numbered 0 to %d, not %d", p.Machines-1, m.Index)
	}
	nodes, err := p.Nodes(m.Addresses, m.FirstPort)
	if err != nil {
		return err
	}
	n := layout.New(p.Seed, nodes, time.Duration(p.Epoch))
	for _, relay := range p.OfKind(scenario.Relay) {
		if p.Joins(relay) {
			n.Probing.FoundingRelays--
		}
	}
	n.Probing.FoundingRelays -= n.Probing.FoundingRelays / 10 // a few lost or starved machines must not hold up the others
	n.Forwarded, n.Rules.SharedSubnets = true, true
	n.Probing.ProbeLength, n.Probing.ProbeInterval = config.Duration(probeLength), p.ProbeInterval
	lone := slices.DeleteFunc(p.OfKind(scenario.Destination), func(host int) bool { return p.Hosts[host].Zone != "" })
	for _, destination := range append(p.Peers(), lone...) { // the first have their prekeys listed whole
		n.Allow(nodes[destination].Addr.Addr(), fmt.Sprint(nodes[destination].Addr.Port()))
	}
	for _, destination := range p.Allow {
		if err := n.AllowText(destination); err != nil {
			return err
		}
	}
	if m.Rig != nil {
		m.Rig.Amend(n)
	}
	charter, err := n.Charter()
	if err != nil {
		return err
	}
	if err := m.claimFounding(nodes); err != nil {
		return err
	}
	m.Network, m.Atlas = n, node.NewAtlas(p.Scenario, n)
	m.Atlas.Direct = !p.Bundles && len(m.Addresses) == 1 && m.PlanDir != "" // without a plan, real clients may join
	if p.Bundles {
		m.Atlas.Switch = m.switchConfig().Addr()
	}
	if m.Tracker, err = directory.NewTracker(directory.TrackerConfig{Authorities: charter.Authorities()}); err != nil {
		return err
	}
	if err := os.MkdirAll(m.Dir, 0o755); err != nil {
		return err
	}
	return errors.Join(m.Atlas.Write(filepath.Join(m.Dir, atlasFile)), m.saveNetworkFile(m.NetworkFile()))
}

// saveNetworkFile writes a file for clients. Once there is a consensus it names
// entries to start from, so that they never contact an authority.
func (m *Machine) saveNetworkFile(path string) error {
	charter, err := m.Network.Charter()
	if err != nil {
		return err
	}
	file := network.File{Authorities: charter.Authorities()}
	if doc := m.Tracker.Current(); doc != nil {
		file.Entries = directory.StartingEntries(doc, rand.New(rand.NewPCG(rand.Uint64(), 0)))
	}
	return file.Save(path)
}

// NetworkFile is what a client of this network needs.
func (m *Machine) NetworkFile() string { return filepath.Join(m.Dir, layout.NetworkFile) }

// Disk is a host's folder of keys, configuration and state.
func (m *Machine) Disk(host int) string {
	root, h := m.Dir, m.Plan.Hosts[host]
	if m.Founding != "" && (h.Kind == scenario.Authority || h.Kind == scenario.Relay) {
		root = m.Founding
	}
	return filepath.Join(root, "hosts", h.Name, "disk")
}

func (m *Machine) ofKind(kinds ...scenario.Kind) []*host {
	return slices.DeleteFunc(slices.Clone(m.hosts), func(h *host) bool { return !slices.Contains(kinds, h.node.Kind) })
}

func (m *Machine) launch(kind scenario.Kind) error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, h := range m.ofKind(kind) {
		if !m.Plan.Joins(h.index) {
			group.Go(h.Start)
		}
	}
	return group.Wait()
}

// pressForConsensus keeps the tracker from backing off during a long founding.
func (m *Machine) pressForConsensus() {
	for m.Tracker.Current() == nil && m.ctx.Err() == nil {
		brief, cancel := context.WithTimeout(m.ctx, 2*time.Second)
		_, _ = m.Tracker.InForce(brief) // asking is what counts
		<-brief.Done()
		cancel()
	}
}

// observe adds each consensus to the history.
func (m *Machine) observe() {
	for before := (*consensus.Document)(nil); m.ctx.Err() == nil; {
		changed := m.Tracker.Changed()
		if doc := m.Tracker.Current(); doc != before {
			held := time.Now()
			if err := m.saveNetworkFile(m.NetworkFile()); err != nil {
				m.problem(err)
			}
			census := layout.TakeCensus(doc, m.Network.Nodes)
			m.update(func() {
				m.record.Directory.Observe(before, doc)
				m.record.Directory.Add(doc.Epoch, history.Epoch{FirstHeld: held})
				m.record.Census = &census
				if doc.Epoch == 1 {
					m.founded = doc.Start
				}
			})
			before = doc
		}
		select {
		case <-changed:
		case <-m.ctx.Done():
		}
	}
}

// update changes the machine's state, and wakes whoever waits on it.
func (m *Machine) update(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
	close(m.changed)
	m.changed = make(chan struct{})
}

// await returns once reached, which is called with the lock held, is true.
func (m *Machine) await(ctx context.Context, reached func() bool) error {
	for {
		m.mu.Lock()
		done, changed := reached(), m.changed
		m.mu.Unlock()
		if done {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (m *Machine) problem(err error) {
	m.Logger.Error(err.Error())
	m.update(func() { m.record.Problems = append(m.record.Problems, err.Error()) })
}

// Warn adds a warning to the record.
func (m *Machine) Warn(text string) {
	m.Logger.Warn(text)
	m.update(func() { m.record.Warnings = append(m.record.Warnings, fmt.Sprintf("machine %d: %s", m.Index, text)) })
}

// Apply inflicts a fault on a local host now.
func (m *Machine) Apply(f scenario.Fault) error {
	i := slices.IndexFunc(m.hosts, func(h *host) bool { return h.index == f.Host })
	if i < 0 {
		return fmt.Errorf("%s does not run on this machine", m.Plan.Hosts[f.Host].Name)
	}
	return m.hosts[i].apply(f)
}

// PIDs returns the process of each local host that is up.
func (m *Machine) PIDs() map[int]int {
	pids := map[int]int{}
	for _, h := range m.hosts {
		if p := h.Process(); p != nil {
			pids[h.index] = p.PID
		}
	}
	return pids
}

// Stop kills every process, and waits for them.
func (m *Machine) Stop() {
	m.stop()
	var stopping sync.WaitGroup
	for _, h := range m.hosts {
		stopping.Go(h.Kill)
	}
	stopping.Go(m.carrier.stop)
	stopping.Wait()
	m.working.Wait()
}
