package message

import (
	"context"
	"errors"
)

// After a restart an application sends again all that had no receipt. An earlier run may have had some of that
// saved, or left it on its way. So a resumed stream calls nothing refused until the inbox has shown that it lacks it for good.

// FirstTry says that no earlier run has sent what a resumed stream is about to.
func (s *Stream) FirstTry() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.route.Resumed = false
}

// Resend sends a message that the stream's last run has left without a receipt.
func (s *Stream) Resend(ctx context.Context, failed *Delivery) (*Delivery, error) {
	var firstSent *connection
	if !failed.Refused() {
		firstSent = new(connection) // no refusal speaks for that run's copy
	}
	return s.send(ctx, failed.name, failed.body, firstSent)
}

// showsLack reports whether a failure shows that the store looked for what was sent, and can never have it.
func showsLack(err error) bool {
	return errors.Is(err, ErrRemoved) || errors.Is(err, ErrForked) && !errors.Is(err, ErrForgotten)
}

// unsent is called with the lock held. It returns the outcome of a message of which this run has left no copy.
func (s *Stream) unsent(cause error) error {
	if s.route.Resumed && !s.fenced && !showsLack(cause) {
		return unknown(cause)
	}
	return refusedError{cause, s.fenced}
}

// mayRepeat is called with the lock held. It reports whether an earlier upload under a key is saved, or may yet be.
func (s *Stream) mayRepeat(resumeKey string) bool {
	_, tried := s.tried.Load(resumeKey)
	return resumeKey != "" && (s.route.Resumed || tried)
}

// unattached returns the outcome of an upload, given that of its latest try. An earlier one may have finished it, under its key or, if retried is set, in this call.
func (s *Stream) unattached(resumeKey string, retried bool, err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if refusal, ok := errors.AsType[refusedError](err); ok && !refusal.fenced && !showsLack(err) && (retried || s.mayRepeat(resumeKey)) {
		err = unknown(refusal.cause)
	}
	if resumeKey != "" && !errors.Is(err, ErrRefused) {
		s.tried.Store(resumeKey, true)
	}
	return err
}

// Doubted turns a refusal into ErrUnknown, for what an earlier try may have had saved.
func Doubted(err error) error {
	if refusal, ok := errors.AsType[refusedError](err); ok {
		return unknown(refusal.cause)
	}
	return err
}

// RefuseAttachment returns the outcome of an upload that could not begin.
func (s *Stream) RefuseAttachment(resumeKey string, cause error) error {
	return s.unattached(resumeKey, false, refused(cause))
}
