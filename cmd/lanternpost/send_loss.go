package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

const (
	// progressJob is the turn at moving the positions in a conversation's file.
	progressJob = "progress"
	// settleTime is the longest that a command keeps that turn to settle a loss.
	settleTime = 30 * time.Second
)

// wholeLoss holds a loss that was worked out from all that the conversation's commands have done, so no more is gone.
type wholeLoss struct{ error }

func (w wholeLoss) Unwrap() error { return w.error }

// acceptLoss lets the conversation go on, if err says that the inbox has lost some of it.
// No later command will tell of that loss, so it counts as told only once it is printed. It returns err.
func (l *line) acceptLoss(ctx context.Context, err error) error {
	loss, ok := errors.AsType[*message.LossError](err)
	if !ok {
		return err
	}
	failure, whole := printLoss(loss), false
	if failure == nil {
		failure = l.progress(func(c *conversation.Conversation, began, reached message.State) error {
			whole = began.Losses == c.State.Losses && began.Covers(c.State)
			return c.Advance(began, reached)
		})
	}
	if whole {
		err = wholeLoss{err}
	}
	if failure == nil && l.file.State.Losses < l.state().Losses {
		failure = l.settleLoss(ctx, loss)
	}
	return errors.Join(err, failure)
}

// askWhatIsLost follows a loss that was met with a state other than the conversation's. It returns the conversation's own, if it has one.
func (s source) askWhatIsLost(ctx context.Context, met error) error {
	l, _, err := s.connect(ctx)
	if err != nil {
		return err
	}
	l.close()
	return met
}

// settleLoss follows a loss that could not be stored, since another command has moved the file on, as a long upload keeps doing.
// It holds the file still and asks the inbox again. It returns the loss that it then learns, if that is not the one told.
func (s source) settleLoss(ctx context.Context, told *message.LossError) error {
	ctx, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	done, err := s.file.TakeTurn(ctx, progressJob)
	if err != nil {
		return err
	}
	defer done()
	if err := s.file.Reload(); err != nil {
		return err
	}
	l, err := s.open(s.file.State)
	if err != nil {
		return err
	}
	defer l.close()
	_, err = l.waiting(ctx)
	loss, ok := errors.AsType[*message.LossError](err)
	switch {
	case !ok:
		return nil // another command has settled it, or the next will
	case *loss == *told:
		return l.store(l.file, (*conversation.Conversation).Advance)
	}
	if err := printLoss(loss); err != nil {
		return err
	}
	return errors.Join(loss, l.store(l.file, (*conversation.Conversation).Advance))
}

func printLoss(loss *message.LossError) error {
	_, err := fmt.Fprintf(os.Stderr, "Warning: %v.\n", loss)
	return err
}
