package message

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// A circuit can be alive and still deliver nothing, so an answer is due after
	// basePatience, plus the time that the awaited bytes take at slowestRate.
	basePatience = 10 * time.Second
	slowestRate  = 8 << 10 // bytes a second
	pingPatience = 5 * time.Second

	// overlap is how long an expired circuit still takes new messages, while its successor is built.
	overlap = 10 * time.Second
	// lastWords is how long a refusal may take to arrive after a write has failed.
	lastWords = 500 * time.Millisecond
)

var errSilent = errors.New("the inbox did not answer in time")

// secureConn is a connection whose handshake is over once a Read has returned data.
type secureConn interface {
	net.Conn
	ConnectionState() tls.ConnectionState
}

// connection is a stream's use of one circuit.
type connection struct {
	stream   *Stream
	place    place
	raw      net.Conn
	secure   secureConn
	slowness int // multiplies patience, after failures
	opened   time.Time
	watchdog *time.Timer

	// Under the stream's lock.
	written     int // how many of the queue were handed to this connection
	beat        heartbeat
	told        Progress // what the inbox last heard
	toldFile    Position
	asked       uint64 // the Kept that it was last asked to confirm
	lastReply   uint64
	replyBytes  uint64    // of all the replies that arrived on this connection
	lastWaiting uint64    // the last reply that the inbox has announced
	watching    bool      // the watchdog runs
	watchedAt   time.Time // since when
	welcomed    bool
	repeats     bool // it sends again what it sent as early data
	retiring    bool // it ends at the next lull
	delivered   bool // a receipt or a reply arrived
}

func (c *connection) patience(bytes int) time.Duration {
	return time.Duration(c.slowness) * (basePatience + time.Duration(bytes)*time.Second/slowestRate)
}

// startWatchdog fails the connection when patience has run out, unless its path is only slow.
func (c *connection) startWatchdog(ctx context.Context, fail context.CancelCauseFunc) {
	c.stream.mu.Lock()
	defer c.stream.mu.Unlock()
	c.watching, c.watchedAt = true, time.Now()
	c.watchdog = time.AfterFunc(c.patience(0), func() {
		circuit, ok := c.raw.(Circuit)
		if !ok || ctx.Err() != nil || !circuit.Slow() {
			fail(errSilent)
			return
		}
		c.stream.mu.Lock()
		defer c.stream.mu.Unlock()
		if c.watching {
			c.watchdog.Reset(time.Second)
		}
	})
}

// watch starts the watchdog afresh if the inbox owes an answer, and else stops it.
func (c *connection) watch() {
	bytes, owed := c.owed()
	c.watching, c.watchedAt = owed, time.Now()
	switch {
	case !owed:
		c.watchdog.Stop()
	case c.beat.pinged && bytes == 0:
		c.watchdog.Reset(pingPatience)
	default:
		c.watchdog.Reset(c.patience(bytes))
	}
}

func (c *connection) worked() bool {
	return c.delivered || c.welcomed && time.Since(c.opened) > settledAfter
}

// carry moves the stream's traffic until the connection fails, or has expired and
// drained. It returns the successor, if one could be made.
func (c *connection) carry() (successor *connection, err error) {
	ctx, fail := context.WithCancelCause(c.stream.ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer fail(nil)
	// Closing raw, not secure, never blocks and frees a stuck write.
	defer c.raw.Close()
	context.AfterFunc(ctx, func() { c.raw.Close() })
	c.startWatchdog(ctx, fail)

	hello := c.greet()
	helpers.Go(func() {
		fail(c.read(c.secure))
		c.watchdog.Stop()
	})
	successor, err = c.write(ctx, hello, &helpers)
	if err != nil {
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-time.After(lastWords):
		}
	}
	return successor, err
}

// write sends what there is to send. Once the circuit has expired, the next message
// or reply also starts a new one, which takes over when this one has drained. So no
// message waits for a handshake. If the new one fails, this one ends all the same: an
// entry could otherwise keep the stream on an exit of its choice.
func (c *connection) write(ctx context.Context, hello Frame, helpers *sync.WaitGroup) (*connection, error) {
	var (
		dialed             chan *connection
		successor          *connection
		drain              <-chan time.Time
		answered, draining bool
	)
	for frames := []Frame{hello}; ; frames = nil {
		frames, inFlight := c.collect(frames, answered, draining)
		if len(frames) > 0 {
			if err := WriteFrames(c.secure, frames...); err != nil {
				return successor, err
			}
			if dialed == nil && frames[0].Kind != KindPing && c.expired() { // a lone ping is no reason for a new circuit
				dialed, drain = make(chan *connection), time.After(overlap)
				helpers.Go(func() { c.stream.offerConnection(ctx, dialed) })
			}
		}
		if inFlight == 0 && answered {
			return successor, nil
		}
		select {
		case <-c.stream.wake:
		case successor = <-dialed:
			answered = true
		case <-drain:
			draining = true
		case <-ctx.Done():
			return successor, ctx.Err()
		}
	}
}

func (c *connection) expired() bool {
	circuit, ok := c.raw.(Circuit)
	return ok && circuit.Expired()
}

// offerConnection sends a new connection, or nil if none could be made.
func (s *Stream) offerConnection(ctx context.Context, to chan<- *connection) {
	conn, _ := s.connect(ctx, 0, false) // nothing waits for it
	select {
	case to <- conn:
	case <-ctx.Done():
		if conn != nil {
			conn.raw.Close()
		}
	}
}
