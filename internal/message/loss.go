package message

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
)

// OldRemains is what an inbox holds of a stream, when its store is not the one that the source was
// last served from. All of it is zero for a stream that the inbox does not know.
type OldRemains struct {
	HasSaved, HasFile bool     // it holds the hello's Saved, and its File
	Saved, File       Position // its own last message, and last attachment
	Had               Position // the last of its replies that the source has had
	LacksFile         uint64   // the first of the recall's FirstFiles that it lacks, or zero
	// An inbox of an earlier release sends none of the rest.
	LacksUnchecked bool     // it lacks one of the recall's Unchecked
	Messages       Prints   // of its own, up to the number of the hello's Saved
	Files          Findings // of the recall's Files
}

// decodeRemains takes what the value lacks at its end for zero. It reports whether there was a value.
func decodeRemains(value []byte) (OldRemains, bool) {
	remains, _, _ := Decode[OldRemains](append(value, make([]byte, binary.Size(OldRemains{}))...)) // there are enough bytes
	return remains, value != nil
}

// LossError says what an inbox has lost of a stream. It wraps ErrLost. Replies that the
// source had yet to fetch may be lost too, and nobody is left who knows of those.
type LossError struct {
	// FirstMessage and LastMessage are the numbers of the messages that had a receipt and
	// are gone. Both are zero if none is.
	FirstMessage, LastMessage uint64
	// SomeMayRemain is set if the inbox has other messages in the place of the last, and nobody
	// knows where the two began to differ. The first of the range may then still be there.
	SomeMayRemain bool
	// Files is how many attachments at least are gone. They are the last that were saved.
	Files uint64
	// EarlierMessages and EarlierFiles are set if the source could not make sure that the inbox has all
	// before those. That takes a loss of about a hundred, a state that missed some, or files that were confirmed
	// in another order than they were saved, as a retry's may be. With EarlierFiles
	// and no Files, the last attachment is there, and at least one other is gone.
	EarlierMessages, EarlierFiles bool
	// RepliesMayRepeat is set if some replies that were received long ago may come again.
	RepliesMayRepeat bool
}

func (e *LossError) Error() string {
	var messages, files string
	switch {
	case e.SomeMayRemain:
		messages = fmt.Sprintf("message %d, and perhaps any before it", e.LastMessage)
	case e.FirstMessage != e.LastMessage:
		messages = fmt.Sprintf("messages %d to %d", e.FirstMessage, e.LastMessage)
	case e.FirstMessage != 0:
		messages = fmt.Sprintf("message %d", e.FirstMessage)
	}
	switch {
	case e.Files > 1:
		files = fmt.Sprintf("the last %d files", e.Files)
	case e.Files == 1:
		files = "the last file"
	case e.EarlierFiles:
		files = "one or more files"
	}
	var lost []string
	for _, part := range []struct {
		what    string
		earlier bool
	}{{messages, e.EarlierMessages}, {files, e.EarlierFiles && e.Files > 0}} {
		if part.earlier {
			lost = append(lost, part.what+" (perhaps earlier ones too)")
		} else if part.what != "" {
			lost = append(lost, part.what)
		}
	}
	text := "the inbox has gone back to an older copy of its store, and may have lost replies"
	if lost != nil {
		text = fmt.Sprintf("%v: %s", ErrLost, strings.Join(lost, ", and "))
	}
	if e.RepliesMayRepeat {
		text += "; replies from long ago may come again"
	}
	return text
}

// Unwrap returns ErrLost.
func (e *LossError) Unwrap() error { return ErrLost }

// meetLoss is called with the lock held. The state stays before the loss until Tell, so that a copy which
// is stored meanwhile meets the loss again.
func (s *Stream) meetLoss(remains OldRemains) *LossError {
	past := s.state
	s.loss, s.untold = past.rejoin(remains), &remains
	return s.loss
}

// Tell takes an error that the application is being given, and returns it. If it holds the stream's loss, the state moves past that.
func (s *Stream) Tell(err error) error {
	if loss, ok := errors.AsType[*LossError](err); ok {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.untold != nil && loss == s.loss {
			_, s.untold = s.state.rejoin(*s.untold), nil
		}
	}
	return err
}

// ownLoss follows an upload's ErrLost, which counts the upload's pieces and does not move the stream's state.
// It has the stream ask for itself, and returns its loss, or nil if the inbox still takes it.
func (s *Stream) ownLoss(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.askAgain()
	err := s.await(ctx, func() bool { return !s.askingAgain })
	if s.loss != nil {
		return s.loss
	} else if s.life.Err() == nil && s.ctx.Err() != nil {
		return fmt.Errorf("%w: %s", ErrClosed, context.Cause(s.ctx).Error()) // the cause must not pass for the upload's
	}
	return err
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
	s.wakeWriter()
}

// rejoin moves the state to where the inbox will take it again, and returns what that gives up.
// remains is the answer to its hello.
func (s *State) rejoin(remains OldRemains) *LossError {
	loss := &LossError{}
	s.Losses, s.fileAtLoss = s.Losses+1, s.File.Number
	if !remains.HasSaved && s.Saved.Number != 0 {
		s.rejoinMessages(remains, loss)
	}
	if s.File.Number != 0 {
		s.rejoinFiles(remains, loss)
	}
	if remains.LacksUnchecked {
		loss.EarlierFiles, s.unchecked = true, ""
	}
	if remains.Had != s.Taken {
		loss.RepliesMayRepeat = remains.Had.Number < s.forgotten
		// Going forward passes only replies that the application has had, but Keep has the say on those.
		s.Shift, s.Taken, s.Kept = s.Received()-remains.Had.Number, remains.Had, min(s.Kept, remains.Had.Number)
	}
	return loss
}

// rejoinMessages goes on from an inbox that lacks the last message. It counts none as surviving without a fingerprint that shows it.
func (s *State) rejoinMessages(remains OldRemains, loss *LossError) {
	s.messages.End(s.Saved)
	held, theirs := remains.Saved, remains.Messages
	beyond := min(held.Number, s.Saved.Number-1) + 1 // from here on the inbox has others, or none
	kept, gone := uint64(0), beyond                  // the last that it surely has, and the first that it surely lacks
	for number := beyond - 1; kept == 0 && s.messages.covers(number); number-- {
		own, their := s.messages.at(number), theirs.at(number)
		if number == held.Number {
			their = printOf(held)
		}
		switch {
		case own == fingerprint{}, number != held.Number && !theirs.covers(number):
		case own == their:
			kept = number
		default:
			gone = number
		}
	}
	behind := held.Number < s.Saved.Number
	loss.FirstMessage, loss.LastMessage = gone, s.Saved.Number
	if unsure := gone != kept+1; unsure && behind && gone == beyond {
		loss.EarlierMessages = true
	} else if unsure {
		loss.FirstMessage, loss.SomeMayRemain = kept+1, true
	}
	if behind { // The lost numbers are skipped, since the service may have seen them.
		s.Rejoin = held.Number + 1
		return
	}
	for number := s.Saved.Number; number > kept && s.messages.covers(number); number-- {
		s.messages.set(number, theirs.at(number))
	}
	if kept == 0 {
		s.messages = theirs
	}
	s.Saved, s.Rejoin = held, 0
	s.messages.End(held)
}
