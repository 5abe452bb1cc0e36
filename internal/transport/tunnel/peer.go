package tunnel

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"lanternpost/internal/transport/frame"
	"lanternpost/internal/transport/udp"
)

// queueLength bounds the datagrams that wait to enter or leave a tunnel.
const queueLength = 256

// peer is an entry. Its fields are guarded by Socket.mu.
type peer struct {
	route
	name    netip.AddrPort   // as links know it
	addr6   netip.AddrPort   // optional
	addrs   []netip.AddrPort // those two, and the first through NAT64
	proxied bool
	muted   bool // from a move until Resume
	// tunnel is open. It stays so for a while after the route has left it.
	tunnel    *clientTunnel
	stopDial  context.CancelFunc // nil unless one is being opened
	crowded   bool               // the last one was refused with ErrCrowded
	unsure    []byte             // the last datagram that may have gone nowhere
	writtenAt time.Time
}

type clientTunnel struct {
	outgoing chan []byte
	cancel   context.CancelFunc
}

func (t *clientTunnel) queue(datagram []byte) {
	t.queueFrames(appendFrame(make([]byte, 0, frame.HeaderBytes+len(datagram)), datagram))
}

func (t *clientTunnel) queueFrames(frames []byte) {
	select {
	case t.outgoing <- frames:
	default: // dropped, as a full router would
	}
}

func (p *peer) hangUp() {
	if p.tunnel != nil {
		p.tunnel.cancel()
		p.tunnel = nil
	}
}

func (p *peer) close() {
	p.hangUp()
	if p.stopDial != nil {
		p.stopDial()
		p.stopDial = nil
	}
}

// dial opens a tunnel in the background, which replaces any that the peer has. It needs mu.
func (s *Socket) dial(p *peer, now time.Time) {
	if p.stopDial != nil || s.ctx.Err() != nil || !p.mayDial(now) {
		return
	}
	// An attempt from before a change of network must not hold up the next for long.
	patience := min(4*p.dials.pause+p.allowance, handshakeTimeout)
	ctx, cancel := context.WithCancel(s.ctx)
	p.stopDial = cancel
	addrs, visit := slices.Clone(p.addrs), s.visit
	s.workers.Go(func() {
		conn, err := connectAny(ctx, s.config.Dial, addrs, patience)
		cancel()
		s.mu.Lock()
		if visit == s.visit {
			p.stopDial, p.crowded = nil, errors.Is(err, ErrCrowded)
		}
		if err == nil {
			s.adopt(p, conn, visit, now)
		}
		s.mu.Unlock()
		s.config.Changed()
	})
}

// adopt needs mu.
func (s *Socket) adopt(p *peer, conn *tls.Conn, visit *visit, dialledAt time.Time) {
	recovered := p.tunnelled && p.tunnel != nil && p.workedAt.After(dialledAt) // it was only slow, and a change would lose all that it holds
	if visit != s.visit || s.peers[p.name] != p || recovered || !p.opened(time.Now()) {
		_ = conn.NetConn().Close()
		return
	}
	if tcp, ok := conn.NetConn().(interface{ SetLinger(int) error }); ok && p.trial.underWay() {
		_ = tcp.SetLinger(0) // the link resends what a lost trial leaves unsent, so the kernel must not
	}
	p.timeOpening(time.Since(dialledAt))
	p.hangUp()
	ctx, cancel := context.WithCancel(s.ctx)
	t := &clientTunnel{outgoing: make(chan []byte, queueLength), cancel: cancel}
	p.tunnel, s.visit.udpFails = t, s.visit.udpFails || !p.trial.underWay()
	if len(p.unsure) > 0 && p.tunnelled {
		t.queue(p.unsure)
		p.unsure = nil
	}
	s.workers.Go(func() {
		defer conn.NetConn().Close()
		defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
		t.send(ctx, conn)
	})
	s.workers.Go(func() {
		s.receive(ctx, conn, p)
		cancel()
		s.mu.Lock()
		if p.tunnel == t {
			p.tunnel = nil
		}
		s.mu.Unlock()
		s.config.Changed()
	})
}

func (s *Socket) receive(ctx context.Context, conn net.Conn, p *peer) {
	frames := frame.NewReader(conn)
	onPadding := func(body []byte) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if r := p.trial.rehearsal; r != nil {
			r.answered(len(body))
		}
	}
	for conn.SetReadDeadline(time.Now().Add(idleTimeout)) == nil {
		datagram, err := readFrame(frames, onPadding)
		if err != nil {
			return
		}
		select {
		case s.received <- udp.Datagram{Addr: p.name, Data: bytes.Clone(datagram)}:
			s.wake()
		case <-ctx.Done():
			return
		}
	}
}

// send writes what is queued, a few datagrams to a TLS record.
func (t *clientTunnel) send(ctx context.Context, conn net.Conn) {
	var frames []byte
	for {
		select {
		case first := <-t.outgoing:
			frames = append(frames[:0], first...)
		case <-ctx.Done():
			return
		}
		for range min(len(t.outgoing), 7) {
			frames = append(frames, <-t.outgoing...)
		}
		if frame.Write(conn, frames) != nil {
			return
		}
	}
}
