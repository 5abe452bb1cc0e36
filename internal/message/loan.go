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
	ch := c.channel
	if ch.parent == nil || c.welcomed || c.monitor.challenger || !errors.Is(problem, reason.Overloaded) || !errors.Is(ch.trouble, reason.Overloaded) {
		return false
	}
	if ch.loan = ch.parent.lend(ch.ctx); ch.loan != nil {
		c.fail(errLent)
	}
	return ch.loan != nil
}

// lend gives up the stream's connection and returns its circuit, or nil if the stream needs that.
func (ch *channel) lend(borrower context.Context) *loan {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	c := ch.carrier
	if c == nil || c.ctx.Err() != nil || !c.welcomed || c.monitor.racing || !ch.cargo.load().idle || ch.midFrame {
		return nil
	}
	if c.circuit == (direct{}) || c.monitor.awaits(c.see()) {
		return nil
	}
	ch.loan = &loan{circuit: c.circuit, keeping: c.keeping}
	ch.loan.ctx, ch.loan.end = context.WithTimeout(borrower, longestLoan)
	c.circuit.Lend()
	c.fail(errLent)
	c.close()
	return ch.loan
}

// redial is connect for the connection that is to carry the stream, after one on the circuit that has failed.
func (ch *channel) redial(ctx context.Context, failed Circuit, failures int) (*connection, error) {
	ch.mu.Lock()
	l := ch.loan
	ch.loan = nil
	ch.mu.Unlock()
	switch {
	case l != nil && ch.parent != nil:
		return l.use(ch, failures)
	case l != nil:
		ch.awaitReturn(l)
	}
	return ch.connect(failed.Succession(ctx), failures, false)
}

// use connects a transfer over the circuit. The loan lasts no longer than that connection.
func (l *loan) use(ch *channel, failures int) (c *connection, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() == nil {
		c, err = ch.connect(context.WithValue(l.circuit.Succession(l.ctx), loanKey{}, l), failures, false)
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
func (ch *channel) awaitReturn(l *loan) {
	for idle := true; idle && l.ctx.Err() == nil && ch.ctx.Err() == nil; {
		ch.mu.Lock()
		idle = ch.cargo.load().idle
		ch.mu.Unlock()
		if idle {
			select {
			case <-ch.wake:
			case <-l.ctx.Done():
			case <-ch.ctx.Done():
			}
		}
	}
	if ch.ctx.Err() != nil { // a transfer may outlast its stream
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
