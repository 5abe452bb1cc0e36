package message

import (
	"context"
	"fmt"
	"strings"
)

// RecentReplies is how many of its latest replies a source can recognise after a loss.
const RecentReplies = 16

// Remains is what an inbox still holds of a stream, when it lacks something that the source
// has been told of. All of it is zero for a stream that the inbox does not know.
type Remains struct {
	HasSaved, HasFile bool     // it holds the hello's Saved, and its File
	Saved, File       Position // its own last message, and last attachment
	Kept              Position // the last reply that it knows to be stored
	// Recent are its hashes of the reply that the hello has Taken, and of those before it,
	// newest first. One that it does not hold is zero.
	Recent [RecentReplies]Hash
}

// LossError says what an inbox has lost of a stream. It wraps ErrLost. Replies that the
// source had yet to fetch may be lost too, and nobody is left who knows of those.
type LossError struct {
	// FirstMessage and LastMessage are the numbers of the messages that had a receipt and
	// are gone. Both are zero if none is.
	FirstMessage, LastMessage uint64
	// Files is how many attachments at least are gone. They are the last that were saved.
	Files uint64
	// RepliesMayRepeat is set if some replies that were received long ago may come again.
	RepliesMayRepeat bool
}

func (e *LossError) Error() string {
	var lost []string
	if e.FirstMessage != e.LastMessage {
		lost = append(lost, fmt.Sprintf("messages %d to %d", e.FirstMessage, e.LastMessage))
	} else if e.FirstMessage != 0 {
		lost = append(lost, fmt.Sprintf("message %d", e.FirstMessage))
	}
	if e.Files == 1 {
		lost = append(lost, "the last file")
	} else if e.Files > 1 {
		lost = append(lost, fmt.Sprintf("the last %d files", e.Files))
	}
	if lost == nil {
		return "the inbox has gone back to an older copy of its store, and may have lost replies"
	}
	return fmt.Sprintf("%v: %s", ErrLost, strings.Join(lost, ", and "))
}

// Unwrap returns ErrLost.
func (e *LossError) Unwrap() error { return ErrLost }

// ownLoss follows a transfer's ErrLost, which counts the transfer's pieces and does not move the stream's state.
// It has the stream ask for itself, and returns what that ends with, or nil if the inbox still takes it.
func (s *Stream) ownLoss(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.askAgain()
	return s.await(ctx, func() bool { return !s.askingAgain })
}

// askAgain is called with the lock held. It brings about a new hello, since only that is told what is lost.
func (s *Stream) askAgain() {
	if s.askingAgain {
		return
	}
	s.askingAgain = true
	if s.carrier != nil && s.carrier.welcomed {
		s.carrier.fail(ErrBusy)
	}
	s.announce()
}

// fingerprint is enough of a reply's hash to tell it from another under the same number.
type fingerprint [4]byte

// History is what lets a stream go on after its inbox has lost something.
type History struct {
	Losses uint32 // how often that has happened
	// Shift is how far the application's numbers for replies are ahead of the inbox's, which
	// are used again after a loss. It wraps around.
	Shift  uint64
	Recent [RecentReplies]fingerprint // of the latest replies taken, each at its number's remainder
}

// Received returns the application's number for the last reply that it was handed.
func (s State) Received() uint64 { return s.Taken.Number + s.Shift }

func (s *State) take(reply Position) {
	s.Taken, s.Recent[reply.Number%RecentReplies] = reply, fingerprint(reply.Hash[:])
}

// rejoin moves the state to where the inbox will take it again, and returns what that gives up.
// remains is the answer to its hello.
func (s *State) rejoin(remains Remains) *LossError {
	loss := &LossError{}
	s.Losses++
	switch {
	case remains.HasSaved || s.Saved.Number == 0:
	case s.Saved.Number > remains.Saved.Number:
		// The lost numbers are skipped, since the service may have seen them.
		s.Rejoin = remains.Saved.Number + 1
		loss.FirstMessage, loss.LastMessage = s.Rejoin, s.Saved.Number
	default: // another copy of the state has gone further since
		loss.FirstMessage, loss.LastMessage, s.Saved = s.Saved.Number, s.Saved.Number, remains.Saved
	}
	if !remains.HasFile && s.File.Number != 0 {
		loss.Files, s.File = max(s.File.Number, remains.File.Number+1)-remains.File.Number, remains.File
	}
	if s.Taken.Number != 0 && remains.Recent[0] != s.Taken.Hash {
		common, sure := s.lastCommonReply(remains)
		loss.RepliesMayRepeat = !sure
		s.Shift = s.Received() - common.Number
		s.Taken, s.Kept, s.Recent = common, min(s.Kept, common.Number), [RecentReplies]fingerprint{}
	}
	return loss
}

// lastCommonReply returns a reply that the source has had and the inbox still holds, and
// whether it is surely the last of those.
func (s *State) lastCommonReply(remains Remains) (Position, bool) {
	newest, sure := s.Taken.Number, true
	for number := newest; number > remains.Kept.Number; number-- {
		if newest-number == RecentReplies {
			return remains.Kept, false
		}
		held, had := remains.Recent[newest-number], s.Recent[number%RecentReplies]
		if held != (Hash{}) && had == fingerprint(held[:]) {
			return Position{number, held}, true
		}
		sure = sure && (held == Hash{} || had != fingerprint{} || number == newest)
	}
	return remains.Kept, sure
}
