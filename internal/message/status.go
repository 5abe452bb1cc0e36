package message

import (
	"context"
	"errors"
)

// Status is how a stream's connection stands.
type Status struct {
	Connected bool // the inbox has answered, and nothing has failed since
	Asleep    bool
	Ended     bool
	Problem   error // the last failure, or why the stream ended
}

// Status returns the stream's status, and a channel that is closed when it may have
// changed. That is nil once the stream has ended.
func (s *Stream) Status() (_ Status, changed <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return Status{Ended: true, Problem: context.Cause(s.ctx)}, nil
	}
	if s.sleepy() {
		return Status{Asleep: true}, s.changes()
	} else if errors.Is(s.trouble, errSlept) || errors.Is(s.trouble, ErrMoved) || errors.Is(s.trouble, ErrMasthead) {
		return Status{}, s.changes() // nothing has failed
	}
	return Status{Connected: s.welcome != nil && s.trouble == nil, Problem: s.trouble}, s.changes()
}
