// Package memnet is a datagram network in memory. Unlike kernel sockets, its
// sockets let the time of a testing/synctest bubble advance.
package memnet

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"lanternpost/internal/transport/udp"
)

// Packet is a datagram on its way.
type Packet struct {
	From, To netip.AddrPort
	Data     []byte
}

// Network delivers datagrams at once and in order. The zero value is ready.
type Network struct {
	mu      sync.Mutex
	sockets map[netip.AddrPort]*Socket
	hosts   int
	filter  func(Packet) bool
}

// Filter shows every packet that a socket sends to pass, which says whether it
// arrives. Calls can overlap.
func (n *Network) Filter(pass func(Packet) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.filter = pass
}

// Inject delivers a packet without showing it to the filter.
func (n *Network) Inject(p Packet) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if s := n.sockets[p.To]; s != nil {
		s.inbox = append(s.inbox, udp.Datagram{Addr: p.From, Data: p.Data, Arrived: time.Now()})
		s.stir()
	}
}

// NewAddr returns the address of a host that has not been seen before.
func (n *Network) NewAddr() netip.AddrPort {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hosts++
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 217, byte(n.hosts >> 8), byte(n.hosts)}), 9001)
}

// Listen opens a socket at addr.
func (n *Network) Listen(addr netip.AddrPort) *Socket {
	s := &Socket{network: n, stirred: make(chan struct{}, 1)}
	s.Move(addr)
	return s
}

// Socket is a udp.Socket. The Network's lock guards its fields.
type Socket struct {
	network  *Network
	stirred  chan struct{}
	addr     netip.AddrPort
	inbox    []udp.Datagram
	deadline time.Time
	closed   bool
}

// Move gives the socket another address, as a NAT or a change of network does.
func (s *Socket) Move(addr netip.AddrPort) {
	n := s.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.sockets == nil {
		n.sockets = map[netip.AddrPort]*Socket{}
	}
	delete(n.sockets, s.addr)
	s.addr, n.sockets[addr] = addr, s
}

func (s *Socket) stir() {
	select {
	case s.stirred <- struct{}{}:
	default:
	}
}

// Read implements udp.Socket.
func (s *Socket) Read(batch []udp.Datagram) (int, error) {
	for expired := false; ; {
		n, deadline, closed := s.take(batch)
		switch {
		case closed:
			return 0, net.ErrClosed
		case n > 0:
			return n, nil
		case expired:
			return 0, os.ErrDeadlineExceeded
		case deadline.IsZero():
			<-s.stirred
			continue
		}
		// A bubble's time stands still unless even a missed deadline takes a moment.
		timer := time.NewTimer(max(time.Until(deadline), time.Microsecond))
		select {
		case <-s.stirred:
			timer.Stop()
		case <-timer.C:
			expired = true
		}
	}
}

func (s *Socket) take(batch []udp.Datagram) (n int, deadline time.Time, closed bool) {
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	n = min(len(batch), len(s.inbox))
	for i, d := range s.inbox[:n] {
		room := batch[i].Data[:cap(batch[i].Data)]
		batch[i] = udp.Datagram{Addr: d.Addr, Data: room[:copy(room, d.Data)], Arrived: d.Arrived}
	}
	if s.inbox = s.inbox[n:]; len(s.inbox) == 0 {
		s.inbox = nil
	}
	return n, s.deadline, s.closed
}

// Write implements udp.Socket.
func (s *Socket) Write(batch []udp.Datagram) {
	n := s.network
	n.mu.Lock()
	from, pass := s.addr, n.filter
	n.mu.Unlock()
	for _, d := range batch {
		if p := (Packet{from, d.Addr, bytes.Clone(d.Data)}); pass == nil || pass(p) {
			n.Inject(p)
		}
	}
}

// SetReadDeadline implements udp.Socket.
func (s *Socket) SetReadDeadline(t time.Time) error {
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	s.deadline = t
	s.stir()
	return nil
}

// LocalAddr implements udp.Socket.
func (s *Socket) LocalAddr() netip.AddrPort {
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	return s.addr
}

// Close implements udp.Socket.
func (s *Socket) Close() error {
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	if !s.closed {
		delete(s.network.sockets, s.addr)
	}
	s.closed = true
	s.stir()
	return nil
}
