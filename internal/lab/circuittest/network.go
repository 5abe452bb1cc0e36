// Package circuittest runs relays and clients in one process, behind emulated
// links, under a consensus that never changes. Start uses loopback sockets and
// real time. Simulate uses neither, so that minutes pass in a moment.
package circuittest

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/accept"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/lab/memnet"
	"lanternpost/internal/lab/netem"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/relay"
	"lanternpost/internal/transport/udp"
)

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

// epoch leaves room for a client that is behind.
const epoch = 5

// Spec describes one relay.
type Spec struct {
	Side   consensus.Side
	Tier   uint8
	Mbit   float64
	Delay  time.Duration // of trips to it
	Memory int64         // 256 MiB if zero
	// Weightless keeps the relay off every path.
	Weightless bool
	// Absent lists the relay but does not run it, so that a test can play it.
	Absent bool
	// PublicOnly keeps an exit from connecting to loopback, as is the default.
	PublicOnly bool
	// Wrap, if set, wraps the socket that the relay itself sees.
	Wrap func(udp.Socket) udp.Socket
	// Sockets, if set, bounds an exit's connections.
	Sockets int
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

	// Wire carries the packets, unless they go over loopback.
	Wire *memnet.Network

	t      testing.TB
	delays map[netip.AddrPort]time.Duration
	hosted sync.Map // of *hosted, by address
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
func Start(t testing.TB, specs []Spec) *Network { return start(t, specs, nil) }

func start(t testing.TB, specs []Spec, wire *memnet.Network) *Network {
	n := &Network{t: t, Wire: wire, Authority: keys.Generate(), delays: map[netip.AddrPort]time.Duration{}}
	doc := &consensus.Document{Epoch: epoch, Start: time.Now().Add(-10 * time.Minute).Truncate(time.Second), Length: 24 * time.Hour, Destinations: []string{"127.0.0.1:*", "localhost:*"}}
	var sockets []udp.Socket
	for _, spec := range specs {
		socket := n.listen(loopback)
		node := &Node{Spec: spec, network: n, identity: keys.Generate(), onion: crypt.NewPair(crypt.NewSecret())}
		kbit := uint32(spec.Mbit * 1000)
		node.Listed = consensus.Relay{
			ID: node.identity.ID(), OnionKey: node.onion.Public, Addr: socket.LocalAddr(),
			Side: spec.Side, Tier: spec.Tier, CapacityKbit: kbit, EndWeight: kbit,
		}
		if spec.Weightless {
			node.Listed.EndWeight = 0
		} else if spec.Side == consensus.MiddleOnly {
			node.Listed.EndWeight, node.Listed.MiddleWeight = 0, kbit
		}
		n.delays[node.Listed.Addr] = spec.Delay
		n.Nodes, sockets, doc.Relays = append(n.Nodes, node), append(sockets, socket), append(doc.Relays, node.Listed)
	}
	consensus.SortRelays(doc.Relays)
	doc.TierShares = consensus.TierSharesOf(doc.Relays)
	n.Directory = n.publish(doc)
	for i, node := range n.Nodes {
		if node.Absent {
			_ = sockets[i].Close()
			continue
		}
		node.run(sockets[i])
		t.Cleanup(func() { node.stop() })
	}
	return n
}

// publish returns a tracker that has doc in force, under the authority's signature.
func (n *Network) publish(doc *consensus.Document) *directory.Tracker {
	id, header := n.Authority.ID(), doc.Header()
	authorities := []consensus.Authority{{ID: id, Address: loopback.String()}}
	signed := testkit.Must(consensus.Assemble(header, authorities, map[keys.ID][]byte{id: header.Sign(n.Authority)}))
	tracker := testkit.Must(directory.NewTracker(directory.TrackerConfig{Authorities: authorities}))
	if err := tracker.Offer(directory.Signed{Header: signed, Document: doc}); err != nil {
		n.t.Fatal(err)
	}
	return tracker
}

func (n *Network) listen(addr netip.AddrPort) udp.Socket {
	if n.Wire == nil {
		return testkit.Must(udp.Listen(addr))
	}
	if addr == loopback {
		addr = n.Wire.NewAddr()
	}
	return n.Wire.Listen(addr)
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
	socket = node.Link.WrapSocket(socket)
	if node.Wrap != nil {
		socket = node.Wrap(socket)
	}
	var private []netip.Prefix
	if !node.PublicOnly {
		private = append(private, netip.PrefixFrom(loopback.Addr(), 32))
	}
	r, err := relay.New(relay.Config{
		Identity: node.identity, Socket: socket, Bandwidth: int64(node.Mbit * 1e6),
		Memory: cmp.Or(node.Memory, 256<<20), Directory: n.Directory,
		FirstRun: node.Relay == nil, MayExit: true, AllowPrivate: private,
		Sockets: node.Sockets, WrapDestination: n.divert,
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
func Echo(conn *net.TCPConn) { echoStream(conn) }

func echoStream(conn net.Conn) { _, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}) }
