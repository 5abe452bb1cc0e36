package memnet

import (
	"maps"
	"net/netip"
	"slices"
	"time"
)

// defaultSocketBuffer is about what Linux holds in the 4 MiB that a node asks for.
const defaultSocketBuffer = 3600

// Machine is what a host's processor can do.
type Machine struct {
	// PacketCost is the processor's time for each datagram read or written.
	PacketCost time.Duration
	// SocketBuffer is how many datagrams wait to be read before more are dropped.
	SocketBuffer int
}

// HostCounters are a host's totals.
type HostCounters struct {
	Datagrams   int64 // sent
	SocketDrops int64
}

// Host is a machine at the end of a link.
type Host struct {
	network   *Network
	index     int
	addr      netip.Addr
	machine   Machine
	counters  HostCounters
	busyUntil time.Duration
	paused    bool

	sockets   []*Socket
	listeners map[uint16]*Listener
	conns     map[uint64]*Conn // until the program closes them
	opened    uint64           // connections so far
}

// AddHost adds the host that the router knows by index.
func (n *Network) AddHost(index int, addr netip.Addr) *Host {
	n.lock()
	defer n.unlock()
	if n.hosts == nil {
		n.hosts = map[netip.Addr]*Host{}
	}
	n.hosts[addr] = &Host{
		network: n, index: index, addr: addr, machine: Machine{SocketBuffer: defaultSocketBuffer},
		listeners: map[uint16]*Listener{}, conns: map[uint64]*Conn{},
	}
	return n.hosts[addr]
}

// Addr returns the host's address.
func (h *Host) Addr() netip.Addr { return h.addr }

// ListenUDP opens a socket.
func (h *Host) ListenUDP(port uint16) *Socket {
	s := h.network.Listen(netip.AddrPortFrom(h.addr, port))
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	s.host, h.sockets = h, append(h.sockets, s)
	return s
}

// Change alters the machine.
func (h *Host) Change(change func(*Machine)) {
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	change(&h.machine)
}

// Counters returns the totals so far.
func (h *Host) Counters() HostCounters {
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	return h.counters
}

// work charges the processor for one datagram, and returns when it is done.
func (h *Host) work() time.Duration {
	h.busyUntil = max(h.busyUntil, h.network.agenda.now) + h.machine.PacketCost
	return h.busyUntil
}

// freeAt is when the host's program can next read.
func (h *Host) freeAt() time.Duration {
	if h.paused {
		return never
	}
	return h.busyUntil
}

// SetPaused stops or resumes the host's program. While it is paused it reads nothing and
// what it writes is held, but its kernel still takes packets and answers TCP.
func (h *Host) SetPaused(paused bool) {
	h.network.lock()
	defer h.network.unlock()
	h.paused = paused
	for _, s := range h.sockets {
		held := s.held
		s.held = nil
		for _, p := range held {
			s.send(p)
		}
		s.reader.wake()
	}
	for _, c := range h.openConns() {
		c.wakeProgram()
	}
}

// Kill closes all that the host's program has open, as its death does.
func (h *Host) Kill() {
	h.network.lock()
	defer h.network.unlock()
	for _, s := range h.sockets {
		s.close()
	}
	for _, port := range slices.Sorted(maps.Keys(h.listeners)) {
		h.listeners[port].close()
	}
	for _, c := range h.openConns() {
		c.close()
	}
	h.sockets, h.paused = nil, false
}

func (h *Host) openConns() (conns []*Conn) {
	for _, id := range slices.Sorted(maps.Keys(h.conns)) {
		conns = append(conns, h.conns[id])
	}
	return conns
}
