package sourceside

import (
	"errors"
	"fmt"

	"lanternpost/internal/message"
)

// A send that is not saved ends with one of the first two, wrapped with its cause.
var (
	ErrRefused = errors.New("not saved")
	ErrUnknown = errors.New("not known to be saved")

	ErrClosed    = errors.New("the stream is closed")
	ErrUnchecked = errors.New("the inbox no longer has the file, and the copy of it could not be checked")
)

// refusedError is ErrRefused with its cause.
type refusedError struct {
	cause  error
	fenced bool // the inbox has said that no other copy can arrive either
}

func (e refusedError) Error() string   { return fmt.Sprintf("%v: %v", ErrRefused, e.cause) }
func (e refusedError) Unwrap() []error { return []error{ErrRefused, e.cause} }

func refused(cause error) error { return refusedError{cause: cause} }
func unknown(cause error) error { return fmt.Errorf("%w: %w", ErrUnknown, cause) }

// After a restart an application sends again all that had no receipt. An earlier run may have had some of that
// saved, or left it on its way. So a resumed stream calls nothing refused until the inbox has shown that it lacks it for good.

// FirstTry says that no earlier run has sent what a resumed stream is about to.
func (s *Stream) FirstTry() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.route.Resumed = false
}

// showsLack reports whether a failure shows that the store looked for what was sent, and can never have it.
func showsLack(err error) bool {
	return errors.Is(err, message.ErrRemoved) || errors.Is(err, message.ErrForked) && !errors.Is(err, message.ErrForgotten)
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
	return resumeKey != "" && (s.route.Resumed || s.tried[resumeKey])
}

// unattached returns the outcome of an upload, given that of its latest try. An earlier one may have finished it, under its key or, if retried is set, in this call.
func (s *Stream) unattached(resumeKey string, retried bool, err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if refusal, ok := errors.AsType[refusedError](err); ok && !refusal.fenced && !showsLack(err) && (retried || s.mayRepeat(resumeKey)) {
		err = unknown(refusal.cause)
	}
	if resumeKey != "" && !errors.Is(err, ErrRefused) {
		s.tried[resumeKey] = true
	}
	return err
}

// RefuseAttachment returns the outcome of an upload that could not begin.
func (s *Stream) RefuseAttachment(resumeKey string, cause error) error {
	return s.unattached(resumeKey, false, refused(cause))
}
