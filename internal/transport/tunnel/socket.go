package tunnel

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"lanternpost/internal/transport/udp"
)

// queueLength bounds the datagrams that wait to enter or leave a tunnel.
const queueLength = 256

// Socket is a client's udp.Socket. It turns to TLS for an entry that UDP does
// not reach, and back once UDP does.
type Socket struct {
	udp.Socket
	dial     DialFunc
	changed  func()
	received chan udp.Datagram // from every tunnel
	direct   []udp.Datagram    // Write's scratch space
	workers  sync.WaitGroup

	mu       sync.Mutex
	peers    map[netip.AddrPort]*peer
	swept    time.Time
	deadline time.Time // the caller's
	woken    bool      // the inner deadline is in the past, to make Read look at received
	closed   bool
}

type peer struct {
	route
	tunnel *clientTunnel // nil unless one is open or opening
}

type clientTunnel struct {
	outgoing chan []byte
	cancel   context.CancelFunc
	open     bool // guarded by Socket.mu
}

// Wrap adds the fallback to inner. It calls changed when a tunnel opens or closes.
func Wrap(inner udp.Socket, dial DialFunc, changed func()) *Socket {
	return &Socket{
		Socket: inner, dial: dial, changed: changed,
		received: make(chan udp.Datagram, queueLength),
		peers:    map[netip.AddrPort]*peer{},
	}
}

// Write implements udp.Socket.
func (s *Socket) Write(batch []udp.Datagram) {
	now := time.Now()
	s.direct = s.direct[:0]
	s.mu.Lock()
	s.sweep(now)
	for _, d := range batch {
		if s.steer(d, now) {
			s.direct = append(s.direct, d)
		}
	}
	s.mu.Unlock()
	s.Socket.Write(s.direct)
}

// steer queues d on its peer's tunnel, if any, and reports whether to send it by UDP.
func (s *Socket) steer(d udp.Datagram, now time.Time) bool {
	p := s.peers[d.Addr]
	if p == nil {
		p = new(peer)
		s.peers[d.Addr] = p
	}
	if p.tunnel == nil && p.sentDirect(now) && !s.closed {
		s.open(p, d.Addr)
	}
	if p.tunnel == nil {
		return true
	}
	select {
	case p.tunnel.outgoing <- bytes.Clone(d.Data):
	default: // dropped, as a full router would
	}
	return !p.tunnel.open || p.sentTunnelled(now)
}

func (s *Socket) sweep(now time.Time) {
	if now.Sub(s.swept) < idleTimeout {
		return
	}
	s.swept = now
	maps.DeleteFunc(s.peers, func(_ netip.AddrPort, p *peer) bool {
		return p.tunnel == nil && now.Sub(p.written) > idleTimeout
	})
}

// Read implements udp.Socket.
func (s *Socket) Read(batch []udp.Datagram) (int, error) {
	for {
		if n := s.readTunnelled(batch); n > 0 {
			return n, nil
		}
		n, err := s.Socket.Read(batch)
		if errors.Is(err, os.ErrDeadlineExceeded) && s.rearm() {
			continue
		}
		s.noteAnswers(batch[:n])
		return n, err
	}
}

func (s *Socket) readTunnelled(batch []udp.Datagram) int {
	n := min(len(batch), len(s.received))
	for i := range n {
		d := <-s.received
		data := batch[i].Data[:cap(batch[i].Data)]
		batch[i] = udp.Datagram{Addr: d.Addr, Data: data[:copy(data, d.Data)]}
	}
	return n
}

func (s *Socket) noteAnswers(batch []udp.Datagram) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range batch {
		if p := s.peers[d.Addr]; p != nil {
			p.answered()
			p.hangUp()
		}
	}
}

func (p *peer) hangUp() {
	if p.tunnel != nil {
		p.tunnel.cancel()
		p.tunnel = nil
	}
}

// wake interrupts Read, which thus waits on the kernel and not on a channel.
func (s *Socket) wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.woken {
		s.woken = true
		_ = s.Socket.SetReadDeadline(time.Unix(1, 0)) // fails only once closed
	}
}

// rearm undoes wake, and reports whether there was one to undo.
func (s *Socket) rearm() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	woken := s.woken
	s.woken = false
	return woken && s.Socket.SetReadDeadline(s.deadline) == nil
}

// SetReadDeadline implements udp.Socket.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deadline = deadline
	if s.woken {
		return nil
	}
	return s.Socket.SetReadDeadline(deadline)
}

// Tunnelled reports whether any entry is being reached over TLS.
func (s *Socket) Tunnelled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.peers {
		if p.tunnel != nil && p.tunnel.open {
			return true
		}
	}
	return false
}

// Reset closes every tunnel and tries UDP afresh, as suits a new network.
func (s *Socket) Reset() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.peers {
		p.hangUp()
	}
	clear(s.peers)
}

// Close closes the tunnels and the inner socket.
func (s *Socket) Close() error {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.Reset()
	s.workers.Wait()
	return s.Socket.Close()
}

func (s *Socket) open(p *peer, addr netip.AddrPort) {
	ctx, cancel := context.WithCancel(context.Background())
	t := &clientTunnel{outgoing: make(chan []byte, queueLength), cancel: cancel}
	p.tunnel = t
	s.workers.Go(func() {
		s.carry(ctx, t, addr)
		s.mu.Lock()
		if p.tunnel == t {
			p.hangUp()
		}
		s.mu.Unlock()
		s.changed()
	})
}

// carry runs one tunnel until it fails or ctx ends.
func (s *Socket) carry(ctx context.Context, t *clientTunnel, addr netip.AddrPort) {
	conn, err := connect(ctx, s.dial, addr)
	if err != nil {
		return
	}
	defer conn.NetConn().Close()
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	s.mu.Lock()
	t.open = true
	s.mu.Unlock()
	s.changed()

	s.workers.Go(func() {
		defer t.cancel()
		t.send(ctx, conn)
	})
	frames := newFrameReader(conn)
	for conn.SetReadDeadline(time.Now().Add(idleTimeout)) == nil {
		datagram, err := readFrame(frames)
		if err != nil {
			return
		}
		select {
		case s.received <- udp.Datagram{Addr: addr, Data: bytes.Clone(datagram)}:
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
		case datagram := <-t.outgoing:
			frames = appendFrame(frames[:0], datagram)
		case <-ctx.Done():
			return
		}
		for range min(len(t.outgoing), 7) {
			frames = appendFrame(frames, <-t.outgoing)
		}
		if writeFrames(conn, frames) != nil {
			return
		}
	}
}
