package message

import (
	"context"
	"errors"
	"sync"
	"time"

	"lanternpost/internal/base/reason"
)

// A stream takes its circuit back after this time, to look for replies.
const longestLoan = time.Minute

// errLent ends a connection whose circuit goes from a stream to one of its transfers, or back.
var errLent error = &reason.Error{Code: reason.Overloaded}

// loan is an idle stream's circuit, in the hands of a transfer that is refused one of its own.
// A relay's places could otherwise all be held by streams whose users wait for a second.
type loan struct {
	circuit Circuit
	keeping context.Context // the stream's, so that the circuit outlives the transfer
	ctx     context.Context // ends with the loan
	end     context.CancelFunc

	mu   sync.Mutex  // held while the transfer dials
	conn *connection // the transfer's
}

type loanKey struct{}

// borrow is called with the lock held, for a connection that is still waiting. If that is a transfer's and has twice been
// found refused for load, it gives way to one on the stream's circuit. It reports whether it has.
func (c *connection) borrow(problem error) bool {
	s := c.stream
	if s.parent == nil || c.welcomed || c.monitor.challenger || !errors.Is(problem, reason.Overloaded) || !errors.Is(s.trouble, reason.Overloaded) {
		return false
	}
	if s.loan = s.parent.lend(s.ctx); s.loan != nil {
		c.fail(errLent)
	}
	return s.loan != nil
}

// lend gives up the stream's connection and returns its circuit, or nil if the stream needs that.
func (s *Stream) lend(borrower context.Context) *loan {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.carrier
	if c == nil || c.ctx.Err() != nil || !c.welcomed || c.monitor.racing || !s.idle() || s.midFrame {
		return nil
	}
	if c.circuit == (direct{}) || c.monitor.awaits(c.see()) {
		return nil
	}
	s.loan = &loan{circuit: c.circuit, keeping: c.keeping}
	s.loan.ctx, s.loan.end = context.WithTimeout(borrower, longestLoan)
	c.circuit.Lend()
	c.fail(errLent)
	c.close()
	return s.loan
}

// redial is connect for the connection that is to carry the stream, after one on the circuit that has failed.
func (s *Stream) redial(failed Circuit, failures int) (*connection, error) {
	s.mu.Lock()
	l := s.loan
	s.loan = nil
	s.mu.Unlock()
	switch {
	case l != nil && s.parent != nil:
		return l.use(s, failures)
	case l != nil:
		s.awaitReturn(l)
	}
	return s.connect(failed.Succession(s.ctx), failures, false)
}

// use connects a transfer over the circuit. The loan lasts no longer than that connection.
func (l *loan) use(s *Stream, failures int) (c *connection, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() == nil {
		c, err = s.connect(context.WithValue(l.circuit.Succession(l.ctx), loanKey{}, l), failures, false)
	}
	if c == nil {
		if l.ctx.Err() != nil {
			err = errLent
		}
		l.end()
		return nil, err
	}
	l.conn = c
	context.AfterFunc(c.ctx, l.end)
	return c, nil
}

// awaitReturn waits until the transfer is done with the stream's circuit, and takes that back if the stream needs it sooner.
func (s *Stream) awaitReturn(l *loan) {
	for idle := true; idle && l.ctx.Err() == nil && s.ctx.Err() == nil; {
		s.mu.Lock()
		idle = s.idle()
		s.mu.Unlock()
		if idle {
			select {
			case <-s.wake:
			case <-l.ctx.Done():
			case <-s.ctx.Done():
			}
		}
	}
	if s.ctx.Err() != nil { // a transfer may outlast its stream
		return
	}
	l.end()
	l.mu.Lock()
	defer l.mu.Unlock()
	if c := l.conn; c != nil {
		c.circuit.Lend()
		c.fail(errLent)
		c.close()
	}
}
