package lanternpost

import (
	"context"
	"errors"

	"lanternpost/internal/message"
)

// Connection says whether a stream is in touch with its inbox.
type Connection string

// A stream keeps trying by itself until it is Ended.
const (
	// Connecting means that an attempt is under way, and none has failed.
	Connecting Connection = "connecting"
	// Connected means that the inbox has answered within the keep-alive, and nothing has failed since.
	Connected Connection = "connected"
	// PathDown means that no entry answers, or that the last attempt did not get as far as an exit.
	PathDown Connection = "path down"
	// InboxDown means that an exit was reached, and the inbox was away, silent or too busy.
	InboxDown Connection = "inbox down"
	// Sleeping means that the stream has given up its connection after [Client.Sleep].
	Sleeping Connection = "sleeping"
	// Ended means that the stream was closed, or that the inbox has refused all of it. After a refusal, the next call tries again.
	Ended Connection = "ended"
)

// StreamStatus is a snapshot of a stream's connection.
type StreamStatus struct {
	Connection Connection
	Problem    error // why it is down or has ended
}

func publicStatus(status message.Status) StreamStatus {
	if _, public := errors.AsType[*Error](status.Problem); !public && !status.Ended { // as during a loan to a transfer
		status.Problem = publicError(status.Problem)
	}
	public := StreamStatus{InboxDown, status.Problem}
	failure, ofCircuit := errors.AsType[*Error](status.Problem)
	switch {
	case status.Ended:
		public.Connection = Ended
	case status.Asleep:
		public.Connection = Sleeping
	case status.Connected:
		public.Connection = Connected
	case status.Problem == nil:
		public.Connection = Connecting
	case ofCircuit && !errors.Is(failure, ErrExitsCannotConnect) && !errors.Is(failure, ErrReset):
		public.Connection = PathDown
	}
	return public
}

// Status returns how the stream's connection stands.
func (s *Stream) Status() StreamStatus {
	status, _, _ := s.status()
	return publicStatus(status)
}

// status adds what a run cannot see: its successor, and that its circuit outlasts a short outage of the user's own network.
func (s *Stream) status() (status message.Status, changed, succeeded <-chan struct{}) {
	s.mu.Lock()
	status, changed = s.run.inner.Status()
	if succeeded = s.changed; s.run.phase == stopped {
		status.Problem = s.run.cause
	} else if s.life.Err() != nil {
		status = message.Status{Ended: true, Problem: ErrStreamClosed}
	} else if status.Ended {
		status = message.Status{}
	}
	s.mu.Unlock()
	if !status.Ended && !status.Asleep && s.client.user.Offline() {
		status = message.Status{Problem: errOffline}
	}
	return status, changed, succeeded
}

// Watch delivers the status, and again whenever its Connection changes. A slow reader
// skips to the newest. The channel is closed after Ended, or once ctx ends.
func (s *Stream) Watch(ctx context.Context) <-chan StreamStatus {
	updates := make(chan StreamStatus, 1)
	go func() {
		defer close(updates)
		for last := Connection(""); ctx.Err() == nil; {
			healthChanged := s.client.core.health.changes()
			inner, changed, succeeded := s.status()
			if status := publicStatus(inner); status.Connection != last {
				replaceUpdate(updates, status)
				last = status.Connection
			}
			if inner.Ended {
				return
			}
			select {
			case <-changed:
			case <-succeeded:
			case <-healthChanged:
			case <-ctx.Done():
			}
		}
	}()
	return updates
}

// replaceUpdate puts a value in a channel of size one, in place of any that is unread.
func replaceUpdate[T any](updates chan T, value T) {
	select {
	case <-updates:
	default:
	}
	updates <- value
}
