package message

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"lanternpost/internal/base/reason"
)

// Circuit is a connection through an exit. Its methods may be called with the stream's lock held.
type Circuit interface {
	// Carried counts the bytes that have reached the exit or come from it.
	Carried() uint64
	// Outstanding is how much that will grow by once the exit has all that is written.
	Outstanding() int
	// Problem says what the circuit is waiting for, or is nil if its path works.
	Problem() error
	// Ask tests the path, which may have died with nothing of ours on it.
	Ask()
	// OnDeserted has notify called when the exit seems to be gone. notify must not block.
	OnDeserted(notify func())
	// Worked says that the inbox has answered through the circuit.
	Worked()
	// Failed says that it has not, or wrongly. That decides the successor's entry and exit.
	Failed()
	// Succession returns the context in which to dial a successor.
	Succession(context.Context) context.Context
	// Keep makes the circuit outlive this connection, for as long as the context lasts. A later dial may return it.
	Keep(context.Context)
}

// direct stands for the Circuit of a connection that has none.
type direct struct{}

func (direct) Carried() uint64                                { return 0 }
func (direct) Outstanding() int                               { return 0 }
func (direct) Problem() error                                 { return nil }
func (direct) OnDeserted(func())                              {}
func (direct) Worked()                                        {}
func (direct) Failed()                                        {}
func (direct) Succession(ctx context.Context) context.Context { return ctx }
func (direct) Ask()                                           {}
func (direct) Keep(context.Context)                           {}

var errReplaced = errors.New("another circuit has reached the inbox first")

// noteDelivery is called with the lock held, for each receipt and reply.
func (c *connection) noteDelivery() {
	c.delivered, c.spent, c.stream.crawls = true, c.spent || c.expired(), 0
}

// predecessor returns the circuit whose term a successor keeps. A term that has delivered after its
// time is not passed on, or an exit could keep a stream for good by hanging up after each receipt.
// The exception is again a next exit that is full.
func (c *connection) predecessor() Circuit {
	c.stream.mu.Lock()
	defer c.stream.mu.Unlock()
	if c.borrowed || c.spent && !c.outstays.Load() {
		return direct{}
	}
	return c.circuit
}

func (c *connection) onDeserted() {
	c.stream.mu.Lock()
	defer c.stream.mu.Unlock()
	if problem := c.circuit.Problem(); problem != nil && c.ctx.Err() == nil {
		c.noteTrouble(problem)
		if c.seeking == nil {
			c.desertedAt = time.Now()
		}
		c.doubt(problem)
	}
}

// doubt is called with the lock held. It starts a race between the connection and a successor,
// which this one wins with any word from the inbox. A stream has two circuits at most, so a
// challenger that is doubted in its turn gives way to the next.
func (c *connection) doubt(cause error) {
	switch {
	case c.challenger:
		c.fail(cause)
	case c.seeking == nil && c.ctx.Err() == nil:
		var ctx context.Context
		ctx, c.seeking = context.WithCancel(c.ctx)
		c.helpers.Go(func() { c.seekSuccessor(ctx) })
	}
}

func (c *connection) stopSeeking() {
	if c.seeking != nil {
		c.seeking()
		c.seeking = nil
	}
	c.reported, c.desertedAt = false, time.Time{}
}

// seekSuccessor dials until a connection completes its handshake, and then ends this one in its
// favour. Messages ride with the handshake only if the exit seems gone, so a race adds little to a network that is only slow.
func (c *connection) seekSuccessor(ctx context.Context) {
	s := c.stream
	for failures := 0; ctx.Err() == nil; failures++ {
		next, err := s.prepare(c.predecessor().Succession(ctx), failures, errors.Is(c.circuit.Problem(), reason.ExitLost))
		if err == nil {
			c.giveWayTo(ctx, next)
			return
		}
		select {
		case <-time.After(backoff(err, failures+1, maxBackoff, rand.Float64())):
		case <-ctx.Done():
		}
	}
}

func (c *connection) giveWayTo(race context.Context, next *connection) {
	c.stream.mu.Lock()
	defer c.stream.mu.Unlock()
	if race.Err() != nil {
		next.close()
		return
	}
	c.successor = next
	c.fail(errReplaced)
}

// prepare returns a challenger whose handshake is done. An eager one may have sent early data.
func (s *Stream) prepare(ctx context.Context, failures int, eager bool) (*connection, error) {
	c, err := s.connect(ctx, failures, true)
	if err != nil {
		return nil, err
	}
	return c.shakeHands(ctx, eager)
}

// shakeHands returns a challenger once its handshake is done, or closes it.
func (c *connection) shakeHands(ctx context.Context, eager bool) (_ *connection, err error) {
	s := c.stream
	watch := func(on bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		c.setWatch(on)
	}
	watch(true)
	defer watch(false)
	stop := context.AfterFunc(ctx, func() { c.fail(net.ErrClosed) })
	if eager && c.place.prekey != nil {
		err = c.sendAhead()
	} else {
		err = c.encrypt(false)
	}
	if !stop() && err == nil {
		err = net.ErrClosed
	}
	if err != nil {
		c.judge(err)
		c.close()
		return nil, err
	}
	return c, nil
}

// sendAhead sends a challenger's hello and the first few messages as early data, and awaits the
// handshake. The other connection still has the stream, so this changes nothing that it relies on.
func (c *connection) sendAhead() error {
	const mostAhead = 4 << 10 // bytes
	if err := c.encrypt(true); err != nil {
		return err
	}
	s := c.stream
	s.mu.Lock()
	hello, frames, size := c.hello(), []Frame{{}}, 0
	c.ahead = new(s.state)
	for _, delivery := range s.queue {
		if size += len(delivery.body); size > mostAhead {
			break
		}
		delivery.firstSent = new(connection) // neither connection's refusal speaks for both copies
		frames = delivery.appendFrames(frames)
		c.written++
	}
	s.mu.Unlock()
	frames[0] = hello()
	err := WriteFrames(c.secure, frames...)
	if err == nil {
		err = c.secure.(*earlySource).awaitHandshake()
	}
	if err != nil {
		return cmp.Or(context.Cause(c.ctx), err)
	}
	return nil
}

// outdated is called with the lock held. It reports whether the stream has moved on since this connection sent its hello ahead.
func (c *connection) outdated() bool {
	s := c.stream
	return c.ahead != nil && (c.ahead.Saved != s.state.Saved || c.ahead.Taken != s.state.Taken || len(s.replies) > 0)
}

// judge tells the circuit of a failure that its entry or its exit may have caused. A connection that
// breaks after it has worked, and is not overdue, is no word against them, since inboxes restart. A user who gives up
// has waited in vain too: an entry could otherwise stall each run until one draws its accomplice.
func (c *connection) judge(err error) {
	s := c.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	c.prove()
	var waited time.Duration
	if c.watchdog.running {
		waited = time.Since(c.watchdog.since)
	}
	overdue := waited > shortPatience
	if !c.desertedAt.IsZero() { // from then on the wait held nothing up, since a successor was racing it
		overdue = overdue && c.desertedAt.Sub(c.watchdog.since) > shortPatience
	}
	if closed := s.ctx.Err() != nil; closed && waited > leastOverdue || !closed && mayBeRelay(err) && (!c.proven || overdue) {
		c.reportFailure()
	}
}

func (c *connection) reportFailure() {
	if !c.reported {
		c.reported = true
		c.circuit.Failed()
	}
}

// mayBeRelay reports whether a failure is one that a relay could cause without saying so. A refusal
// for load is not, since load must never cause a redraw, and a circuit judges its exit's own refusals.
func mayBeRelay(err error) bool {
	if code, ok := errors.AsType[reason.Code](err); ok {
		return code == reason.Reset || code == reason.ExitLost || code == reason.PathLost || code == reason.Expired
	}
	// The inbox's own refusals come inside TLS. A wrong key and garbled bytes do not.
	return err != nil && !errors.As(err, new(Code)) && !errors.Is(err, net.ErrClosed) && !errors.Is(err, errReplaced)
}
