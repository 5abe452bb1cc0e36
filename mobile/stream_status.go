package mobile

import (
	"encoding/json"
	"errors"

	"lanternpost"
	"lanternpost/internal/message"
)

// StreamStatus is how a Stream's connection stands.
type StreamStatus struct {
	// Connection is "connecting", "connected", "path down", "inbox down", "sleeping" or "ended".
	Connection string
	// Problem says why it is down or has ended, or is empty.
	Problem string
	// Cause is what Mobile.cause gives for that, or is empty.
	Cause string
}

// Status returns a snapshot.
func (s *Stream) Status() *StreamStatus {
	inner := s.inner.Status()
	status := &StreamStatus{Connection: string(inner.Connection), Problem: describe(inner.Problem)}
	if inner.Problem != nil {
		status.Cause = Cause(inner.Problem)
	}
	return status
}

// HoldupListener is called on a thread of the library's. awaits is "directory", "line", "entry", "circuit", "inbox", "room",
// "receipt", "reply" or, for a Conversation, "turn", or is empty once the Stream moves on. problem is the last failure, or is empty.
type HoldupListener interface{ OnHoldup(awaits, problem string) }

// WatchHoldups returns at once. It reports what the Stream is waiting for after three seconds without progress, until scope or the Stream ends.
func (s *Stream) WatchHoldups(scope *Scope, listener HoldupListener) {
	if listener != nil {
		go func() {
			for holdup := range s.inner.WatchHoldups(scope.context()) {
				listener.OnHoldup(string(holdup.Awaits), describe(holdup.Problem))
			}
		}()
	}
}

// Loss is what a restored inbox lacks, under the numbers that the receipts had.
type Loss struct {
	// Each is JSON with the first and the last number of each run, such as [[2,2],[4,6]].
	Messages, Files string
	// These may need sending again too. An earlier release has kept too little to tell.
	UncheckedMessages, UncheckedFiles string

	inner *message.Loss
}

// HasMessage reports whether the message with a number is gone.
func (l *Loss) HasMessage(number int64) bool {
	return l.inner != nil && l.inner.Messages.Has(uint64(number))
}

// HasFile reports whether the file with a number is gone.
func (l *Loss) HasFile(number int64) bool { return l.inner != nil && l.inner.Files.Has(uint64(number)) }

// LossOf returns the Loss that an exception or an NSError tells of, or null.
func LossOf(err error) *Loss {
	loss, ok := errors.AsType[*lanternpost.Loss](err)
	if !ok {
		return nil
	}
	return &Loss{inJSON(loss.Messages), inJSON(loss.Files), inJSON(loss.UncheckedMessages), inJSON(loss.UncheckedFiles), loss}
}

func inJSON(runs message.Runs) string {
	text, _ := json.Marshal(append(message.Runs{}, runs...)) // numbers cannot fail
	return string(text)
}
