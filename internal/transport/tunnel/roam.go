package tunnel

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"lanternpost/internal/transport/udp"
)

const (
	// sourceLife is how long the host's own address is taken to hold.
	sourceLife = 100 * time.Millisecond
	// After a pause this long the device may have slept, and woken on a network that gives it the same address.
	portLife = time.Minute
)

// roamingSocket takes a new port on each network. Most NATs keep a port's number, which
// would tell an observer of two networks that one client had been on both.
type roamingSocket struct {
	listen   func() (udp.Socket, error)
	sourceTo func(netip.AddrPort) netip.Addr

	mu        sync.Mutex
	socket    udp.Socket
	deadline  time.Time
	closed    bool
	witness   netip.AddrPort // a destination, by whose route the network is known
	source    netip.Addr
	checkedAt time.Time // by the wall clock, which runs while a device sleeps
}

// sourceTo asks the system which of its addresses leads to a host, if any. It sends nothing.
func sourceTo(to netip.AddrPort) netip.Addr {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to))
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr()
}

func (r *roamingSocket) current() udp.Socket {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.socket
}

// Write implements udp.Socket.
func (r *roamingSocket) Write(batch []udp.Datagram) {
	if len(batch) > 0 {
		r.follow(batch[0].Addr, time.Now().Round(0))
		r.current().Write(batch)
	}
}

// follow takes a new port if the network may have changed since the last datagram.
func (r *roamingSocket) follow(to netip.AddrPort, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	age := now.Sub(r.checkedAt).Abs()
	if age < sourceLife {
		return
	}
	if r.witness.IsValid() && (age > portLife || r.sourceTo(r.witness) != r.source) {
		r.changePort()
	}
	if !r.source.IsValid() {
		r.witness, r.source = to, r.sourceTo(to)
	}
	r.checkedAt = now
}

// leave is told that the network has changed.
func (r *roamingSocket) leave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.checkedAt = time.Time{}
}

// changePort keeps the old one if there is no other to be had. It needs mu.
func (r *roamingSocket) changePort() {
	if r.closed {
		return
	}
	fresh, err := r.listen()
	if err != nil {
		return
	}
	_ = fresh.SetReadDeadline(r.deadline) // fails only once closed
	_ = r.socket.Close()                  // which sends Read on to the new one
	r.socket, r.source = fresh, netip.Addr{}
}

// Read implements udp.Socket.
func (r *roamingSocket) Read(batch []udp.Datagram) (int, error) {
	for {
		socket := r.current()
		n, err := socket.Read(batch)
		if !errors.Is(err, net.ErrClosed) || socket == r.current() {
			return n, err
		}
	}
}

// SetReadDeadline implements udp.Socket.
func (r *roamingSocket) SetReadDeadline(deadline time.Time) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.deadline = deadline
	return r.socket.SetReadDeadline(deadline)
}

// Polling implements udp.Socket.
func (r *roamingSocket) Polling() bool { return r.current().Polling() }

// LocalAddr implements udp.Socket.
func (r *roamingSocket) LocalAddr() netip.AddrPort { return r.current().LocalAddr() }

// Close implements udp.Socket.
func (r *roamingSocket) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	return r.socket.Close()
}
