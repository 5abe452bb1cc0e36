package message

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

const (
	// A circuit can be alive and still deliver nothing, so an answer is due after
	// basePatience, plus the time that the awaited bytes take at slowestRate.
	basePatience = 10 * time.Second
	slowestRate  = 8 << 10 // bytes a second

	meanRotation = 10 * time.Minute
	// drainAfter is how long a fresh circuit waits for a lull on the old one,
	// before new messages are held back to make one.
	drainAfter = 10 * time.Second
	// lastWords is how long a refusal may take to arrive after a write has failed.
	lastWords = 500 * time.Millisecond
)

var errSilent = errors.New("the inbox did not answer in time")

// connection is a stream's use of one circuit.
type connection struct {
	stream   *Stream
	raw      net.Conn
	secure   net.Conn
	slowness int // multiplies patience, after failures
	opened   time.Time
	watchdog *time.Timer

	// Under the stream's lock.
	written   int    // how many of the queue were handed to this connection
	toldTaken uint64 // the last reply that the inbox was told is taken
	lastReply uint64
	welcomed  bool
	delivered bool // a receipt or a reply arrived
}

func (c *connection) patience(bytes int) time.Duration {
	return time.Duration(c.slowness) * (basePatience + time.Duration(bytes)*time.Second/slowestRate)
}

func (c *connection) worked() bool {
	return c.delivered || c.welcomed && time.Since(c.opened) > settledAfter
}

// carry moves the stream's traffic until the connection fails, or until it can
// hand over to the successor that it returns.
func (c *connection) carry() (successor *connection, err error) {
	ctx, fail := context.WithCancelCause(c.stream.ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer fail(nil)
	// Closing raw, not secure, never blocks and frees a stuck write.
	defer c.raw.Close()
	context.AfterFunc(ctx, func() { c.raw.Close() })
	c.watchdog = time.AfterFunc(c.patience(0), func() { fail(errSilent) })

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

// greet returns the hello. Replies that are not yet taken will come again.
func (c *connection) greet() Frame {
	s := c.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replies, s.replyBytes = nil, 0
	c.toldTaken, c.lastReply = s.state.Taken.Number, s.state.Taken.Number
	return Frame{Kind: KindHello, Fields: s.state.Hello}
}

// write sends what there is to send. Once the circuit is old, the next message
// also starts a new one, which takes over when this one has drained. So no
// message waits for a handshake.
func (c *connection) write(ctx context.Context, hello Frame, helpers *sync.WaitGroup) (*connection, error) {
	rotateAt := c.opened.Add(meanRotation/2 + rand.N(meanRotation))
	var (
		dialed    chan *connection
		successor *connection
		drain     <-chan time.Time
		draining  bool
	)
	for frames := []Frame{hello}; ; frames = nil {
		frames, inFlight := c.collect(frames, draining)
		if len(frames) > 0 {
			if err := WriteFrames(c.secure, frames...); err != nil {
				return successor, err
			}
		}
		if inFlight == 0 && successor != nil {
			return successor, nil
		}
		if inFlight > 0 && dialed == nil && time.Now().After(rotateAt) {
			dialed = make(chan *connection)
			helpers.Go(func() { c.stream.offerConnection(ctx, dialed) })
		}
		select {
		case <-c.stream.wake:
		case successor = <-dialed:
			if successor == nil {
				dialed, rotateAt = nil, time.Now().Add(time.Minute)
			} else {
				drain = time.After(drainAfter)
			}
		case <-drain:
			draining = true
		case <-ctx.Done():
			return successor, ctx.Err()
		}
	}
}

// offerConnection sends a new connection, or nil if none could be made.
func (s *Stream) offerConnection(ctx context.Context, to chan<- *connection) {
	conn, _ := s.connect(ctx, 0)
	select {
	case to <- conn:
	case <-ctx.Done():
		if conn != nil {
			conn.raw.Close()
		}
	}
}

// collect appends what is due to frames, and counts the messages in flight.
func (c *connection) collect(frames []Frame, draining bool) ([]Frame, int) {
	s := c.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	if taken := s.state.Taken.Number; taken > c.toldTaken {
		c.toldTaken = taken
		frames = append(frames, Frame{Kind: KindTaken, Fields: taken})
	}
	if draining || c.written >= len(s.queue) {
		return frames, c.written
	}
	if c.written == 0 {
		c.watchdog.Reset(c.patience(len(s.queue[0].body)))
	}
	for _, delivery := range s.queue[c.written:] {
		if delivery.firstSent == nil {
			delivery.firstSent = c
		}
		frames = append(frames, Frame{Kind: KindMessage, Payload: delivery.body})
	}
	c.written = len(s.queue)
	return frames, c.written
}

func (c *connection) read(from io.Reader) error {
	for {
		kind, body, err := ReadFrame(from, func(size int) error {
			c.watchdog.Reset(c.patience(size))
			return nil
		})
		if err == nil {
			err = c.handle(kind, body)
		}
		if err != nil {
			return err
		}
	}
}

func (c *connection) handle(kind Kind, body []byte) (err error) {
	s := c.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	switch kind {
	case KindWelcome:
		err = c.onWelcome(body)
	case KindReceipt:
		err = c.onReceipt(body)
	case KindReply, KindWithdrawn:
		err = c.onReply(body, kind == KindWithdrawn)
	case KindRefusal:
		return c.onRefusal(body)
	default:
		return fmt.Errorf("%w: frame of kind %d", ErrProtocol, kind)
	}
	if c.written > 0 {
		c.watchdog.Reset(c.patience(len(s.queue[0].body)))
	} else {
		c.watchdog.Stop()
	}
	s.announce()
	return err
}

func (c *connection) onWelcome(body []byte) error {
	welcome, _, err := Decode[Welcome](body)
	if err == nil {
		c.welcomed, c.stream.welcome, c.stream.trouble = true, &welcome, nil
	}
	return err
}

func (c *connection) onReceipt(body []byte) error {
	s := c.stream
	receipt, _, err := Decode[Position](body)
	if err != nil {
		return err
	}
	count := receipt.Number - s.state.Saved.Number
	if count == 0 || count > uint64(c.written) || s.queue[count-1].position != receipt {
		return fmt.Errorf("%w: a receipt for a message that was not sent", ErrProtocol)
	}
	s.state.Saved, c.delivered = receipt, true
	for range count {
		s.settle(nil)
	}
	if c.written -= int(count); c.written == 0 {
		s.wakeWriter() // a successor may be waiting for this lull
	}
	return nil
}

func (c *connection) onReply(body []byte, withdrawn bool) error {
	s := c.stream
	position, payload, err := Decode[Position](body)
	if err != nil {
		return err
	}
	if position.Number != c.lastReply+1 || !WindowOpen(len(s.replies), s.replyBytes) {
		return fmt.Errorf("%w: a reply out of turn", ErrProtocol)
	}
	c.lastReply, c.delivered = position.Number, true
	s.replies = append(s.replies, Reply{position, payload, withdrawn})
	s.replyBytes += len(payload)
	return nil
}

func (c *connection) onRefusal(body []byte) error {
	refusal, _, err := Decode[Refusal](body)
	if err != nil {
		return err
	}
	if refusal.Code == ErrForked {
		c.stream.state.Saved = refusal.Held
	}
	if refusal.Code != ErrBusy {
		c.stream.end(refusal.Code, c)
	}
	return refusal.Code
}
