package memnet

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"time"

	"lanternpost/internal/base/deque"
	"lanternpost/internal/transport/udp"
)

// Socket is a udp.Socket.
type Socket struct {
	network *Network
	host    *Host // or nil
	addr    netip.AddrPort
	inbox   deque.Deque[*transit]
	reader  waiter
	held    []Packet // written while the host was paused
	closed  bool
}

// Listen opens a socket that is on no host.
func (n *Network) Listen(addr netip.AddrPort) *Socket {
	s := &Socket{network: n}
	s.reader.init(n)
	s.Move(addr)
	return s
}

// Move gives the socket another address, as a NAT or a change of network does.
func (s *Socket) Move(addr netip.AddrPort) {
	n := s.network
	n.lock()
	defer n.unlock()
	if n.sockets == nil {
		n.sockets = map[netip.AddrPort]*Socket{}
	}
	delete(n.sockets, s.addr)
	s.addr, n.sockets[addr] = addr, s
	if s.host != nil {
		n.hosts[addr.Addr()] = s.host
	}
}

// accept takes t if there is room for it.
func (s *Socket) accept(t *transit) bool {
	if h := s.host; h != nil && s.inbox.Len() >= h.machine.SocketBuffer {
		h.counters.SocketDrops++
		return false
	}
	t.arrived = s.network.agenda.now
	s.inbox.Push(t)
	s.reader.wake()
	return true
}

// Read implements udp.Socket.
func (s *Socket) Read(batch []udp.Datagram) (int, error) {
	n := s.network
	n.lock()
	defer n.unlock()
	// A bubble's time stands still unless even a missed deadline takes a moment.
	soonest := n.agenda.now + time.Microsecond
	for {
		switch deadline := max(s.reader.deadline, soonest); {
		case s.closed:
			return 0, net.ErrClosed
		case s.host != nil && s.host.freeAt() > n.agenda.now:
			s.reader.wait(s.host.freeAt())
		case s.inbox.Len() > 0:
			return s.take(batch), nil
		case n.agenda.now >= deadline:
			return 0, os.ErrDeadlineExceeded
		default:
			s.reader.wait(deadline)
		}
	}
}

func (s *Socket) take(batch []udp.Datagram) int {
	count := min(len(batch), s.inbox.Len())
	for i := range count {
		t, room := s.inbox.Pop(), batch[i].Data[:cap(batch[i].Data)]
		batch[i] = udp.Datagram{Addr: t.From, Data: room[:copy(room, t.Data)], Arrived: s.network.agenda.started.Add(t.arrived)}
		t.release()
		if s.host != nil {
			s.host.work()
		}
	}
	return count
}

// Write implements udp.Socket.
func (s *Socket) Write(batch []udp.Datagram) {
	n := s.network
	n.lock()
	defer n.unlock()
	for _, d := range batch {
		p := Packet{s.addr, d.Addr, d.Data}
		if pass := n.filter; pass != nil {
			p.Data = bytes.Clone(p.Data)
			n.unlock()
			passed := pass(p)
			n.lock()
			if !passed {
				continue
			}
		}
		s.send(p)
	}
}

func (s *Socket) send(p Packet) {
	n, from := s.network, s.host
	switch to := n.hosts[p.To.Addr()]; {
	case s.closed:
	case from != nil && from.paused:
		s.held = append(s.held, Packet{p.From, p.To, bytes.Clone(p.Data)})
	case from == nil || to == nil:
		n.datagram(p).deliver()
	default:
		from.counters.Datagrams++
		n.datagram(p).launch(from, to, from.work())
	}
}

// SetReadDeadline implements udp.Socket.
func (s *Socket) SetReadDeadline(t time.Time) error {
	s.reader.setDeadline(t)
	return nil
}

// Polling implements udp.Socket.
func (s *Socket) Polling() bool { return false }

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
	s.close()
	return nil
}

func (s *Socket) close() {
	if !s.closed {
		delete(s.network.sockets, s.addr)
	}
	s.closed, s.held = true, nil
	s.reader.wake()
}
