package lanternpost

import (
	"context"
	"errors"
	"slices"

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
	// Ended means that the stream was closed or refused.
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
	status, _ := s.status()
	status.Problem = s.inner.Tell(status.Problem)
	return publicStatus(status)
}

// status adds what the stream cannot see: its circuit outlasts a short outage of the user's own network.
func (s *Stream) status() (_ message.Status, changed <-chan struct{}) {
	status, changed := s.inner.Status()
	if !status.Ended && !status.Asleep && s.client.user.Offline() {
		status = message.Status{Problem: errOffline}
	}
	return status, changed
}

// Watch delivers the status, and again whenever its Connection changes. A slow reader
// skips to the newest. The channel is closed after Ended, or once ctx ends.
func (s *Stream) Watch(ctx context.Context) <-chan StreamStatus {
	updates := make(chan StreamStatus, 1)
	go func() {
		defer close(updates)
		for last := Connection(""); ctx.Err() == nil; {
			healthChanged := s.client.core.health.changes()
			inner, changed := s.status()
			if status := publicStatus(inner); inner.Ended {
				s.leaveEnd(updates, status)
				return
			} else if status.Connection != last {
				replaceUpdate(updates, status)
				last = status.Connection
			}
			select {
			case <-changed:
			case <-healthChanged:
			case <-ctx.Done():
			}
		}
	}()
	return updates
}

// leaveEnd gives a watcher its last update. If that is a loss, it is told only once it has been read.
func (s *Stream) leaveEnd(updates chan StreamStatus, end StreamStatus) {
	s.mu.Lock()
	defer s.mu.Unlock()
	replaceUpdate(updates, end)
	if errors.Is(end.Problem, ErrInboxLost) {
		s.lastUpdates = append(s.lastUpdates, updates)
	}
}

func (s *Stream) tellWatchedEnd() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.lastUpdates, func(updates chan StreamStatus) bool { return len(updates) == 0 }) {
		s.Status()
	}
}

// replaceUpdate puts a value in a channel of size one, in place of any that is unread.
func replaceUpdate[T any](updates chan T, value T) {
	select {
	case <-updates:
	default:
	}
	updates <- value
}
