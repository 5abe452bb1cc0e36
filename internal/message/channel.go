package message

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/base/keys"
)

// channel keeps a stream or a transfer in touch with its inbox, through any number of connections.
type channel struct {
	// Fixed at construction.
	cargo   cargo
	route   Route
	parent  *Stream         // of a transfer; its lock may be taken under the transfer's
	ctx     context.Context // ends with the channel, and holds the reason
	cancel  context.CancelCauseFunc
	stopped chan struct{} // closed once every goroutine has returned
	wake    chan struct{} // tells the writer to look again
	// ahead, if set, returns the hello and the frames that a challenger may send as early data.
	ahead func(*connection) (func() Frame, []Frame)

	permit  atomic.Pointer[func() error] // see SetPermit
	hurried atomic.Bool                  // by a test, which ends a pause
	holders holders                      // see Recall

	mu         sync.Mutex
	changed    signal // raised at any change that a caller may wait for
	state      State
	carrier    *connection     // the latest that has sent a hello
	serving    *connection     // from before its handshake to its end
	awake      context.Context // see keepingContext
	fallAsleep context.CancelFunc
	listing    bool       // it is waiting for a consensus
	sentAt     time.Time  // of the latest message
	challenge  *Challenge // what the next hello must answer
	places     places
	spread     time.Duration // as the last welcome named it
	loan       *loan         // that the stream has made or the transfer has got, until its next dial
	// hungUpAt is a place that has ended a connection without a word, until another has worked. Its process has
	// likely restarted and lost its prekey, so early data would only double the cost of coming back.
	hungUpAt    string
	setbacks    []Setback
	welcome     *Welcome     // the latest
	heardFences uint64       // the count that ErrFenced last gave
	midFrame    bool         // a frame has begun to arrive, and neither it nor a later one has ended
	sidestepped bool         // see path
	line        atomic.Int32 // see linePace
	crawls      uint         // see path
	trouble     error        // why the last connection failed; nil once one works
	pace        pace
	skippedKeys []keys.ID // see SkippedKeys
}

// cargo is what a channel carries: a stream's messages and replies, or a transfer's steps. Its methods need the channel's lock.
type cargo interface {
	// greet begins on a new connection. What it returns makes the hello, which may have to wait for the handshake.
	greet(c *connection) func() Frame
	// collect appends what is due to frames.
	collect(c *connection, frames []Frame, draining bool) []Frame
	handle(c *connection, kind Kind, body []byte) error
	// onRefusal returns the cause for the user, or a temporary Code if another connection is to try.
	onRefusal(c *connection, refusal Refusal, additions Additions) error
	debt(c *connection) debt
	load() load
	// reassign changes which connection counts as the first to have carried what one was first to.
	reassign(from, to *connection)
	// settleAll follows the channel's end. refusedOn is the connection on which the inbox has ended it, or nil.
	settleAll(cause error, refusedOn *connection)
}

// load is what a channel's user is doing.
type load struct {
	idle    bool // it waits for nothing but replies
	waiting bool // for the inbox
	sending bool
	bytes   int // that have no receipt
}

func (ch *channel) begin(ctx context.Context, carried cargo, state State, route Route) {
	ch.cargo, ch.state, ch.route = carried, state, route
	ch.stopped, ch.wake = make(chan struct{}), make(chan struct{}, 1)
	ch.ctx, ch.cancel = context.WithCancelCause(ctx)
}

// end is called with the lock held.
func (ch *channel) end(cause error, refusedOn *connection) {
	ch.cancel(cause)
	ch.announce()
	ch.cargo.settleAll(context.Cause(ch.ctx), refusedOn)
}

// State returns the point from which OpenAt can carry on.
func (ch *channel) State() State {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	return ch.state
}

// await is called with the lock held, and releases it until ready is true.
func (ch *channel) await(ctx context.Context, ready func() bool) error {
	return ch.awaitOn(ctx, ready, ch.changes)
}

// awaitOn is await, which looks again only once the channel that changes returns is closed.
func (ch *channel) awaitOn(ctx context.Context, ready func() bool, changes func() <-chan struct{}) error {
	for !ready() {
		if ch.ctx.Err() != nil {
			return context.Cause(ch.ctx)
		}
		if ctx.Err() != nil {
			return ch.explain(ctx.Err())
		}
		changed := changes()
		ch.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		case <-ch.ctx.Done():
		}
		ch.mu.Lock()
	}
	return nil
}

// explain adds to a caller's timeout the reason that there is no connection.
func (ch *channel) explain(err error) error {
	if ch.trouble == nil {
		return err
	}
	return fmt.Errorf("%w; the last attempt failed: %w", err, ch.trouble)
}

func (ch *channel) changes() <-chan struct{} { return ch.changed.next() }

func (ch *channel) announce() { ch.changed.raise() }

// signal wakes those who wait for it. It is under the channel's lock.
type signal struct{ raised chan struct{} }

func (s *signal) next() <-chan struct{} {
	if s.raised == nil {
		s.raised = make(chan struct{})
	}
	return s.raised
}

func (s *signal) raise() {
	if s.raised != nil {
		close(s.raised)
		s.raised = nil
	}
}

func (ch *channel) wakeWriter() {
	select {
	case ch.wake <- struct{}{}:
	default:
	}
}
