package tunnel

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"lanternpost/internal/transport/routing"
	"lanternpost/internal/transport/udp"
)

const (
	// sourceLife is how long the host's own address is taken to hold. One packet that leaves after a move links the two
	// networks, so this only bounds the cost of looking, to about a tenth of a core.
	sourceLife = 200 * time.Microsecond
	// After a pause this long, beyond the keep-alive, the device may have slept and woken on a
	// network that gives it the same address.
	sleepPause = 30 * time.Second
)

// networkWatch notices that the device may be on another network, without being told.
type networkWatch struct {
	sourceTo     func(netip.AddrPort) netip.Addr
	routeTo      func(to netip.AddrPort, protocol byte) (routing.Route, error)
	longestPause time.Duration

	witnesses [2]witness // for IPv4 and IPv6
	checkedAt time.Time  // by the wall clock, which runs while a device sleeps
	pins      pins
}

// witness is a destination, and the host's own address on the route to it.
type witness struct {
	to     netip.AddrPort
	source netip.Addr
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

func (w *networkWatch) witnessFor(to netip.AddrPort) *witness {
	if to.Addr().Is6() {
		return &w.witnesses[1]
	}
	return &w.witnesses[0]
}

// watch is told of each address that is used, and keeps the first of each family.
func (w *networkWatch) watch(to netip.AddrPort) {
	if family := w.witnessFor(to); !family.to.IsValid() {
		*family = witness{to, w.sourceTo(to)}
	}
}

// changed reports whether the network may have changed since the last call. It looks unless it did within life.
func (w *networkWatch) changed(now time.Time, life time.Duration) (changed bool) {
	now = now.Round(0)
	pause := now.Sub(w.checkedAt).Abs()
	if pause < life {
		return false
	}
	w.checkedAt, changed = now, w.pins.rerouted
	for _, witness := range w.witnesses {
		changed = changed || witness.to.IsValid() && (pause > w.longestPause || w.sourceTo(witness.to) != witness.source)
	}
	return changed
}

// roamingSocket can move to a new port. Most NATs keep a port's number, which would tell
// an observer of two networks that one client had been on both.
type roamingSocket struct {
	listen func() (udp.Socket, error)

	mu       sync.Mutex
	socket   udp.Socket
	deadline time.Time
	closed   bool
}

func (r *roamingSocket) current() udp.Socket {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.socket
}

// Write implements udp.Socket.
func (r *roamingSocket) Write(batch []udp.Datagram) { r.current().Write(batch) }

// changePort keeps the old one if there is no other to be had.
func (r *roamingSocket) changePort() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return
	}
	fresh, err := r.listen()
	if err != nil {
		return
	}
	_ = fresh.SetReadDeadline(r.deadline) // fails only once closed
	_ = r.socket.Close()                  // which sends Read on to the new one
	r.socket = fresh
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
