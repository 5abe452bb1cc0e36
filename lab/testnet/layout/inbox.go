package layout

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"lanternpost/inbox"
	"lanternpost/lab/scenario"
)

const (
	shardsPerPeer = 2
	mostShards    = 64
)

// direct returns a node's nth port at its machine's own address.
func (n Node) direct(nth uint16) netip.AddrPort {
	return netip.AddrPortFrom(n.Machine, n.Port(nth).Port())
}

func (n *Network) peers() []Node {
	return slices.DeleteFunc(slices.Clone(n.Nodes), func(node Node) bool { return node.Zone == "" })
}

func (n *Network) writeInbox(dir string, node Node) error {
	if node.Zone != "" || node.Kind == scenario.Service {
		return n.writeReplicated(dir, node)
	} else if err := n.Identity(node).Save(filepath.Join(dir, "identity.key")); err != nil {
		return err
	}
	_, err := inbox.Init(dir, inbox.InitOptions{Listen: Listen(node.Addr).String(), Address: node.Addr.String(), API: Loopback(node.Port(1)).String()})
	return err
}

// writeReplicated writes a peer's folder, or that of a service. Nothing answers at a service's own API,
// so it fails if it cannot reach the ports for peers, where it would otherwise send all its calls through one machine.
func (n *Network) writeReplicated(dir string, node Node) error {
	peers := n.peers()
	secret := func(name string) Node { return Node{Host: scenario.Host{Name: "the peers' " + name}} }
	if err := errors.Join(
		n.Identity(peers[0]).Save(filepath.Join(dir, "identity.key")),
		n.Identity(secret("key")).Save(filepath.Join(dir, "peers.key")),
		os.WriteFile(filepath.Join(dir, "api.token"), []byte(n.Identity(secret("token")).ID().String()), 0o600),
	); err != nil {
		return err
	}
	options := inbox.InitOptions{Address: peers[0].Addr.String(), Shards: min(shardsPerPeer*len(peers), mostShards)}
	for _, peer := range peers {
		options.Peers = append(options.Peers, peer.direct(2).String()+"="+peer.Zone)
	}
	if node.Kind == scenario.Service {
		options.API = Loopback(node.Addr).String()
		_, err := inbox.Init(dir, options)
		return err
	}
	options.Listen, options.API = Listen(node.Addr).String(), Loopback(node.Port(1)).String()
	if _, err := inbox.Init(dir, options); err != nil {
		return err
	}
	settings, err := os.OpenFile(filepath.Join(dir, inbox.ConfigFile), os.O_APPEND|os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(settings, "peer = %q\nown_address = %q\n", node.direct(2), node.Addr)
	return errors.Join(err, settings.Close())
}

// InboxAddress returns the address that a destination's sources send to.
func (n *Network) InboxAddress(node Node) string {
	if node.Zone != "" {
		node = n.peers()[0]
	}
	return fmt.Sprintf("%v@%v", n.Identity(node).ID(), node.Addr)
}
