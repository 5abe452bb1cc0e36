package message

import (
	"context"
	"errors"
	"fmt"
)

// ErrWentBack ends a stream whose inbox lacks one of its marks. A Ledger then finds out what is gone, if anything.
var ErrWentBack = fmt.Errorf("the inbox has gone back to an older copy of its store%.0w", ErrLost)

// Verdict is what an inbox has said of the recent list of a state whose marks it lacks. Only the past of an earlier release needs it.
type Verdict struct {
	missing []Item
	hasBase bool
	proven  Tally // the store has shown that it has all up to these numbers
	last    Print // of the state's last place
}

// Verdict returns that of the loss which has ended the stream.
func (s *Stream) Verdict() Verdict {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.verdict
}

// finding is an inbox's answer to a state whose marks it lacks.
type finding struct {
	Remains
	shown   MarkSet
	missing []Item // the messages and files of the recent list that are gone
	proven  Tally
}

// onLost is called with the lock held. It returns the cause of the stream's end, or ErrBusy if the inbox must be asked again.
// The state stays before the loss until Tell, so that a copy which is stored meanwhile meets the loss again.
func (s *Stream) onLost(c *connection, additions Additions) error {
	if c.recalled == nil {
		return ErrVersion // only an inbox from before there were marks says so unasked
	}
	remains, err := additions.Remains(len(c.recalled.Recent()))
	if err != nil {
		return err
	} else if remains == nil {
		return ErrVersion
	} else if !s.state.isAt(c.recalled) {
		return ErrBusy
	}
	s.loss, s.untold = fmt.Errorf("%w", ErrWentBack), s.state.assess(*remains) // an error of its own, which Tell knows again
	s.verdict = Verdict{s.untold.missing, s.untold.HasBase, s.untold.proven, MessageItem(s.state.Saved).Print}
	return s.loss
}

// assess takes in the answer to the state's recent list.
func (s *State) assess(remains Remains) *finding {
	found := &finding{Remains: remains, shown: s.Marks}
	if remains.HasBase {
		found.proven = s.recent.base.tally
	}
	for i, item := range s.Recent() {
		if remains.Has[i] && item.Kind == ItemMessage {
			found.proven.LastMessage = max(found.proven.LastMessage, item.Number)
		} else if !remains.Has[i] && (item.Kind == ItemMessage || item.Kind == ItemFile) {
			found.missing, found.HasBase = append(found.missing, item), found.HasBase && !remains.Forgotten.Covers(item)
		}
	}
	return found
}

// pass moves the state on to the store that the inbox has now. It keeps its message number, since the service may have seen the lost ones.
func (s *State) pass(found *finding) {
	now := checkpoint{marks: SetOf(found.Mark), tally: found.Tally}
	s.replaceMarks(found.shown, now.marks, now.tally)
	s.recent.remove(found.missing...)
	s.recent.capFiles(found.Files)
	// Any other reply that the store calls taken may have gone to another copy of the state, so it must come again.
	if found.HasBase {
		now.replies = s.recent.base.replies
		s.recent.remark(now)
	} else {
		s.recent.rebase(now)
	}
	if s.received > 0 {
		s.recent.beforeLoss = groups
	}
	s.Replay, s.Reader, s.covered = found.Replies, Reader{now.replies, s.Losses + 1}, now.tally
	s.Had = Had{File: Position{Number: found.Files}} // unkept stays, so that no repeat counts as kept before the application has stored it
}

// Tell takes an error that the application is being given, and returns it. If it holds the stream's loss, the state moves past that.
func (s *Stream) Tell(err error) error {
	if errors.Is(err, ErrWentBack) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.untold != nil && errors.Is(err, s.loss) {
			s.state.pass(s.untold)
			s.untold, s.runs = nil, nil
		}
	}
	return err
}

// ownLoss follows an upload's ErrLost, which may be about its own pieces, and does not move the stream's state.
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

// insistOnLoss is called with the lock held. It makes the state meet a loss, and so a replay, even if the store goes forward first.
func (s *Stream) insistOnLoss() {
	if s.loss != nil && s.untold == nil {
		return // it has just passed one
	}
	unknown := SetOf(Mark{}.Next())
	if s.state.replaceMarks("", unknown, Tally{}); s.untold != nil {
		s.untold.shown = s.untold.shown.With(unknown)
	}
	s.wakeWriter()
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
