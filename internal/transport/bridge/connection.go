package bridge

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"lanternpost/internal/transport/bridge/wire"
	"lanternpost/internal/transport/frame"
	"lanternpost/internal/transport/tcp"
)

var (
	errNoAnswer   = errors.New("it does not answer")
	errHungUp     = errors.New("it hung up")
	errCut        = errors.New("it hung up after a few seconds")
	errNotABridge = errors.New("what answers is not a bridge")
)

// connection is a stream on which a bridge has greeted.
type connection struct {
	way     int
	stream  net.Conn
	reader  *wire.Reader
	opening time.Duration // how long that took
	repeats repeats       // under Socket.mu

	// These are set when the socket adopts it.
	outgoing chan wire.Datagram
	sent     chan struct{} // closes when nothing more will be written
	ctx      context.Context
	cancel   context.CancelFunc
	openedAt time.Time
	workedAt time.Time // when a link was last answered through it; under Socket.mu, as are the rest
	watch    watch
	choked   bool // so its answers do not end the search for another
	backlog  backlog
	carried  uint64 // bytes
	hasRival bool   // another bridge is being called, to see whether that is quicker
}

// connect returns errors that are fit for a log.
func connect(ctx context.Context, open opener, timeout time.Duration) (*connection, error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stream, err := open(ctx)
	if err == nil {
		reader := wire.NewReader(stream)
		interrupt := context.AfterFunc(ctx, func() { _ = stream.Close() })
		if err = wire.Greet(stream); err == nil {
			err = reader.Greeting()
		}
		if interrupt() && err == nil {
			return &connection{stream: stream, reader: reader, opening: time.Since(began), repeats: repeats{}}, nil
		}
		_ = stream.Close()
		if !errors.Is(err, frame.ErrBad) {
			err = io.EOF // or it could repeat a WebSocket's parting words
		}
	}
	switch {
	case time.Since(began) >= timeout:
		return nil, errNoAnswer
	case errors.Is(err, frame.ErrBad):
		return nil, errNotABridge
	case errors.Is(err, io.EOF):
		return nil, errHungUp
	}
	return nil, tcp.WithoutAddresses(err)
}

// adopt makes c the socket's connection, with outgoing as its queue. It needs mu.
func (s *Socket) adopt(c *connection, outgoing chan wire.Datagram) {
	s.hangUp()
	ctx, cancel := context.WithCancel(s.ctx)
	c.outgoing, c.sent, c.cancel, c.openedAt, c.workedAt = outgoing, make(chan struct{}), cancel, time.Now(), time.Now()
	c.ctx, s.conn, s.next = ctx, c, c.way
	s.route++
	s.workers.Go(func() {
		<-ctx.Done()
		_ = c.stream.Close()
	})
	s.workers.Go(func() {
		defer close(c.sent)
		defer cancel()
		wire.Send(ctx, c.stream, outgoing)
	})
	s.workers.Go(func() {
		s.receive(ctx, c)
		cancel()
		if s.lose(c) {
			s.changed()
			s.moved() // so that open links speak, which opens another
		}
	})
}

func (s *Socket) receive(ctx context.Context, c *connection) {
	for c.stream.SetReadDeadline(time.Now().Add(frame.IdleTimeout)) == nil {
		d, err := c.reader.Next()
		if err != nil {
			return
		}
		select {
		case s.received <- wire.Datagram{Entry: d.Entry, Data: bytes.Clone(d.Data)}:
		case <-ctx.Done():
			return
		}
	}
}

// lose is told that c has ended, and reports whether the socket was still using it.
func (s *Socket) lose(c *connection) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn != c {
		return false
	}
	if !c.proven() && s.search == nil {
		s.passOver(c, c.whyShort())
	}
	s.conn = nil
	return true
}

// whyShort tells a bridge that only greets from one that has carried links for a while, and so need not wait for others to fail.
func (c *connection) whyShort() error {
	if c.workedAt.Sub(c.openedAt) >= time.Second {
		return errCut
	}
	return errHungUp
}

// proven reports whether c has lasted long enough that its end says nothing against its bridge.
func (c *connection) proven() bool { return time.Since(c.openedAt) >= 10*time.Second }

// flush waits briefly until all that is queued has been written. The socket must have let go of c.
func (c *connection) flush() {
	close(c.outgoing)
	select {
	case <-c.sent:
	case <-time.After(100 * time.Millisecond):
	}
}
