package lanternpost

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/network"
)

// Conn is one byte stream to a destination, on a circuit of its own. Its bytes
// arrive once and in order while the exit lives, whatever happens to the entry and
// the middles, unless the first entry and all eight stand-ins die. The exit can read them, so use TLS on top.
//
// Write is no receipt: it returns once the bytes are queued. For receipts, use a [Stream].
type Conn struct {
	circuit circuitConn
	health  *health
	release func()

	connected  atomic.Bool  // the app has learnt that the dial succeeded
	sent       atomic.Bool  // it has written something, or its end
	unfinished atomic.Int32 // calls of Write and Established that are under way
	disowned   atomic.Bool  // its Client is closing, and may have counted those already
}

var _ net.Conn = (*Conn)(nil)

// circuitConn is a circuit, or one of the connections that it carries in turn.
type circuitConn interface {
	net.Conn
	Established(context.Context) error
	CloseWrite() error
	Abort()
}

// DialContext connects to address, a "host:port", and returns a [*Conn] once the
// exit has reached it. The network must be "tcp". It fits http.Transport.DialContext.
// After it returns, ctx has no effect on the connection.
func (c *Client) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if network != "tcp" && network != "tcp4" && network != "tcp6" {
		return nil, fmt.Errorf("lanternpost: %w", net.UnknownNetworkError(network))
	}
	conn, err := c.DialEarly(ctx, address)
	if err != nil {
		return nil, err
	}
	if err := conn.Established(ctx); err != nil {
		conn.Abort()
		return nil, err
	}
	return conn, nil
}

// DialEarly is DialContext without the wait for the exit. What is written at once
// travels with the circuit's build, which saves a round trip. A failure shows in
// [Conn.Established], and in Read and Write. Until Established or Read has succeeded, every
// error wraps [ErrMayHaveArrived], unless those bytes are known to go nowhere.
func (c *Client) DialEarly(ctx context.Context, address string) (*Conn, error) {
	c.core.health.setAsleep(false)
	return c.dial(ctx, address, func() (circuitConn, *client.Conn, error) {
		circuit, err := c.session.Dial(ctx, address)
		return circuit, circuit, err
	})
}

// dial wraps what open returns, which is a connection, and its circuit if that is new.
func (c *Client) dial(ctx context.Context, address string, open func() (circuitConn, *client.Conn, error)) (*Conn, error) {
	if host, _, err := network.SplitAddress(address); err != nil || host == "" {
		return nil, &Error{Kind: ErrNotAllowed, cause: fmt.Errorf("%w: it is not host:port", ErrNotAllowed)}
	}
	if err := c.WaitDirectory(ctx); err != nil {
		return nil, err
	}
	circuit, built, err := open()
	if err != nil {
		err = publicError(err)
		c.core.health.observe(err)
		return nil, err
	}
	if onCircuit := c.core.cfg.hooks.OnCircuit; onCircuit != nil && built != nil {
		onCircuit(c.userName, built)
	}
	conn := &Conn{circuit: circuit, health: &c.core.health}
	var closer io.Closer = circuit
	if plain, is := circuit.(*client.Conn); is {
		closer = adoptedConn{conn, plain.Cut}
	}
	release, err := c.adopt(closer)
	if err != nil {
		_ = closer.Close()
		return nil, err
	}
	c.core.openCircuits.Add(1)
	conn.release = sync.OnceFunc(func() {
		release()
		c.core.openCircuits.Add(-1)
	})
	return conn, nil
}

// adoptedConn is a plain connection as its Client closes it.
type adoptedConn struct {
	conn *Conn
	cut  func()
}

// Close gives a connection no clean end, since only the app can say that it has written all.
func (a adoptedConn) Close() error {
	a.conn.disowned.Store(true)
	if c := a.conn; c.unfinished.Load() > 0 || !c.connected.Load() && !c.sent.Load() {
		c.circuit.Abort()
	} else {
		a.cut()
	}
	return nil
}

// Established waits until the exit has reached the destination.
func (c *Conn) Established(ctx context.Context) error {
	c.unfinished.Add(1)
	defer c.unfinished.Add(-1)
	err := c.circuit.Established(ctx)
	raise(&c.connected, err == nil)
	return c.observed(err)
}

func raise(flag *atomic.Bool, when bool) {
	if when {
		flag.Store(true)
	}
}

// Read implements net.Conn. A circuit that breaks gives an [*Error], never io.EOF.
func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.circuit.Read(p)
	raise(&c.connected, n > 0 || errors.Is(err, io.EOF))
	return n, c.observed(err)
}

func (c *Conn) observed(err error) error {
	c.health.observe(publicError(err))
	return c.public(err)
}

// public is publicError, and says if what the app takes for a failed dial may have delivered.
func (c *Conn) public(err error) error {
	err = publicError(err)
	plain, ok := c.circuit.(*client.Conn)
	if err == nil || !ok || c.connected.Load() || !c.sent.Load() || !plain.MayDeliver() {
		return err
	}
	if failure, failed := errors.AsType[*Error](err); failed {
		failure.cause = withCause(failure.cause, ErrMayHaveArrived)
		return err
	}
	return impatientError{err}
}

// impatientError is a deadline's or a context's, which has ended the wait for an early dial. It is a net.Error.
type impatientError struct{ cause error }

func (e impatientError) Error() string   { return withCause(e.cause, ErrMayHaveArrived).Error() }
func (e impatientError) Unwrap() []error { return []error{e.cause, ErrMayHaveArrived} }
func (e impatientError) Timeout() bool   { return os.IsTimeout(e.cause) }
func (e impatientError) Temporary() bool { return e.Timeout() }

// Write implements net.Conn. It blocks while the circuit's bounded queue is full. No other goroutine's bytes come between its own.
// If Close or a deadline cuts it short, it returns an error and the number of bytes that count as written, as with TCP.
func (c *Conn) Write(p []byte) (int, error) {
	c.unfinished.Add(1)
	defer c.unfinished.Add(-1)
	if c.disowned.Load() {
		return 0, c.public(net.ErrClosed)
	}
	raise(&c.sent, len(p) > 0) // before it can block with a part on its way
	n, err := c.circuit.Write(p)
	return n, c.public(err)
}

// CloseWrite ends the sending half, after all that was written.
func (c *Conn) CloseWrite() error {
	c.sent.Store(true)
	return c.public(c.circuit.CloseWrite())
}

// Abort closes the connection at once, and the destination sees a reset.
func (c *Conn) Abort() {
	c.release()
	c.circuit.Abort()
}

// Close implements net.Conn. What was written is still delivered, in the background, and then a clean end.
// That includes the bytes which a Write that it cuts short reports as written. Use Abort if they must not look whole.
func (c *Conn) Close() error {
	c.release()
	return publicError(c.circuit.Close())
}

// LocalAddr implements net.Conn. It tells nothing.
func (c *Conn) LocalAddr() net.Addr { return c.circuit.LocalAddr() }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.circuit.RemoteAddr() }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error { return c.circuit.SetDeadline(t) }

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.circuit.SetReadDeadline(t) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.circuit.SetWriteDeadline(t) }
