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

const (
	firstBackoff = 100 * time.Millisecond
	maxBackoff   = 10 * time.Second
	// crowdedBackoff lets those who were waiting have the connection that a stream has lost.
	crowdedBackoff = 2 * time.Second
	// While its inbox is down, a stream that is in use pauses for at most one part in
	// outagePart of the outage so far. It is in use until inUseFor after its last message.
	outagePart = 10
	inUseFor   = time.Minute
	// A connection that was welcomed and lasted this long counts as having worked.
	settledAfter = 5 * time.Second
	// leastOverdue is the wait for an answer after which a stream that is closed has waited in vain.
	leastOverdue = 1500 * time.Millisecond
)

// run keeps the stream connected until it ends.
func (s *Stream) run() {
	defer close(s.stopped)
	var conn *connection
	var failingSince time.Time
	var denied denials
	for failures := 0; s.ctx.Err() == nil; {
		var err error
		if conn == nil {
			conn, err = s.connect(s.ctx, failures, true)
		}
		if err == nil {
			old := conn
			conn, err = old.carry()
			old.blame(s.ctx, err)
			err = old.attribute(err)
			if old.worked() {
				failures = 0
			}
		}
		if conn != nil || err == nil || s.ctx.Err() != nil {
			continue
		}
		if failures == 0 {
			failingSince = time.Now()
		}
		failures++
		s.noteFailure(err, denied.conclusive(err))
		s.meetChallenge()
		s.pause(err, failures, time.Since(failingSince))
	}
	if conn != nil {
		conn.raw.Close()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end(nil, nil)
}

// Circuit is a connection through an exit.
type Circuit interface {
	// BlameExit gives the exit up, as far as the rules for redraws allow.
	BlameExit(timedOut bool)
	// Slow reports whether the path, and not the exit or the inbox, may be why an answer is late.
	Slow() bool
	// Expired reports whether new traffic belongs on another circuit.
	Expired() bool
}

// blame tells a circuit of a failure that its exit may have caused. A user who gives up has
// timed out too: an entry could otherwise stall each run until one draws its accomplice.
func (c *connection) blame(ctx context.Context, err error) {
	c.stream.mu.Lock()
	overdue := c.watching && time.Since(c.watchedAt) > leastOverdue
	c.stream.mu.Unlock()
	switch circuit, ok := c.raw.(Circuit); {
	case !ok:
	case ctx.Err() != nil && overdue:
		circuit.BlameExit(true)
	case ctx.Err() == nil && mayBeExit(err):
		circuit.BlameExit(errors.Is(err, errSilent) || errors.Is(err, context.DeadlineExceeded))
	}
}

// mayBeExit reports whether a failure is one that an exit could cause while it keeps
// its circuit alive. A refusal for load is not, since load must never cause a redraw.
func mayBeExit(err error) bool {
	if code, ok := errors.AsType[reason.Code](err); ok {
		return code == reason.Unreachable || code == reason.Reset || code == reason.NotAllowed
	}
	// The inbox's own refusals come inside TLS. Silence, a wrong key and garbled bytes do not.
	return err != nil && !errors.As(err, new(Code)) && !errors.Is(err, net.ErrClosed)
}

// noteFailure records why a connection failed, and ends the stream if no other can do better.
func (s *Stream) noteFailure(err error, denied bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.trouble = err
	s.announce()
	neverReached := s.welcome == nil && s.state.Saved.Number == 0
	if errors.Is(err, ErrProtocol) || errors.Is(err, ErrTooLarge) || neverReached && denied {
		s.end(err, nil)
	}
}

// pause waits for the next attempt. A message that is sent meanwhile may bring that forward.
func (s *Stream) pause(err error, failures int, outage time.Duration) {
	start, jitter := time.Now(), rand.Float64()
	for {
		limit := maxBackoff
		if s.inUse() && (errors.Is(err, reason.Unreachable) || errors.Is(err, reason.Reset)) {
			limit = min(max(outage/outagePart, firstBackoff), maxBackoff)
		}
		select {
		case <-time.After(backoff(err, failures, limit, jitter) - time.Since(start)):
			return
		case <-s.wake:
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *Stream) inUse() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.queue) > 0 || time.Since(s.sentAt) < inUseFor
}

// backoff returns the pause after a run of failures: none after the first,
// and at most limit, unless the network or the inbox asked for more. jitter is in [0, 1).
func backoff(err error, failures int, limit time.Duration, jitter float64) time.Duration {
	var pause time.Duration
	if failures > 1 {
		pause = min(firstBackoff<<min(failures-2, 10), limit) / 2
	}
	var refusal *reason.Error
	if errors.As(err, &refusal) {
		pause = max(pause, min(refusal.RetryAfter, time.Minute))
	} else if errors.Is(err, ErrBusy) {
		pause = max(pause, 2*firstBackoff)
	} else if errors.Is(err, ErrCrowded) {
		pause = max(pause, crowdedBackoff)
	}
	return pause + time.Duration(jitter*float64(pause))
}

// connect dials, and completes the TLS handshake unless it may use early data.
func (s *Stream) connect(ctx context.Context, failures int, early bool) (*connection, error) {
	raw, place, err := s.dial(ctx)
	if err != nil {
		return nil, err
	}
	c := &connection{stream: s, place: place, raw: raw, slowness: 1 << min(failures, 3), opened: time.Now()}
	if c.secure, err = c.encrypt(ctx, early); err != nil {
		raw.Close()
		c.blame(ctx, err)
		return nil, c.attribute(err)
	}
	return c, nil
}

func (c *connection) encrypt(ctx context.Context, early bool) (secureConn, error) {
	inbox := c.stream.State().Inbox.Key
	if early && c.place.prekey != nil {
		return startEarly(c.raw, inbox, c.place.prekey, c.onDeclined)
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	c.startWatchdog(ctx, fail)
	defer c.watchdog.Stop()
	secure, err := Handshake(ctx, c.raw, inbox)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return secure, nil
}

// onDeclined notes that the exit holds a copy of what was sent. Unless that is spent, an inbox may yet take it.
func (c *connection) onDeclined(spent bool) {
	c.stream.mu.Lock()
	defer c.stream.mu.Unlock()
	c.repeats = true
	if !spent {
		c.reassign(new(connection))
	}
}
