// Package memnet is a network in memory. Unlike kernel sockets, its sockets let the
// time of a testing/synctest bubble advance.
//
// Sockets from Network.Listen exchange datagrams at once. Those of a Host, and its
// TCP connections, send their packets over emulated lines.
package memnet

import (
	"hash/crc32"
	"net/netip"
	"sync"
	"time"

	"lanternpost/lab/netem"
)

// Packet is a datagram on its way.
type Packet struct {
	From, To netip.AddrPort
	Data     []byte
}

// Router lists the lines between two hosts. A *netem.Topology is one.
type Router interface {
	AppendRoute(route []netem.Hop, from, to int) []netem.Hop
}

// Network holds sockets and hosts. The zero value is ready, and has no hosts.
type Network struct {
	// mu guards the network and all its hosts, sockets and connections.
	mu      sync.Mutex
	sockets map[netip.AddrPort]*Socket
	hosts   map[netip.Addr]*Host
	issued  int // addresses
	filter  func(Packet) bool
	router  Router
	agenda  agenda
	spare   []*transit
	trace   uint64
}

// New returns a network whose hosts are joined by router's lines. It wakes no more
// often than once a tick, which gives readers batches and saves real time.
func New(router Router, tick time.Duration) *Network {
	return &Network{router: router, agenda: agenda{tick: tick}}
}

// Filter shows every datagram that a socket sends to pass, which says whether it
// leaves. Calls can overlap.
func (n *Network) Filter(pass func(Packet) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.filter = pass
}

// Inject sends a datagram without showing it to the filter. Between two hosts it crosses their lines.
func (n *Network) Inject(p Packet) {
	n.lock()
	defer n.unlock()
	if from, to := n.hosts[p.From.Addr()], n.hosts[p.To.Addr()]; from != nil && to != nil {
		n.datagram(p).launch(from, to, n.agenda.now)
	} else {
		n.datagram(p).deliver()
	}
}

// Deliver hands a datagram to its receiver at once, past all lines.
func (n *Network) Deliver(p Packet) {
	n.lock()
	defer n.unlock()
	n.datagram(p).deliver()
}

// NewAddr returns the address of a host that has not been seen before.
func (n *Network) NewAddr() netip.AddrPort {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.issued++
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 217, byte(n.issued >> 8), byte(n.issued)}), 9001)
}

// Trace returns a hash of the time, the ends and the bytes of all that hosts have sent.
func (n *Network) Trace() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.trace
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (n *Network) record(from, to *Host, size int, data []byte) {
	const fnvPrime = 1099511628211
	for _, value := range [...]int{int(n.agenda.now), from.index, to.index, size, int(crc32.Checksum(data, castagnoli))} {
		n.trace = (n.trace ^ uint64(value)) * fnvPrime
	}
}

// transit is a datagram or a TCP segment, with the lines that it has yet to cross.
type transit struct {
	network *Network
	Packet
	segment segment // if segment.from is set
	size    int     // with IP headers
	arrived time.Duration
	ahead   []netem.Hop
	route   [netem.MaxHops]netem.Hop
}

func (n *Network) newTransit() *transit {
	if len(n.spare) == 0 {
		return &transit{network: n}
	}
	t := n.spare[len(n.spare)-1]
	n.spare = n.spare[:len(n.spare)-1]
	return t
}

func (t *transit) release() {
	t.segment, t.Data = segment{}, t.Data[:0]
	t.network.spare = append(t.network.spare, t)
}

func (n *Network) datagram(p Packet) *transit {
	const udpHeaders = 28
	t := n.newTransit()
	t.Packet, t.size = Packet{p.From, p.To, append(t.Data, p.Data...)}, len(p.Data)+udpHeaders
	return t
}

// launch sends t on its way at a time that is not past.
func (t *transit) launch(from, to *Host, at time.Duration) {
	n := t.network
	n.record(from, to, t.size, t.Data)
	t.ahead = n.router.AppendRoute(t.route[:0], from.index, to.index)
	if at > n.agenda.now {
		n.agenda.add(at, t)
	} else {
		t.happen()
	}
}

// happen takes t over its next line, or hands it to its receiver.
func (t *transit) happen() {
	if len(t.ahead) == 0 {
		t.deliver()
		return
	}
	agenda, hop := &t.network.agenda, t.ahead[0]
	t.ahead = t.ahead[1:]
	if leaves, ok := hop.Line.Admit(agenda.now, t.size); ok {
		agenda.add(leaves+hop.Delay, t)
	} else {
		t.release()
	}
}

func (t *transit) deliver() {
	n := t.network
	if t.segment.from != nil {
		t.segment.deliver()
	} else if s := n.sockets[t.To]; s != nil && s.accept(t) {
		return
	}
	t.release()
}
