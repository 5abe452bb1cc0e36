package message

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/base/reason"
)

const (
	// overlap is how long an expired circuit still takes new messages, while its successor is built.
	overlap = 10 * time.Second
	// lastWords is how long a refusal may take to arrive after a write has failed.
	lastWords = 500 * time.Millisecond
)

var errRetired = errors.New("the circuit is no longer wanted")

// secureConn is a connection whose handshake is over once a Read has returned data.
type secureConn interface {
	net.Conn
	ConnectionState() tls.ConnectionState
}

// connection is a channel's use of one circuit.
type connection struct {
	channel  *channel
	place    place
	raw      net.Conn
	circuit  Circuit         // raw, if that is one
	secure   secureConn      // nil until encrypt has returned
	ctx      context.Context // ends with the connection, and holds the reason
	fail     context.CancelCauseFunc
	keeping  context.Context // for as long as the stream has a use for the circuit
	received atomic.Int64    // bytes
	helpers  sync.WaitGroup
	// draining says that it takes no new messages, since its term has been over for longer than overlap.
	draining atomic.Bool
	// outstays says that it has lately gone on after its term, since the next exit was full.
	outstays atomic.Bool
	borrowed bool // its circuit is on loan from the transfer's stream
	// described and converses are the writer's: whether it has told the circuit what it writes, and what.
	described, converses bool

	// Under the stream's lock.
	exchange
	written  int     // how many messages or pieces it has taken that have no answer
	shown    MarkSet // the marks that the inbox holds for this connection, or will
	mark     Mark    // the latest
	tally    Tally   // of that mark, as its tallies and receipts say
	marked   bool    // a mark has arrived
	welcomed bool
	// welcoming, if the search for an heir waits for the welcome, is closed then.
	welcoming chan struct{}

	watchesMasthead bool
	masthead        []byte // as much of one as has come

	repeats   bool // it sends again what it sent as early data
	retiring  bool // it ends at the next lull
	spent     bool // a receipt or a reply arrived after the circuit's term was over
	monitor   monitor
	timer     *time.Timer        // the monitor's
	callOff   context.CancelFunc // ends the search for a successor, if there is one
	successor *connection        // that has won a race against this one
	// outdated is set if it sent its hello as a challenger. It reports whether the stream has moved on since.
	outdated func() bool

	carriedSteps uint64 // see stirred
}

// exchange is what only a stream's own connection has.
type exchange struct {
	accepted    bool     // the stream has taken its first welcome
	told        Progress // what the inbox last heard
	recalled    *State   // whose recent list its hello had, if any
	asked       uint64   // the Kept that it was last asked to confirm
	polled      bool     // it has asked for a welcome, and had none since
	poll        uint64   // the stream's lastPoll at that request, or at the hello
	lastReply   uint64
	replyBytes  uint64     // of all the replies that arrived on this connection
	lastWaiting uint64     // the last reply that the inbox has announced
	damaged     bool       // the inbox cannot read the one after lastReply
	digest      FileDigest // the latest
	saved       []Entry    // for the next receipt
	listing     *listCall  // that it has asked for
	listed      []Entry    // of the answer so far
	listFrames  uint64
}

// close ends the connection at once, and keeps its circuit for the next. Closing raw, not secure,
// never blocks and frees a stuck write.
func (c *connection) close() {
	c.fail(net.ErrClosed)
	if !errors.Is(context.Cause(c.ctx), errRetired) {
		c.circuit.Keep(c.keeping)
	}
	c.raw.Close()
}

// serve carries the stream until the connection fails, loses a race, or has expired and
// drained. It returns the successor, if there is one.
func (c *connection) serve() (successor *connection, err error) {
	ch := c.channel
	ch.mu.Lock()
	ch.serving, c.monitor.challenger, c.monitor.slowness = c, false, 1
	c.expect(true)
	if c.outdated != nil {
		ch.carrier = c
	}
	ch.mu.Unlock()
	if c.secure == nil {
		err = c.encrypt(true)
	}
	if err == nil {
		successor, err = c.carry()
	}
	if err == nil || errors.Is(err, errRetired) {
		err = nil
		c.fail(errRetired)
	}
	c.judge(err)
	ch.mu.Lock()
	c.close() // under the lock, so that no helper starts later
	ch.mu.Unlock()
	c.helpers.Wait()

	ch.mu.Lock()
	defer ch.mu.Unlock()
	ch.serving = nil
	c.expect(false)
	if c.welcomed && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, reason.Reset)) {
		ch.hungUpAt = c.place.hostPort
	}
	if err != nil && successor != nil { // a failure must not hasten the next draw
		successor.close()
		successor = nil
	}
	if c.successor != nil && c.successor.outdated != nil && c.successor.outdated() {
		c.successor.close()
		c.successor = nil
	}
	return cmp.Or(c.successor, successor), err
}

// carry moves the stream's traffic.
func (c *connection) carry() (successor *connection, err error) {
	var hello []Frame
	if c.outdated == nil {
		hello = append(hello, c.greet())
	}
	c.helpers.Go(func() { c.fail(c.read(c.secure)) })
	successor, err = c.write(hello)
	if err != nil {
		select {
		case <-c.ctx.Done():
			err = context.Cause(c.ctx)
		case <-time.After(lastWords):
		}
	}
	return successor, err
}

// write sends what there is to send. Once the circuit has expired, the next message
// or reply also starts a new one, which takes over when this one has drained. So no
// message waits for a handshake. If the new one fails, this one ends all the same: an
// entry could otherwise keep the stream on an exit of its choice. See offerNext for the exception.
func (c *connection) write(hello []Frame) (*connection, error) {
	var (
		dialed    chan *connection
		successor *connection
		answered  bool
		wroteAt   time.Time
	)
	for frames := hello; ; frames = nil {
		frames, inFlight, small := c.collect(frames, answered)
		if len(frames) > 0 {
			c.describe(small)
			wroteAt = time.Now()
			if err := c.writeFrames(frames); err != nil {
				return successor, err
			}
			if dialed == nil && slices.ContainsFunc(frames, isTraffic) && c.circuit.Expired() {
				dialed = make(chan *connection)
				c.helpers.Go(func() { c.offerNext(dialed) })
			}
		}
		if inFlight == 0 && answered {
			return successor, nil
		}
		select {
		case <-c.channel.wake:
			c.gather(wroteAt)
		case successor = <-dialed:
			answered = true
		case <-c.ctx.Done():
			return successor, c.ctx.Err()
		}
	}
}

// isTraffic reports whether a frame is the user's doing. A relay can bring about a hello, so that must start no new draw.
func isTraffic(f Frame) bool { return f.Kind != KindHello && f.Kind != KindPing }

// mostSmall is the longest payload of a frame that belongs to a conversation.
const mostSmall = 8 << 10

func (c *connection) greet() Frame {
	c.channel.mu.Lock()
	c.channel.carrier = c
	hello := c.channel.cargo.greet(c)
	c.channel.mu.Unlock()
	return hello()
}

// collect appends what is due to frames. It counts the messages in flight, and says whether the frames are chat.
func (c *connection) collect(frames []Frame, retiring bool) (_ []Frame, inFlight int, small bool) {
	ch := c.channel
	ch.mu.Lock()
	defer ch.mu.Unlock()
	c.sealOldest()
	before := c.written
	c.retiring, frames = retiring, ch.cargo.collect(c, frames, c.draining.Load())
	if c.monitor.pingDue {
		c.monitor.pingDue, c.monitor.pinged = false, true
		frames = append(frames, Frame{Kind: KindPing})
	}
	if before == 0 && c.written > 0 || !c.monitor.running {
		c.watch()
	}
	bulk := ch.parent != nil && ch.cargo.load().bytes > mostSmall // however small its files are
	return frames, c.written, !bulk && !slices.ContainsFunc(frames, func(f Frame) bool { return len(f.Payload) > mostSmall })
}

// describe tells the circuit whether what follows is chat. It sees only bytes, and would take
// a backlog of small messages for a transfer, which an overloaded network serves last.
func (c *connection) describe(small bool) {
	if !c.described || small != c.converses {
		c.circuit.Converse(small)
		c.described, c.converses = true, small
	}
}
