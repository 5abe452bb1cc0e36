package message

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Dial opens a fresh circuit to the inbox. The context covers only the dial.
type Dial func(context.Context) (net.Conn, error)

// DialAt is a Dial that is told the inbox's HOST:PORT, which may change.
type DialAt func(ctx context.Context, hostPort string) (net.Conn, error)

// Stream is the source's end of a stream. It outlives its connections, and is
// safe for concurrent use.
type Stream struct {
	channel

	// Fixed at construction.
	life       context.Context // ends with Close. Transfers last that long, since a refusal of the stream is none of theirs.
	endLife    context.CancelCauseFunc
	countsOnly bool // it has no use for the replies' bodies
	// These hold a token for each job whose turn it is.
	uploads, downloads chan struct{}

	steps, stirs atomic.Uint64 // see Headway

	// Messages. These and all that follow are under the lock.
	chain      *Chain
	ride       ride
	queue      []*Delivery // without a receipt, oldest first
	queueBytes int
	fenced     bool  // the refusal that ended the stream stops every copy of what it refused
	unsaved    error // the outcome of the oldest message that the stream's end left without a receipt

	// Replies.
	replies         []arrival // not yet taken
	replyBytes      int
	arrived         signal   // raised at each reply, and at word of a damaged one
	given           Position // the inbox's, of the last reply that Receive has returned
	toldDamaged     uint64   // the reply that Receive has last called damaged
	receivers       int      // calls of Receive that are waiting
	runs            []run    // of the replies that were received and are not yet kept
	confirmingAgain bool     // the download of a reply that has come again is being confirmed
	confirmedAgain  Position // the last such reply
	marking         bool     // a mark for a deleted reply is being asked for
	onlyLooks       bool     // none ever is
	keeping         uint64   // the inbox's number of the last reply that Keep has covered
	toldKept        uint64   // the highest that has gone out on a connection which the inbox has welcomed
	confirming      uint64   // the highest that Flush has waited for
	polls           int      // the calls of Waiting that are under way
	// Those calls are numbered. answeredPoll is the last that began before the latest welcome was asked for.
	lastPoll, answeredPoll uint64
	dropping               map[Position]arrival // the repeats to come that Waiting has left out, which may leave the recent list first

	// Losses.
	verdict     Verdict
	listing     *listCall
	askingAgain bool     // a transfer has met a loss, and no new connection has been welcomed since
	recalling   bool     // the inbox has asked for the recent list
	loss        error    // that ended the stream
	untold      *finding // of that loss, until a call has returned it

	// Files.
	transfers   []*transfer   // that are running
	speeds      map[way]speed // of the last job on each
	filesPassed uint64        // how many the stream has dropped as repeats
	tried       *sync.Map     // the resume keys of the uploads that are saved, or may be
}

// Delivery follows one message to its outcome.
type Delivery struct {
	stream   *Stream
	position Position
	name     Salt // zero unless it has a key
	done     chan struct{}

	// Under the stream's lock.
	body      []byte
	firstSent *connection
	outcome   error
	entry     Entry
}

// OpenAt starts connecting, and returns at once. The stream ends with ctx.
func OpenAt(ctx context.Context, state State, route Route) *Stream {
	s := newStream(ctx, state, route)
	s.speeds = map[way]speed{}
	s.uploads, s.downloads = make(chan struct{}, MaxTransfers), make(chan struct{}, MaxTransfers)
	if route.Sleep != nil {
		route.Sleep.add(s)
	}
	go s.run()
	return s
}

func newStream(ctx context.Context, state State, route Route) *Stream {
	if state.Kept = min(state.Kept, state.Taken.Number); route.KeepsNothing {
		state.Kept = 0
	}
	s := &Stream{tried: &cmp.Or(route.Memory, new(Memory)).tried, chain: NewChain(state.Secret, state.Attachment)}
	if state.unkept == state.Taken.Number-state.Kept { // or else they are kept only all at once
		s.runs = []run{{state.received - state.unkept + 1, state.Kept + 1}}
	}
	s.life, s.endLife = context.WithCancelCause(ctx)
	s.begin(s.life, s, state, route)
	s.ahead, s.countsOnly = s.firstFew, route.CountsOnly
	return s
}

// Send queues a copy of body, waiting while the window is full.
func (s *Stream) Send(ctx context.Context, body []byte) (*Delivery, error) {
	return s.SendKeyed(ctx, "", body)
}

func (s *Stream) send(ctx context.Context, name Salt, body []byte, firstSent *connection) (*Delivery, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.await(ctx, func() bool {
		return ctx.Err() == nil && s.ctx.Err() == nil && WindowOpen(len(s.queue), s.queueBytes)
	}); err != nil {
		return nil, s.unsent(err)
	}
	last := s.state.Saved
	if len(s.queue) > 0 {
		last = s.queue[len(s.queue)-1].position
	}
	chain := s.chain
	if name != (Salt{}) {
		chain = name.Chain(s.state.Secret)
	}
	delivery := &Delivery{stream: s, position: chain.Next(last, body), name: name, done: make(chan struct{}), body: body, firstSent: firstSent}
	s.queue = append(s.queue, delivery)
	s.queueBytes += len(body)
	s.sentAt = time.Now()
	s.ride.note(s.sentAt)
	if len(s.queue) == 1 { // it may have been idle, or asleep
		s.announce()
	}
	s.wakeWriter()
	return delivery, nil
}

// Flush waits for the receipt of everything sent before the call, and until the
// inbox has recorded what Keep was told. It fails if the stream has met a loss.
func (s *Stream) Flush(ctx context.Context) error {
	err := s.flushMessages(ctx)
	if err == nil {
		err = s.FlushKept(ctx)
	}
	return s.Tell(err)
}

func (s *Stream) flushMessages(ctx context.Context) error {
	s.mu.Lock()
	queue, unsaved := s.queue, s.unsaved
	if len(queue) == 0 {
		s.mu.Unlock()
		return unsaved
	}
	last := queue[len(queue)-1]
	s.mu.Unlock()
	err := last.wait(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil && s.unsaved != nil {
		return s.unsaved
	}
	return err
}

// Welcome waits until the inbox has answered, and returns what it last said it holds.
func (s *Stream) Welcome(ctx context.Context) (_ Welcome, err error) {
	defer func() { err = s.Tell(err) }()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.await(ctx, func() bool { return s.welcome != nil }); err != nil {
		return Welcome{}, err
	}
	return *s.welcome, nil
}

// Done is closed once the stream has ended.
func (s *Stream) Done() <-chan struct{} { return s.ctx.Done() }

// Err returns why the stream has ended, or nil.
func (s *Stream) Err() error { return context.Cause(s.ctx) }

// Explain adds to a caller's timeout the reason that there is no connection.
func (s *Stream) Explain(timeout error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.explain(timeout)
}

// Close ends the stream and waits for its goroutines. It returns the outcome of
// the oldest message without a receipt, or else a loss that no call has returned.
// Its result is often dropped, so the state stays before that loss.
func (s *Stream) Close() error {
	s.mu.Lock() // so that a refusal which is moving the state is also the cause of the stream's end
	s.endLife(ErrClosed)
	transfers := slices.Clone(s.transfers)
	s.mu.Unlock()
	for _, t := range transfers {
		<-t.stopped
	}
	<-s.stopped
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsaved == nil && s.untold != nil {
		return s.loss
	}
	return s.unsaved
}

// settle gives the oldest message in the queue its outcome.
func (s *Stream) settle(outcome error) {
	delivery := s.queue[0]
	s.queue[0] = nil
	s.queue = s.queue[1:]
	s.queueBytes -= len(delivery.body)
	if outcome == nil {
		s.state.Adopt(delivery.position)
		delivery.body = nil
	}
	delivery.firstSent, delivery.outcome = nil, outcome
	close(delivery.done)
}

// settleAll calls a message refused only if no copy of it can
// still arrive: it never left, or left only by refusedOn, where the inbox refused it, or is fenced off.
func (s *Stream) settleAll(cause error, refusedOn *connection) {
	for len(s.queue) > 0 {
		outcome := unknown(cause)
		if sent := s.queue[0].firstSent; sent == nil || sent == refusedOn || s.fenced {
			outcome = s.unsent(cause)
		}
		if s.unsaved == nil {
			s.unsaved = outcome
		}
		s.settle(outcome)
	}
}

// Number returns the message's place in its stream, from 1.
func (d *Delivery) Number() uint64 { return d.position.Number }

// Entry returns the text as the inbox lists it, once it is saved. A repeat has the number of its first saving.
func (d *Delivery) Entry() Entry { return d.entry }

// Done is closed once the outcome is final.
func (d *Delivery) Done() <-chan struct{} { return d.done }

// Wait returns nil once the message is saved. If ctx ends first, the outcome is
// ErrUnknown for now, and the stream keeps trying.
func (d *Delivery) Wait(ctx context.Context) error { return d.stream.Tell(d.wait(ctx)) }

func (d *Delivery) wait(ctx context.Context) error {
	select {
	case <-d.done:
		return d.outcome
	case <-ctx.Done():
	}
	d.stream.mu.Lock()
	defer d.stream.mu.Unlock()
	if d.settled() {
		return d.outcome
	}
	return unknown(d.stream.explain(ctx.Err()))
}

// Saved reports whether the message has its receipt.
func (d *Delivery) Saved() bool { return d.settled() && d.outcome == nil }

// Refused reports whether its outcome is ErrRefused.
func (d *Delivery) Refused() bool { return d.settled() && errors.Is(d.outcome, ErrRefused) }

func (d *Delivery) settled() bool { return closed(d.done) }
