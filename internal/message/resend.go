package message

import "errors"

// After a restart an application sends again all that had no receipt. An earlier run may have had some of that
// saved, so a resumed stream calls nothing refused until the inbox has shown that it lacks it.

// FirstTry says that no earlier run has sent what a resumed stream is about to.
func (s *Stream) FirstTry() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.route.Resumed = false
}

// showsLack reports whether a failure shows that the store looked for what was sent, and did not have it.
func showsLack(err error) bool {
	return errors.Is(err, ErrQuota) || errors.Is(err, ErrRemoved) || errors.Is(err, ErrForked) && !errors.Is(err, ErrForgotten)
}

// unsent is called with the lock held. It returns the outcome of a message of which this run has left no copy.
func (s *Stream) unsent(number uint64, cause error) error {
	if s.route.Resumed && !showsLack(cause) && (s.welcome == nil || number <= s.welcome.Held.Number) {
		return unknown(cause)
	}
	return refused(cause)
}

// unattached returns the outcome of an upload, given that of its latest try. An earlier one under its key may have finished it.
func (s *Stream) unattached(resumeKey string, err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if refusal, ok := errors.AsType[refusedError](err); ok && resumeKey != "" && !showsLack(err) && (s.route.Resumed || s.tried[resumeKey]) {
		err = unknown(refusal.cause)
	}
	if resumeKey != "" && !errors.Is(err, ErrRefused) {
		s.tried[resumeKey] = true
	}
	return err
}

// RefuseAttachment returns the outcome of an upload that could not begin.
func (s *Stream) RefuseAttachment(resumeKey string, cause error) error {
	return s.unattached(resumeKey, refused(cause))
}
