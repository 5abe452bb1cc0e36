package mobile

import (
	"encoding/json"
	"errors"

	"lanternpost"
	"lanternpost/internal/conversation"
)

// StreamStatus is how a Stream's connection stands.
type StreamStatus struct {
	// Connection is "connecting", "connected", "path down", "inbox down", "sleeping" or "ended".
	Connection string
	// Problem says why it is down or has ended, or is empty.
	Problem string
	// Cause is what Mobile.cause gives for that, or is empty.
	Cause string
	// Loss is null unless the Stream has ended because the inbox has lost something.
	Loss *Loss
}

// Status returns a snapshot. If its Cause is CauseForked or CauseInboxLost, the State may have leapt.
// The State passes a Loss once Status has returned it, so tell the user.
func (s *Stream) Status() *StreamStatus {
	inner := s.inner.Status()
	status := &StreamStatus{Connection: string(inner.Connection), Problem: describe(inner.Problem), Loss: LossOf(inner.Problem)}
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

// Loss says what a restored inbox has lost. Package lanternpost's LossError explains the fields.
type Loss struct {
	FirstMessage     int64
	LastMessage      int64
	Files            int64
	SomeMayRemain    bool
	EarlierMessages  bool
	EarlierFiles     bool
	RepliesMayRepeat bool

	// The rest is set only for a Conversation, and has the numbers that OnSaved gave. GoneMessages and GoneFiles are those that are surely gone,
	// as JSON with the first and last of each run, such as [[2,2],[4,6]]. The two Resend fields leave out what Flush or an unfinished send brings again.
	GoneMessages, GoneFiles     string
	ResendMessages, ResendFiles string
	// Any up to these numbers may be gone too.
	UnsureMessages, UnsureFiles int64
}

// LossOf returns the Loss that an exception or an NSError tells of, or null.
func LossOf(err error) *Loss {
	loss, ok := errors.AsType[*lanternpost.LossError](err)
	if !ok {
		return nil
	}
	told := &Loss{
		FirstMessage: int64(loss.FirstMessage), LastMessage: int64(loss.LastMessage), Files: int64(loss.Files), SomeMayRemain: loss.SomeMayRemain,
		EarlierMessages: loss.EarlierMessages, EarlierFiles: loss.EarlierFiles, RepliesMayRepeat: loss.RepliesMayRepeat,
	}
	if own, ok := errors.AsType[*lanternpost.Loss](err); ok {
		told.GoneMessages, told.ResendMessages, told.UnsureMessages = describeGone(own.GoneMessages)
		told.GoneFiles, told.ResendFiles, told.UnsureFiles = describeGone(own.GoneFiles)
		told.EarlierMessages = told.EarlierMessages || own.GoneMessages.Others > 0
		told.EarlierFiles = told.EarlierFiles || own.GoneFiles.Others > 0
	}
	return told
}

func describeGone(gone lanternpost.Gone) (all, resend string, unsure int64) {
	inJSON := func(runs []conversation.Run) string {
		text, _ := json.Marshal(append([]conversation.Run{}, runs...)) // numbers cannot fail
		return string(text)
	}
	return inJSON(gone.Runs), inJSON(gone.ToSendAgain()), int64(max(gone.Unsure, gone.Others))
}
