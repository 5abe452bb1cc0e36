//go:build linux

package lab

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/relay/relayd"
	"lanternpost/lab/fault"
	"lanternpost/lab/journal"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/layout"
	"lanternpost/lab/testnet/machine"
	"lanternpost/lab/testnet/plan"
)

var kinds = map[Role]scenario.Kind{
	Authority: scenario.Authority, Entry: scenario.Relay, Middle: scenario.Relay, Exit: scenario.Relay,
	Inbox: scenario.Destination, Process: scenario.Destination, Source: scenario.Client, Proxy: scenario.Client,
}

// Start has the testnet's launcher found the network, and start a machine's hosts but for the clients.
// Their folders are in disks, which is all that a power cut may reach.
func (p *Plan) Start(index int, disks string, log journal.Log) (*machine.Machine, error) {
	p.disks = disks
	for _, h := range p.Hosts {
		h.Log = log.For(h.Name)
	}
	err := os.MkdirAll(disks, 0o711)
	if err == nil && p.Harsh {
		err = shareMounts(disks)
	}
	s, settings := &scenario.Scenario{}, plan.Settings{Seed: p.Seed, Epoch: config.Duration(Epoch), ProbeInterval: config.Duration(20 * time.Second)}
	for _, h := range p.Hosts {
		s.Hosts = append(s.Hosts, scenario.Host{Name: h.Name, Kind: kinds[h.Role], Mbit: float64(h.Mbit), Entry: h.Role == Entry, Exit: h.Role == Exit})
		settings.Placement = append(settings.Placement, h.Machine)
	}
	if err != nil {
		return nil, err
	}
	addresses := p.Machines
	if p.Alone() {
		addresses = []netip.Addr{bridgeAddress}
	}
	settings.Machines = len(addresses)
	return machine.Start(machine.Config{
		Plan: &plan.Plan{Settings: settings, Scenario: s}, Dir: p.Dir, Addresses: addresses, Index: index, FirstPort: firstHostPort,
		Logger: slog.Default(), Rig: p,
	})
}

func (p *Plan) named(name string) *Host {
	return p.Hosts[slices.IndexFunc(p.Hosts, func(h *Host) bool { return h.Name == name })]
}

// Amend implements machine.Rig.
func (p *Plan) Amend(n *layout.Network) {
	p.network, n.Forwarded, n.Rules.Destinations, n.Exempt = n, false, nil, nil
	n.Probing.FoundingRelays = len(With(p.Hosts, Entry, Middle, Exit))
	for i := range n.Nodes {
		h := p.named(n.Nodes[i].Name)
		n.Nodes[i].Addr = netip.AddrPortFrom(h.IP, h.Port)
		h.node = n.Nodes[i]
	}
	n.Allow(p.Destination().Addr(), fmt.Sprint(destinationPort))
	for _, h := range With(p.Hosts, Inbox, Process) {
		n.Allow(h.Front().Addr(), fmt.Sprint(h.Port))
	}
}

// Key is the host's public identity.
func (h *Host) Key() keys.ID { return h.plan.network.Identity(h.node).ID() }

// Token opens the API of every inbox.
func (p *Plan) Token() string { return fmt.Sprintf("%064x", p.Seed) }

// Equip implements machine.Rig.
func (p *Plan) Equip(index int, launched *fault.Host) error {
	return p.named(p.network.Nodes[index].Name).equip(launched)
}

func (h *Host) equip(launched *fault.Host) (err error) {
	p := h.plan
	if h.folder = filepath.Join(p.disks, h.Name); p.Harsh {
		h.volume, h.folder = volume(h.folder), filepath.Join(h.folder, "host")
		err = h.volume.format()
	}
	h.Host = launched
	h.Spawn, h.Link, h.Disk, h.Backup = h.spawn, h.setLink, h.folder, h.backupPath(0)
	var args []string
	switch h.Role {
	case Authority:
		args = []string{"authority", "run", "--config", filepath.Join(h.folder, "authority.toml")}
	case Entry, Middle, Exit:
		args = []string{"relay", "run", "-c", filepath.Join(h.folder, layout.RelayFile)}
	case Inbox, Process:
		args, h.Disk = []string{"inbox", "--dir", h.folder, "run", "--listen", h.Address(), "--plain-api", "--api", h.SecondAddress()}, filepath.Join(h.folder, "store")
		if h.Role == Process {
			args = append(args, "--own-address", h.Front().String())
		}
	case Proxy:
		args = []string{"proxy", "--network", p.ClientsFile(), "--state-dir", h.Disk, "--listen", h.ProxyAddress(), "--gateway"}
	}
	h.Command = func() []string { return append([]string{p.Program, "--log-level", "debug"}, args...) }
	return errors.Join(err, h.setClock(0))
}

// install writes the folder of a host that has none, as at first or after it has lost its disk.
func (h *Host) install() error {
	p, node := h.plan, h.node
	if _, err := os.Stat(h.folder); err == nil {
		return nil
	}
	if node.Kind == scenario.Destination && p.Replicas > 0 {
		return h.installReplica()
	}
	if node.Kind == scenario.Destination {
		node = h.inbox().node
		node.Addr = h.inbox().Front()
	}
	err := p.network.Write(h.folder, node)
	switch {
	case err != nil:
	case node.Kind == scenario.Relay:
		cfg, path := relayd.Defaults(), filepath.Join(h.folder, layout.RelayFile)
		err = config.Read(path, &cfg)
		cfg.Drain, cfg.Memory = config.Duration(2*time.Second), cmp.Or(p.Memory, cfg.Memory)
		err = errors.Join(err, config.Write(path, cfg))
	case node.Kind == scenario.Destination:
		err = os.WriteFile(filepath.Join(h.folder, "api.token"), []byte(p.Token()), 0o600)
	}
	return errors.Join(err, fault.Sync(h.folder))
}

// NameEntries writes ClientsFile from the consensus, unless it is there from before a power cut.
func (p *Plan) NameEntries() (err error) {
	if _, err = os.Stat(p.ClientsFile()); err != nil {
		_, err = fault.Run(p.Program, "network-file", "--network", p.path(layout.NetworkFile), "--out", p.ClientsFile())
	}
	return err
}
