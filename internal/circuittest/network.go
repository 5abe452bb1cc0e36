// Package circuittest runs relays and clients in one process, on loopback sockets
// behind emulated links, under a consensus that never changes.
package circuittest

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"lanternpost/internal/accept"
	"lanternpost/internal/client"
	"lanternpost/internal/consensus"
	"lanternpost/internal/crypt"
	"lanternpost/internal/directory"
	"lanternpost/internal/keys"
	"lanternpost/internal/netem"
	"lanternpost/internal/relay"
	"lanternpost/internal/udp"
)

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

// Spec describes one relay.
type Spec struct {
	Side   consensus.Side
	Tier   uint8
	Mbit   float64
	Delay  time.Duration // of trips to it
	Memory int64         // 256 MiB if zero
}

// Standard returns an entry, an exit, and perTier middles in each of four tiers.
func Standard(mbit float64, perTier int) []Spec {
	specs := []Spec{{Side: consensus.Entry, Mbit: mbit}, {Side: consensus.Exit, Mbit: mbit}}
	for i := range consensus.MaxTiers * perTier {
		specs = append(specs, Spec{Tier: uint8(i % consensus.MaxTiers), Mbit: mbit})
	}
	return specs
}

// Network is a running set of relays. The test's end stops it.
type Network struct {
	Nodes     []*Node
	Directory *directory.Tracker
	// Authority is the one identity that may probe.
	Authority *keys.Identity

	t      testing.TB
	delays map[netip.AddrPort]time.Duration
}

// Node is one relay.
type Node struct {
	*relay.Relay
	Spec
	Listed consensus.Relay
	Link   *netem.Link

	network  *Network
	identity *keys.Identity
	onion    crypt.Pair
	stop     func()
}

// Start runs a relay for each spec.
func Start(t testing.TB, specs []Spec) *Network {
	t.Helper()
	n := &Network{t: t, Authority: keys.Generate(), delays: map[netip.AddrPort]time.Duration{}}
	doc := &consensus.Document{Epoch: 1, Start: time.Now(), Length: time.Hour, Destinations: []string{"127.0.0.1:*", "localhost:*"}}
	var sockets []udp.Socket
	for _, spec := range specs {
		socket := n.listen(loopback)
		node := &Node{Spec: spec, network: n, identity: keys.Generate(), onion: crypt.NewPair(crypt.NewSecret())}
		kbit := uint32(spec.Mbit * 1000)
		node.Listed = consensus.Relay{
			ID: node.identity.ID(), OnionKey: node.onion.Public, Addr: socket.LocalAddr(),
			Side: spec.Side, Tier: spec.Tier, CapacityKbit: kbit, EndWeight: kbit,
		}
		if spec.Side == consensus.MiddleOnly {
			node.Listed.EndWeight, node.Listed.MiddleWeight = 0, kbit
		}
		n.delays[node.Listed.Addr] = spec.Delay
		n.Nodes, sockets, doc.Relays = append(n.Nodes, node), append(sockets, socket), append(doc.Relays, node.Listed)
	}
	consensus.SortRelays(doc.Relays)
	doc.TierShares = consensus.TierSharesOf(doc.Relays)
	n.Directory = directory.Fixed(doc)
	for i, node := range n.Nodes {
		node.run(sockets[i])
		t.Cleanup(func() { node.stop() })
	}
	return n
}

func (n *Network) listen(addr netip.AddrPort) udp.Socket {
	socket, err := udp.Listen(addr)
	if err != nil {
		n.t.Fatal(err)
	}
	return socket
}

// Socket returns a new socket behind a link of its own.
func (n *Network) Socket(mbit float64) (udp.Socket, *netem.Link) {
	link := n.link(mbit, false)
	return link.WrapSocket(n.listen(loopback)), link
}

func (n *Network) link(mbit float64, listed bool) *netem.Link {
	delay := func(addr netip.AddrPort) time.Duration { return n.delays[addr] }
	return netem.NewLink(netem.Settings{Mbit: mbit}, netem.Geography{Delay: delay, Listed: listed})
}

func (node *Node) run(socket udp.Socket) {
	n := node.network
	node.Link = n.link(node.Mbit, true)
	r, err := relay.New(relay.Config{
		Identity: node.identity, Socket: node.Link.WrapSocket(socket), Bandwidth: int64(node.Mbit * 1e6),
		Memory: cmp.Or(node.Memory, 256<<20), Directory: n.Directory, Authorities: []keys.ID{n.Authority.ID()},
		MayExit: true, AllowPrivate: []netip.Prefix{netip.PrefixFrom(loopback.Addr(), 32)},
	})
	if err != nil {
		n.t.Fatal(err)
	}
	r.SetOnionKeys(node.onion.Secret)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	node.Relay, node.stop = r, func() { cancel(); <-done }
	go func() {
		defer close(done)
		if err := r.Run(ctx); err != nil {
			n.t.Error(err)
		}
	}()
}

// Cut drops all the relay's packets from now on.
func (node *Node) Cut() { node.Link.Set(netem.Settings{Mbit: node.Mbit, CutIn: true, CutOut: true}) }

// Heal undoes Cut.
func (node *Node) Heal() { node.Link.Set(netem.Settings{Mbit: node.Mbit}) }

// Restart replaces the relay with one that remembers only its keys. The old one says no goodbye.
func (node *Node) Restart() {
	node.Cut()
	node.stop()
	node.run(node.network.listen(node.Listed.Addr))
}

// Node returns the relay with the given identity.
func (n *Network) Node(id keys.ID) *Node {
	for _, node := range n.Nodes {
		if node.Listed.ID == id {
			return node
		}
	}
	return nil
}

// Client returns a client on the socket.
func (n *Network) Client(socket udp.Socket) *client.Client {
	c := client.New(client.Config{Socket: socket, Directory: n.Directory})
	n.t.Cleanup(c.Close)
	return c
}

// Session returns a new user's session on c.
func (n *Network) Session(c *client.Client) *client.Session {
	user, err := c.NewUser("")
	if err != nil {
		n.t.Fatal(err)
	}
	return user.NewSession()
}

// Serve runs a destination, and returns its address.
func (n *Network) Serve(handle func(*net.TCPConn)) string {
	listener, err := net.Listen("tcp", loopback.String())
	if err != nil {
		n.t.Fatal(err)
	}
	go func() {
		_ = accept.Serve(n.t.Context(), listener, func(conn net.Conn) {
			defer conn.Close()
			handle(conn.(*net.TCPConn))
		})
	}()
	return listener.Addr().String()
}

// Echo is a destination that returns what it is sent.
func Echo(conn *net.TCPConn) { _, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}) }
