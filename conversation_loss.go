package lanternpost

import (
	"context"
	"errors"
	"time"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

const (
	// progressJob is the turn at moving the state in a conversation's file.
	progressJob = "progress"
	// settleTime is the longest that a command waits for that turn.
	settleTime = 30 * time.Second
	// mostLosses ends a command whose inbox keeps going back, with less than settleTime in between.
	mostLosses = 8
)

// Loss is what a restored inbox lacks of a [Conversation]. GoneMessages and GoneFiles have the numbers that each [Saved] had. Its method Harmless reports
// whether all that the user has sent is still there, and Error puts it in words. The conversation has no copy of what had left its outbox.
type Loss = conversation.Loss

// Gone is the lost messages or files. Runs has the first and the last number of each run that is surely gone, and Latest says that those are
// the very last. Any up to the number in Unsure or in Others may be gone too: the first are too old to check, and this copy of the conversation had no receipt for the second.
// Of the Runs, those in Queued are parts of letters in the outbox, which Flush sends again, and those in Unfinished are parts of a Send that is under way or is yet to be
// repeated, which does so too. The method ToSendAgain returns the rest.
type Gone = conversation.Gone

// throughLosses runs a step that starts from the conversation's file. It runs it again after each loss, once that is told.
func (s source) throughLosses(ctx context.Context, step func() error) (err error) {
	for losses := 0; losses < mostLosses; losses++ {
		began := time.Now()
		if err = step(); errors.Is(err, message.ErrLost) {
			if err := s.settleLoss(ctx); err != nil && !errors.Is(err, errMoved) {
				return err
			}
		} else if !errors.Is(err, message.ErrOvertaken) {
			break
		}
		if time.Since(began) > settleTime {
			losses = 0
		}
	}
	return err
}

// settleLoss asks the inbox what it has lost of the conversation, since a command's own state lacks what the others
// have done. They leave the file alone meanwhile. No later command will tell of the loss, so it is stored only
// once OnLoss has had it.
func (s source) settleLoss(ctx context.Context) error {
	done, err := s.file.AskTurn(ctx, progressJob, settleTime)
	if err != nil {
		return err
	}
	defer done()
	l, err := s.openCurrent()
	if err != nil {
		return err
	}
	defer l.close()
	_, err = l.waiting(ctx)
	told, lost := errors.AsType[*message.LossError](err)
	if !lost {
		return err
	}
	loss := s.file.Explain(*told, l.state())
	if !loss.Harmless() { // first, since OnLoss may queue them again
		if err := s.file.Update((*conversation.Conversation).ForgetSavedLetters); err != nil {
			return err
		}
	}
	if err := s.cfg.OnLoss(loss); err != nil {
		return err
	}
	err = l.store(func(c *conversation.Conversation, began, reached message.State) error {
		if conversation.AsksForMore(c.Explain(*told, reached), loss) {
			return nil // so it is told again
		}
		return c.PassLoss(loss, began, reached)
	})
	return errors.Join(context.Cause(ctx), err)
}
