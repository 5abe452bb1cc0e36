package memnet

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"lanternpost/internal/transport/tcp"
)

const (
	// A writer waits while this much is unsent, or pacedUnsent on a paced connection.
	defaultUnsent = 256 << 10
	// A reader's buffer is as Linux tunes it, unless a window is set.
	defaultWindow, leastBuffer = 4 << 20, 64 << 10
)

// Conn is one end of a TCP connection, and a relay.TCPConn. Its packets have their
// real sizes and timing, but the bytes themselves stay in the writer's buffer.
type Conn struct {
	host, far     *Host
	id            uint64
	local, remote netip.AddrPort
	peer          *Conn
	reader        waiter
	writer        waiter
	timer         alarm

	established bool
	closed      bool // by the program
	lingerless  bool
	err         error

	unread bytes.Buffer // written here, and not yet read by the peer
	sender
	receiver
}

func (h *Host) newConn(port uint16, far *Host, farPort uint16) *Conn {
	h.opened++
	c := &Conn{host: h, far: far, id: h.opened, local: netip.AddrPortFrom(h.addr, port), remote: netip.AddrPortFrom(far.addr, farPort)}
	c.reader.init(h.network)
	c.writer.init(h.network)
	c.timer = alarm{agenda: &h.network.agenda, ring: c.service}
	c.receiver = receiver{window: defaultWindow, offered: leastBuffer, ackAt: never}
	h.conns[c.id] = c
	return c
}

func (c *Conn) now() time.Duration { return c.host.network.agenda.now }

func (c *Conn) wakeProgram() {
	c.reader.wake()
	c.writer.wake()
}

// await waits until ready, and reports what keeps the program from going on.
func (c *Conn) await(w *waiter, ready func() bool) error {
	for {
		switch {
		case c.closed:
			return net.ErrClosed
		case c.host.paused:
			w.wait(never)
		case w.expired():
			return os.ErrDeadlineExceeded
		case ready():
			return nil
		case c.err != nil:
			return c.err
		default:
			w.wait(w.deadline)
		}
	}
}

// Read implements net.Conn.
func (c *Conn) Read(b []byte) (int, error) {
	c.host.network.lock()
	defer c.host.network.unlock()
	if err := c.await(&c.reader, func() bool { return c.arrived > c.read }); err != nil {
		return 0, err
	}
	if c.readable() == 0 {
		return 0, io.EOF
	}
	unread := &c.peer.unread
	n, _ := unread.Read(b[:min(len(b), c.readable())])
	if unread.Len() == 0 && unread.Cap() > defaultUnsent {
		*unread = bytes.Buffer{}
	}
	c.read += n
	c.service()
	return n, nil
}

// readable leaves out the FIN, which takes a sequence number.
func (c *Conn) readable() int { return min(c.arrived, c.peer.written) - c.read }

// Write implements net.Conn.
func (c *Conn) Write(b []byte) (n int, err error) {
	c.host.network.lock()
	defer c.host.network.unlock()
	for n < len(b) {
		if err := c.await(&c.writer, func() bool { return c.err == nil && c.room() > 0 }); err != nil {
			return n, err
		}
		if c.finished {
			return n, syscall.EPIPE
		}
		taken, _ := c.unread.Write(b[n:min(len(b), n+defaultUnsent)])
		n, c.written = n+taken, c.written+taken
		c.service()
	}
	return n, nil
}

func (c *Conn) room() int {
	if c.pacingRate > 0 {
		return tcp.Unsent(c.pacingRate) - (c.written - c.next)
	}
	return defaultUnsent - (c.written - c.next)
}

func (c *Conn) locked(work func()) {
	c.host.network.lock()
	defer c.host.network.unlock()
	work()
	c.service()
}

// CloseWrite ends this direction.
func (c *Conn) CloseWrite() error {
	c.locked(func() { c.finished = true })
	return nil
}

// Close implements net.Conn. It resets a connection that has unread bytes or no linger.
func (c *Conn) Close() error {
	c.locked(c.close)
	return nil
}

func (c *Conn) close() {
	if c.closed {
		return
	}
	delete(c.host.conns, c.id)
	c.closed, c.finished = true, true
	if c.lingerless || !c.established || c.readable() > 0 {
		c.abort()
	}
	c.wakeProgram()
	c.service()
}

func (c *Conn) abort() {
	if c.err == nil && c.peer != nil {
		c.transmit(segment{kind: reset})
	}
	c.fail(syscall.ECONNRESET)
}

func (c *Conn) fail(err error) {
	if c.err == nil {
		c.err = err
	}
	c.wakeProgram()
}

// SetLinger with zero makes Close a reset.
func (c *Conn) SetLinger(seconds int) error {
	c.locked(func() { c.lingerless = seconds == 0 })
	return nil
}

// SetPacingRate implements relay.TCPConn.
func (c *Conn) SetPacingRate(rate float64) { c.locked(func() { c.pacingRate = rate }) }

// SetReceiveWindow implements relay.TCPConn.
func (c *Conn) SetReceiveWindow(bytes int) { c.locked(func() { c.window = bytes }) }

// SetReadBuffer implements relay.TCPConn. The buffer here follows the window.
func (c *Conn) SetReadBuffer(int) error { return nil }

// Path implements relay.TCPConn.
func (c *Conn) Path() (roundTrip time.Duration, segment int) {
	c.locked(func() { roundTrip, segment = c.leastRTT, c.mss })
	return roundTrip, segment
}

// Queue implements relay.TCPConn. A host has no queue of its own.
func (c *Conn) Queue() (queue time.Duration, refused bool, resent int64) {
	c.locked(func() {
		resent = c.resent
		if queue = c.smoothedRTT + 2*c.variation - c.leastRTT; c.timeouts > 0 || c.lost.Len() > 0 {
			queue = never
		}
	})
	return queue, false, resent
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return net.TCPAddrFromAddrPort(c.local) }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error {
	c.reader.setDeadline(t)
	return c.SetWriteDeadline(t)
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error {
	c.reader.setDeadline(t)
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	c.writer.setDeadline(t)
	return nil
}
