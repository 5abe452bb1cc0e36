package netem

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/transport/tcp"
	"lanternpost/lab/netem/bundle"
)

const (
	segmentBytes = 1448
	tcpOverhead  = 52
	// A connection takes turns of streamTurn on a line. Like well-paced TCP, it waits
	// while more than streamBacklog is queued. A short burst joins the queue unless that is full.
	burstBytes    = 4 * segmentBytes
	streamTurn    = 5 * time.Millisecond
	streamBacklog = 2 * streamTurn
	cutPoll       = 50 * time.Millisecond
	// What meets a cut is sent again after a timeout that doubles between these, as in Linux.
	firstTimeout, longestTimeout = 200 * time.Millisecond, 2 * time.Minute
	windowBytes                  = 4 << 20 // written but still on its way
	pieceBytes                   = 64 << 10
	lingerLimit                  = 30 * time.Second
)

// reserve books line time for up to size bytes of a stream. It returns how many it
// took and when they leave, or 0 and when to ask again.
func (l *Line) reserve(at time.Duration, size int) (taken int, when time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conditions.Cut {
		return 0, at + cutPoll
	}
	limit := streamBacklog
	if size <= burstBytes {
		limit = bufferTime
	}
	if l.idleAt-at > limit {
		return 0, l.idleAt - limit/2
	}
	taken = min(size, max(segmentBytes, int(streamTurn.Seconds()*l.bytesPerSecond())))
	segments := (taken + segmentBytes - 1) / segmentBytes
	l.occupy(at, segments, taken+segments*tcpOverhead)
	return taken, l.idleAt
}

// piece is bytes on their way out, or an action such as closing that follows them.
type piece struct {
	due  time.Duration
	data *bytes.Buffer
	then func() error
}

// takes reports whether so many more bytes may join the piece.
func (p piece) takes(size int) bool {
	return p.data != nil && p.data.Len()+size <= max(p.data.Cap(), burstBytes)
}

// buffers are for large pieces, and never grow.
var buffers = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, pieceBytes)) }}

// stall is one direction's wait for the end of a cut.
type stall struct{ timeout, retryAt time.Duration }

// reserve is the link's, but a direction that has met a cut stays silent until its next timeout.
func (c *conn) reserve(way direction, at time.Duration, size int) (taken int, when time.Duration) {
	s, now := &c.reading, c.link.now()
	if way == up {
		s = &c.writing
	}
	switch {
	case now < s.retryAt:
	case c.link.line(way).isCut():
		s.timeout = min(max(2*s.timeout, firstTimeout+c.roundTrip), longestTimeout)
		s.retryAt = now + s.timeout
	default:
		s.timeout = 0
		return c.link.reserve(way, c.peer, at, size)
	}
	return 0, s.retryAt
}

func (l *Line) isCut() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conditions.Cut
}

type conn struct {
	net.Conn
	link      *Link
	peer      netip.AddrPort
	roundTrip time.Duration
	openAt    time.Duration // when the handshake would have ended

	closed                      atomic.Bool
	readDeadline, writeDeadline atomic.Int64 // in the link's time; 0 is none

	writing, reading stall

	ahead *readAhead // the reader's, while the line holds it back

	mu      sync.Mutex
	leaving []piece
	held    int
	err     error
}

// WrapConn puts a TCP connection behind the link. Its bytes share the caps with all
// else, back off in cuts, and are never lost. What it writes is delayed by the whole
// round trip, so that an idle connection needs no goroutine to read ahead.
func (l *Link) WrapConn(inner net.Conn) net.Conn {
	peer, _ := netip.ParseAddrPort(inner.RemoteAddr().String())
	peer = netip.AddrPortFrom(peer.Addr().Unmap(), peer.Port())
	roundTrip := 2 * l.geography.Delay(peer)
	if l.geography.Switch.IsValid() && bundle.TCPAddresses.Contains(peer.Addr()) {
		if own, _ := netip.ParseAddrPort(inner.LocalAddr().String()); own.Addr().Unmap() != peer.Addr() {
			roundTrip = max(roundTrip-2*bundle.TCPDelay, 0) // the switches take that
		}
	}
	return &conn{Conn: inner, link: l, peer: peer, roundTrip: roundTrip, openAt: l.now() + roundTrip}
}

// sleepUntil waits in steps, to notice a new deadline or Close.
func (c *conn) sleepUntil(at time.Duration, deadline *atomic.Int64) error {
	for {
		now, limit := c.link.now(), time.Duration(deadline.Load())
		switch {
		case c.closed.Load():
			return net.ErrClosed
		case limit != 0 && now >= limit:
			return os.ErrDeadlineExceeded
		case at <= now:
			return nil
		}
		time.Sleep(min(at-now, cutPoll))
	}
}

func (c *conn) Write(b []byte) (n int, err error) {
	for next := time.Duration(0); n < len(b); {
		if err := c.sleepUntil(next, &c.writeDeadline); err != nil {
			return n, err
		}
		c.mu.Lock()
		held, err := c.held, c.err
		c.mu.Unlock()
		if err != nil {
			return n, err
		}
		now := c.link.now()
		if held >= windowBytes {
			next = now + streamTurn
			continue
		}
		taken, when := c.reserve(up, now, min(len(b)-n, pieceBytes))
		if taken == 0 {
			next = when
			continue
		}
		c.send(piece{due: max(when-timerSlack, c.openAt) + c.roundTrip}, b[n:n+taken]...)
		n += taken
	}
	return n, nil
}

// send queues a piece, or adds its bytes to a waiting one that is due with it, for one system call.
// A goroutine runs only while some are queued.
func (c *conn) send(p piece, data ...byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held += len(data)
	if p.then == nil {
		if n := len(c.leaving); n > 0 && c.leaving[n-1].takes(len(data)) && p.due <= c.leaving[n-1].due+timerSlack {
			c.leaving[n-1].data.Write(data)
			return
		}
		if p.data = new(bytes.Buffer); len(data) > burstBytes {
			p.data = buffers.Get().(*bytes.Buffer)
		}
		p.data.Write(data)
	}
	if c.leaving = append(c.leaving, p); len(c.leaving) == 1 {
		go c.deliver(p)
	}
}

func (c *conn) deliver(next piece) {
	for more := true; more; {
		time.Sleep(next.due - c.link.now())
		var size int
		var err error
		if next.then != nil {
			err = next.then()
		} else {
			size, err = c.writeFirst(next.data)
		}
		c.mu.Lock()
		c.held -= size
		if c.err == nil {
			c.err = err
		}
		c.leaving[0], c.leaving = piece{}, c.leaving[1:]
		if len(c.leaving) > 0 {
			next = c.leaving[0]
		} else {
			c.leaving, more = nil, false
		}
		c.mu.Unlock()
	}
}

// writeFirst closes the first piece to more bytes, and writes its own.
func (c *conn) writeFirst(data *bytes.Buffer) (size int, err error) {
	c.mu.Lock()
	c.leaving[0].data = nil
	c.mu.Unlock()
	size = data.Len()
	_, err = c.Conn.Write(data.Bytes())
	if data.Cap() == pieceBytes {
		data.Reset()
		buffers.Put(data)
	}
	return size, err
}

// CloseWrite ends this direction once what was written has arrived.
func (c *conn) CloseWrite() error {
	half, ok := c.Conn.(interface{ CloseWrite() error })
	if !ok {
		return errors.ErrUnsupported
	}
	c.send(piece{due: c.link.now() + c.roundTrip, then: half.CloseWrite})
	return nil
}

// Close returns at once, and what was written still arrives.
func (c *conn) Close() error {
	if c.closed.Swap(true) {
		return net.ErrClosed
	}
	err := errors.Join(c.Conn.SetReadDeadline(time.Now()), c.Conn.SetWriteDeadline(time.Now().Add(lingerLimit)))
	c.send(piece{then: c.Conn.Close})
	return err
}

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.readDeadline.Store(c.link.deadline(t))
	return c.Conn.SetReadDeadline(t)
}

// SetWriteDeadline does not reach the inner connection, whose writes come later.
func (c *conn) SetWriteDeadline(t time.Time) error {
	c.writeDeadline.Store(c.link.deadline(t))
	return nil
}

func (l *Link) deadline(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return max(int64(t.Sub(l.started)), 1)
}

type listener struct {
	net.Listener
	link *Link
}

// WrapListener puts every connection that inner accepts behind the link.
func (l *Link) WrapListener(inner net.Listener) net.Listener { return listener{inner, l} }

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if direct, ok := c.(*net.TCPConn); ok {
		c = tcp.Wrap(direct) // as a server would, if it could see through the link
	}
	return l.link.WrapConn(c), nil
}
