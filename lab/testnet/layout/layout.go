// Package layout writes the folders, keys and configuration of a private network.
// Every key follows from a seed, so each machine can write its own part alone.
package layout

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternpost/internal/authority"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/relay/relayd"
	"lanternpost/lab/scenario"
)

// The files in a node's folder. An authority's is authority.ConfigFile.
const (
	NetworkFile = authority.NetworkFile
	RelayFile   = "relay.toml"
)

// Node is a host and where it listens.
type Node struct {
	scenario.Host
	Addr netip.AddrPort
	// Machine is the address by which peers and their service reach it, apart from any emulated line.
	Machine netip.Addr
}

// Ports is how many consecutive ports a host of this kind takes.
func Ports(kind scenario.Kind) int {
	return map[scenario.Kind]int{scenario.Authority: 3, scenario.Relay: 1, scenario.Destination: 3, scenario.Service: 1}[kind]
}

// Port returns the node's address with its nth port. An authority has HTTP, the
// port that its peers dial, and the one behind it; an inbox has streams, its API and its peers.
func (n Node) Port(nth uint16) netip.AddrPort {
	return netip.AddrPortFrom(n.Addr.Addr(), n.Addr.Port()+nth)
}

// Listen returns what to bind for addr: itself if it is loopback, or else every interface.
func Listen(addr netip.AddrPort) netip.AddrPort {
	if addr.Addr().IsLoopback() {
		return addr
	}
	return netip.AddrPortFrom(netip.IPv4Unspecified(), addr.Port())
}

// Network describes a private network.
type Network struct {
	Seed    uint64
	Nodes   []Node
	Rules   authority.Rules
	Probing authority.Probing
	// Exempt are the private addresses that exits may connect to.
	Exempt []netip.Prefix
	// Forwarded has each authority's engine listen on its third port, for
	// something else to forward the second port to.
	Forwarded bool
}

// New returns a network whose first consensus waits for every relay.
func New(seed uint64, nodes []Node, epoch time.Duration) *Network {
	n := &Network{Seed: seed, Nodes: nodes, Rules: authority.Rules{Epoch: config.Duration(epoch), PrivateNetwork: true, TestNetwork: true}}
	for _, node := range nodes {
		if node.Kind == scenario.Relay {
			n.Probing.FoundingRelays++
		}
	}
	return n
}

// Allow lets exits connect to an address, on a port or on "*".
func (n *Network) Allow(addr netip.Addr, port string) {
	n.Rules.Destinations = append(n.Rules.Destinations, net.JoinHostPort(addr.String(), port))
	if prefix := netip.PrefixFrom(addr, addr.BitLen()); !slices.Contains(n.Exempt, prefix) {
		n.Exempt = append(n.Exempt, prefix)
	}
}

// AllowText is Allow for a HOST:PORT whose host may also be a name.
func (n *Network) AllowText(destination string) error {
	host, port, err := net.SplitHostPort(destination)
	if err != nil {
		return fmt.Errorf("%q is not HOST:PORT", destination)
	}
	if addr, err := netip.ParseAddr(host); err == nil {
		n.Allow(addr, port)
		return nil
	}
	n.Rules.Destinations = append(n.Rules.Destinations, destination)
	if strings.EqualFold(host, "localhost") {
		n.Exempt = append(n.Exempt, netip.MustParsePrefix("127.0.0.1/32"), netip.MustParsePrefix("::1/128"))
	}
	return nil
}

// Identity returns a node's key.
func (n *Network) Identity(node Node) *keys.Identity {
	return keys.FromSeed(sha256.Sum256(fmt.Appendf(nil, "lanternpost testnet %d %s", n.Seed, node.Name)))
}

// Charter returns what the authorities share.
func (n *Network) Charter() (authority.Charter, error) {
	var members []authority.Member
	for _, node := range n.Nodes {
		if node.Kind == scenario.Authority {
			members = append(members, authority.Member{Key: n.Identity(node).ID(), Address: node.Addr.String(), PeerAddress: node.Port(1).String()})
		}
	}
	rules := n.Rules
	relays := slices.DeleteFunc(slices.Clone(n.Nodes), func(node Node) bool { return node.Kind != scenario.Relay })
	if slices.ContainsFunc(relays, func(node Node) bool { return network.Public(node.Addr.Addr()) }) { // only witnesses let those be listed
		slices.SortStableFunc(relays, func(a, b Node) int { return cmp.Compare(b.Mbit, a.Mbit) })
		for _, node := range relays[:min(len(relays), authority.MaxWitnesses)] {
			rules.Witnesses = append(rules.Witnesses, n.Identity(node).ID())
		}
	}
	return authority.NewCharter(members, rules, n.Probing)
}

// Write fills a new folder with all that a node needs to start.
func (n *Network) Write(dir string, node Node) error {
	charter, err := n.Charter()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	switch node.Kind {
	case scenario.Authority:
		return errors.Join(n.writeAuthority(dir, node), charter.Save(dir))
	case scenario.Relay:
		err = n.writeRelay(dir, node)
	case scenario.Destination, scenario.Service:
		return n.writeInbox(dir, node)
	}
	file := network.File{Authorities: charter.Authorities()}
	if node.Kind == scenario.Client && !network.IsPrivate(file.Authorities[0].Address) { // only in a private network may a client ask an authority
		file.Entries = n.startingEntries()
	}
	return errors.Join(err, file.Save(filepath.Join(dir, NetworkFile)))
}

// startingEntries returns some of the relays that have offered to be entries, since no consensus says yet which are.
func (n *Network) startingEntries() (entries []consensus.Relay) {
	const most = 32
	for _, node := range n.Nodes {
		if node.Kind == scenario.Relay && node.Entry && len(entries) < most {
			entries = append(entries, consensus.Relay{ID: n.Identity(node).ID(), Addr: node.Addr})
		}
	}
	return entries
}

func (n *Network) writeAuthority(dir string, node Node) error {
	seat := authority.Seat{
		Dir: dir, Identity: n.Identity(node), Bandwidth: rate(node),
		Address: node.Addr.String(), PeerAddress: node.Port(1).String(),
		ProbeListen: Listen(netip.AddrPortFrom(node.Addr.Addr(), 0)).String(),
	}
	if n.Forwarded {
		seat.PeerListen = Loopback(node.Port(2)).String()
	}
	_, err := authority.Init(seat)
	return err
}

// Loopback returns addr's port on the loopback interface.
func Loopback(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), addr.Port())
}

func (n *Network) writeRelay(dir string, node Node) error {
	cfg := relayd.Defaults()
	cfg.Network, cfg.StateDir = NetworkFile, "state"
	cfg.Listen, cfg.Address = Listen(node.Addr).String(), node.Addr.String()
	cfg.Bandwidth, cfg.Entry, cfg.Exit = rate(node), node.Entry, node.Exit
	if node.Exit {
		cfg.AllowPrivate = n.Exempt
	}
	if err := config.Write(filepath.Join(dir, RelayFile), cfg); err != nil {
		return err
	}
	cfg.StateDir = filepath.Join(dir, cfg.StateDir)
	return n.Identity(node).Save(relayd.IdentityPath(cfg))
}

func rate(node Node) config.Rate { return config.Rate(node.Mbit * 1e6) }
