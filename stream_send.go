package lanternpost

import (
	"context"
	"errors"
	"fmt"
	"io"

	"lanternpost/internal/message"
)

// Delivery follows one message to its outcome.
type Delivery struct {
	stream *Stream
	done   chan struct{}

	// Under the stream's lock.
	inner   *message.Delivery // its latest try, until it has an outcome
	number  uint64
	repeats bool     // an earlier message under its name is saved, or may be
	failure *failure // nil if it is saved
	outcome error
}

// failure is shared by the messages that one refusal has left without a receipt.
type failure struct{ cause, oldest error }

func (f *failure) outcome() error {
	if f == nil {
		return nil
	}
	return f.oldest
}

// Send queues a copy of body, and returns without waiting for the receipt. It blocks only while 1,024 messages or 4 MiB are waiting
// for theirs, or the stream is finding out what a restore has taken. Its own errors wrap ErrRefused.
//
// When a message fails, so do all behind it. Send refuses more until Wait or Flush has returned that failure, so that none overtakes them.
func (s *Stream) Send(ctx context.Context, body []byte) (*Delivery, error) {
	return s.SendKeyed(ctx, "", body)
}

// SendKeyed is Send for a message that is safe to send again, as after ErrUnknown or a loss: the inbox saves each key and body once,
// under one ID. Give each message a key of its own, such as [crypto/rand.Text]. The inbox never sees it. An empty key is none.
// A repeat never fails with ErrRefused, unless every earlier try has.
func (s *Stream) SendKeyed(ctx context.Context, key string, body []byte) (delivery *Delivery, _ error) {
	s.client.core.health.setAsleep(false)
	err := s.through(ctx, func(r *streamRun) error {
		select {
		case s.turn <- struct{}{}:
			defer func() { <-s.turn }()
		case <-ctx.Done():
			return ctx.Err()
		}
		var unsaved *failure
		if !s.whileOpen(r, func() { unsaved = s.unsaved }) {
			return ErrStreamClosed
		} else if unsaved != nil {
			return unsaved.cause
		}
		inner, err := r.inner.SendKeyed(ctx, key, body)
		if err == nil {
			delivery = s.add(inner)
		}
		return err
	})
	if err != nil && s.hasTried(key, body) {
		return nil, withOutcome(ErrUnknown, message.Doubted(err))
	} else if s.resumed { // an earlier process may have sent the same
		return delivery, withOutcome(ErrUnknown, err)
	}
	return delivery, withOutcome(ErrRefused, err)
}

func (s *Stream) hasTried(key string, body []byte) bool {
	name := s.latest().inner.State().Secret.NameOf(key, body)
	s.mu.Lock()
	defer s.mu.Unlock()
	return key != "" && s.named.has(name)
}

const maxTriedNames = 1 << 16

// triedNames has the keyed messages that are saved, or may be. Once they are too many, any may be.
type triedNames struct {
	names   map[message.Salt]struct{}
	tooMany bool
}

func (t *triedNames) has(name message.Salt) bool {
	_, has := t.names[name]
	return has || t.tooMany
}

func (t *triedNames) add(name message.Salt) {
	switch {
	case t.tooMany || len(t.names) == maxTriedNames:
		t.names, t.tooMany = nil, true
	case t.names == nil:
		t.names = map[message.Salt]struct{}{name: {}}
	default:
		t.names[name] = struct{}{}
	}
}

// withOutcome adds ErrRefused or ErrUnknown to an error that has neither.
func withOutcome(outcome, err error) error {
	if err == nil || errors.Is(err, ErrRefused) || errors.Is(err, ErrUnknown) {
		return err
	}
	return fmt.Errorf("%w: %w", outcome, err)
}

func (s *Stream) add(inner *message.Delivery) *Delivery {
	delivery := &Delivery{stream: s, done: make(chan struct{}), inner: inner, number: inner.Number()}
	s.mu.Lock()
	defer s.mu.Unlock()
	if name := inner.Name(); name != (message.Salt{}) {
		delivery.repeats = s.named.has(name)
		s.named.add(name)
	}
	if s.pending = append(s.pending, delivery); len(s.pending) == 1 {
		replaceUpdate(s.added, struct{}{})
	}
	return delivery
}

// followReceipts returns once the run has ended.
func (s *Stream) followReceipts(r *streamRun) {
	for r.inner.Err() == nil {
		var oldest <-chan struct{}
		s.mu.Lock()
		if s.takeReceipts(); len(s.pending) > 0 {
			oldest = s.pending[0].inner.Done()
		}
		s.mu.Unlock()
		select {
		case <-oldest:
		case <-s.added:
		case <-r.inner.Done():
		}
	}
}

// takeReceipts is called with the lock held, as is failPending.
func (s *Stream) takeReceipts() {
	for len(s.pending) > 0 && s.pending[0].inner.Saved() {
		saved := s.pending[0]
		s.pending[0], s.pending = nil, s.pending[1:]
		saved.number, saved.inner = s.receipts.noteText(saved.inner), nil
		close(saved.done)
	}
}

func (s *Stream) failPending(cause error) {
	for _, delivery := range s.pending {
		if delivery.outcome = withOutcome(ErrUnknown, cause); delivery.inner.Refused() && !delivery.repeats {
			delivery.outcome = withOutcome(ErrRefused, cause)
			delete(s.named.names, delivery.inner.Name())
		}
		if s.unsaved == nil {
			s.unsaved = &failure{cause, delivery.outcome}
		}
		delivery.failure, delivery.inner = s.unsaved, nil
		close(delivery.done)
	}
	s.pending = nil
}

// Flush returns nil once every message sent before the call is saved, and the inbox has recorded what Keep was told.
// It leaves out the messages whose failure a call has returned.
func (s *Stream) Flush(ctx context.Context) error {
	var last *Delivery
	s.mu.Lock()
	unsaved := s.unsaved
	if s.unsaved = nil; len(s.pending) > 0 {
		last = s.pending[len(s.pending)-1]
	}
	s.mu.Unlock()
	if unsaved != nil {
		return unsaved.oldest
	} else if last != nil {
		if failed, err := last.wait(ctx); failed != nil {
			return failed.oldest
		} else if err != nil {
			return err
		}
	}
	return withOutcome(ErrUnknown, s.through(ctx, func(r *streamRun) error { return r.inner.FlushKept(ctx) }))
}

// Number returns the number by which a [Loss] names the message, from 1. Read it once the message is saved, since a repeat then has its first one.
func (d *Delivery) Number() uint64 {
	d.stream.mu.Lock()
	defer d.stream.mu.Unlock()
	return d.number
}

// Done is closed once the outcome is final.
func (d *Delivery) Done() <-chan struct{} { return d.done }

// Wait returns nil once the inbox has the message on disk. If ctx ends first, or there is a [*Loss] to tell,
// it returns ErrUnknown, but the stream keeps trying and Wait may be called again.
func (d *Delivery) Wait(ctx context.Context) error {
	_, err := d.wait(ctx)
	return err
}

func (d *Delivery) wait(ctx context.Context) (*failure, error) {
	s := d.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; ; s.awaitChange(ctx, d.done) {
		switch {
		case len(s.untold) > 0:
			return nil, withOutcome(ErrUnknown, s.tellLoss())
		case d.inner == nil:
			if d.failure == s.unsaved {
				s.unsaved = nil
			}
			return d.failure, d.outcome
		case ctx.Err() != nil:
			return nil, withOutcome(ErrUnknown, s.run.inner.Explain(ctx.Err()))
		}
	}
}

// Format implements fmt.Formatter, and hides the message and its stream.
func (d *Delivery) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "[delivery]") }
