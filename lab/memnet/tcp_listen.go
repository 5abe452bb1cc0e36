package memnet

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// Listener is a net.Listener on a Host.
type Listener struct {
	host    *Host
	port    uint16
	backlog []*Conn
	waiter  waiter
	closed  bool
}

// ListenTCP opens a listener.
func (h *Host) ListenTCP(port uint16) *Listener {
	h.network.lock()
	defer h.network.unlock()
	l := &Listener{host: h, port: port}
	l.waiter.init(h.network)
	h.listeners[port] = l
	return l
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	l.host.network.lock()
	defer l.host.network.unlock()
	for len(l.backlog) == 0 && !l.closed {
		l.waiter.wait(never)
	}
	if l.closed {
		return nil, net.ErrClosed
	}
	c := l.backlog[0]
	l.backlog = l.backlog[1:]
	return c, nil
}

// Addr implements net.Listener.
func (l *Listener) Addr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(l.host.addr, l.port))
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.host.network.lock()
	defer l.host.network.unlock()
	l.close()
	return nil
}

func (l *Listener) close() {
	if !l.closed {
		delete(l.host.listeners, l.port)
	}
	for _, c := range l.backlog {
		c.lingerless = true
		c.close()
	}
	l.closed, l.backlog = true, nil
	l.waiter.wake()
}

// Dial opens a TCP connection to another host's "address:port".
func (h *Host) Dial(ctx context.Context, address string) (*Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n := h.network
	n.lock()
	defer n.unlock()
	if n.hosts[to.Addr()] == nil {
		return nil, syscall.EHOSTUNREACH
	}
	const firstPort, ports = 32768, 28000
	c := h.newConn(uint16(firstPort+h.opened%ports), n.hosts[to.Addr()], to.Port())
	defer context.AfterFunc(ctx, func() { c.reader.setDeadline(time.Now()) })()
	askedAt := n.agenda.now
	for retryAt, timeout := askedAt, time.Second; !c.established; c.reader.wait(retryAt) {
		if c.err != nil || ctx.Err() != nil {
			c.lingerless = true
			c.close()
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			return nil, syscall.ECONNREFUSED
		}
		if n.agenda.now >= retryAt {
			c.transmit(segment{kind: syn})
			retryAt, timeout = retryAt+timeout, 2*timeout
		}
	}
	return c, nil
}

// answerSyn makes the far end of a connection, unless an earlier SYN has.
func (h *Host) answerSyn(dialler *Conn) {
	if l := h.listeners[dialler.remote.Port()]; dialler.peer == nil && l != nil {
		c := h.newConn(l.port, dialler.host, dialler.local.Port())
		c.peer, dialler.peer = dialler, c
		c.establish()
		l.backlog = append(l.backlog, c)
		l.waiter.wake()
	}
	if dialler.peer == nil {
		refuser := &Conn{host: h, far: dialler.host, peer: dialler}
		refuser.transmit(segment{kind: reset})
		return
	}
	dialler.peer.transmit(segment{kind: synAck})
}
