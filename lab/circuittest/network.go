// Package circuittest tests relays and clients together on a stage of the replay, under a
// consensus that changes only when a test says so. A test can play any relay itself.
package circuittest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/accept"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/relay"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/exact"
	"lanternpost/internal/transport/udp"
	"lanternpost/lab/memnet"
	"lanternpost/lab/netem"
	"lanternpost/lab/replay"
	"lanternpost/lab/scenario"
)

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

// epoch leaves room for a client that is behind.
const epoch = 5

// Spec describes one relay.
type Spec struct {
	Side   consensus.Side
	Tier   uint8
	Family uint32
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
	// Spread, if set, says when the relay spreads its work.
	Spread func() bool
	// BeforeDial, if set, is called before an exit on the wire connects. Its error fails the attempt.
	BeforeDial func() error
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
	*replay.Stage
	Nodes []*Node
	// Authority is the one identity that may probe.
	Authority *keys.Identity

	t            testing.TB
	kernel       kernelUse
	destinations *memnet.Host
	ports        atomic.Uint32
}

// kernelUse says which traffic goes over loopback sockets, in place of the wire.
type kernelUse struct{ udp, tcp bool }

// Node is one relay.
type Node struct {
	*relay.Relay
	Spec
	Listed consensus.Relay
	Link   *netem.Link

	network  *Network
	index    int
	identity *keys.Identity
	onion    crypt.Pair
	stop     func()
}

// Simulate runs test in virtual time, with a relay for each spec. Its destinations must come from Host.
func Simulate(t *testing.T, specs []Spec, test func(*testing.T, *Network)) {
	replay.OnStage(t, cast(t, specs), func(t *testing.T, stage *replay.Stage) { test(t, open(t, stage, specs, kernelUse{})) })
}

// Start runs the relays in real time on loopback sockets and without delays, for a test of the
// kernel or of a process. Its destinations must come from Serve.
func Start(t testing.TB, specs []Spec) *Network {
	return start(t, specs, kernelUse{udp: true, tcp: true})
}

func start(t testing.TB, specs []Spec, kernel kernelUse) *Network {
	exact.NeedsRealTime()
	return open(t, replay.NewStage(t, cast(t, specs)), specs, kernel)
}

// cast gives each relay a region of its own. The last host is the authority, and the test's own hosts are beside it.
func cast(t testing.TB, specs []Spec) replay.Config {
	const home = "home"
	s := &scenario.Scenario{}
	for i, spec := range specs {
		name := fmt.Sprint("relay", i)
		s.Hosts = append(s.Hosts, scenario.Host{Name: name, Kind: scenario.Relay, Mbit: spec.Mbit, Region: name, Exit: true})
		s.Delays = append(s.Delays, scenario.Delay{From: name, To: home, OneWay: spec.Delay})
		for j, other := range specs[:i] {
			s.Delays = append(s.Delays, scenario.Delay{From: name, To: s.Hosts[j].Region, OneWay: (spec.Delay + other.Delay) / 2})
		}
	}
	s.Hosts = append(s.Hosts, scenario.Host{Name: "authority", Kind: scenario.Authority, Mbit: 1000, Region: home})
	return replay.Config{Scenario: s, Seed: exact.Seed(t)}
}

func open(t testing.TB, stage *replay.Stage, specs []Spec, kernel kernelUse) *Network {
	n := &Network{Stage: stage, Authority: stage.Actor(len(specs)).Identity, t: t, kernel: kernel}
	doc := &consensus.Document{Epoch: epoch, Start: time.Now().Add(-10 * time.Minute).Truncate(time.Second), Length: 24 * time.Hour, Destinations: []string{"127.0.0.1:*", "localhost:*"}}
	for i, spec := range specs {
		a, kbit := stage.Actor(i), uint32(spec.Mbit*1000)
		if kernel.udp {
			a.Addr = netip.MustParseAddrPort(testkit.ServerAddress())
		}
		node := &Node{Spec: spec, Link: a.Line, network: n, index: i, identity: a.Identity, onion: a.Onion}
		node.Listed = consensus.Relay{ID: a.Identity.ID(), OnionKey: a.Onion.Public, Addr: a.Addr, Side: spec.Side, Tier: spec.Tier, Family: spec.Family, CapacityKbit: kbit, EndWeight: kbit}
		if spec.Weightless {
			node.Listed.EndWeight = 0
		} else if spec.Side == consensus.MiddleOnly {
			node.Listed.EndWeight, node.Listed.MiddleWeight = 0, kbit
		}
		n.Nodes, doc.Relays = append(n.Nodes, node), append(doc.Relays, node.Listed)
	}
	consensus.SortRelays(doc.Relays)
	replay.SwitchOnFeatures(doc)
	doc.TierShares = consensus.TierSharesOf(doc.Relays)
	testkit.Must(0, n.Directory.Offer(n.Sign(doc)))
	for _, node := range n.Nodes {
		if !node.Absent {
			node.run()
			t.Cleanup(func() { node.stop() })
		}
	}
	n.destinations = n.Guest(loopback, scenario.MaxMbit, n.Nodes[max(0, slices.IndexFunc(specs, isExit))].index).Machine
	return n
}

func isExit(s Spec) bool { return s.Side == consensus.Exit }

func (node *Node) run() {
	n := node.network
	node.Relay, node.stop = n.RunRelay(node.index, func(c *relay.Config) {
		c.Memory, c.Sockets, c.Spread = cmp.Or(node.Memory, 256<<20), node.Sockets, node.Spread
		if n.kernel.udp {
			c.Socket = node.Link.WrapSocket(testkit.Must(udp.Listen(node.Listed.Addr)))
		}
		if node.Wrap != nil {
			c.Socket = node.Wrap(c.Socket)
		}
		if dial := c.Dial; node.BeforeDial != nil {
			c.Dial = func(ctx context.Context, address string) (relay.TCPConn, error) {
				if err := node.BeforeDial(); err != nil {
					return nil, err
				}
				return dial(ctx, address)
			}
		}
		if node.PublicOnly { // the kernel's dialler refuses before it sends anything
			c.Dial = nil
		} else if n.kernel.tcp {
			c.Dial, c.AllowPrivate = nil, []netip.Prefix{netip.PrefixFrom(loopback.Addr(), 32)}
		}
	})
}

// linedSocket is a socket, and the line of its host.
type linedSocket struct {
	udp.Socket
	line *netem.Link
}

// listen opens the socket of an absent relay at its address, or for loopback that of a new host.
func (n *Network) listen(addr netip.AddrPort) linedSocket {
	var a replay.Actor
	if i := slices.IndexFunc(n.Nodes, func(node *Node) bool { return node.Listed.Addr == addr }); i >= 0 {
		a = n.Actor(i)
	} else {
		a = n.Guest(n.Wire.NewAddr(), 1000, len(n.Nodes))
	}
	a.Line.Set(netem.Settings{Mbit: 1000})
	if n.kernel.udp {
		return linedSocket{a.Line.WrapSocket(testkit.Must(udp.Listen(addr))), a.Line}
	}
	return linedSocket{a.Machine.ListenUDP(a.Addr.Port()), a.Line}
}

// Socket returns the socket and the line of a new host.
func (n *Network) Socket(mbit float64) (udp.Socket, *netem.Link) {
	s := n.listen(loopback)
	s.line.Set(netem.Settings{Mbit: mbit})
	return s.Socket, s.line
}

// Cut drops all the relay's packets from now on.
func (node *Node) Cut() { node.Link.Set(netem.Settings{Mbit: node.Mbit, CutIn: true, CutOut: true}) }

// Heal undoes Cut.
func (node *Node) Heal() { node.Link.Set(netem.Settings{Mbit: node.Mbit}) }

// Restart replaces the relay with one that remembers only its keys. The old one says no goodbye.
func (node *Node) Restart() {
	node.Cut()
	node.stop()
	node.Heal()
	node.run()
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

// Host runs a destination beside the first exit, and returns its address.
func (n *Network) Host(handle func(net.Conn)) string {
	listener := n.destinations.ListenTCP(uint16(n.ports.Add(1) + 1024))
	go func() { _ = accept.Serve(n.t.Context(), listener, handle) }()
	return listener.Addr().String()
}

// Serve runs a destination on a loopback socket, and returns its address.
func (n *Network) Serve(handle func(*net.TCPConn)) string { return testkit.Serve(n.t, handle) }

// Echo is a destination that returns what it is sent.
func Echo(conn *net.TCPConn) { echoStream(conn) }

func echoStream(conn net.Conn) { _, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}) }
