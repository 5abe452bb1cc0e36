package main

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
	// mostLosses ends a command whose inbox keeps going back.
	mostLosses = 8
)

// throughLosses runs a step that starts from the conversation's file. It runs it again after a
// loss that another command has told of, or that has taken nothing of the source's.
func (s source) throughLosses(ctx context.Context, step func() error) (err error) {
	for range mostLosses {
		if err = step(); errors.Is(err, message.ErrLost) {
			if err := s.settleLoss(ctx); err != nil {
				return err
			}
		} else if !errors.Is(err, message.ErrOvertaken) {
			break
		}
	}
	return err
}

// settleLoss asks the inbox what it has lost of the conversation, since a command's own state lacks what the others
// have done. They leave the file alone meanwhile. No later command will tell of the loss, so it is stored only
// once it is printed. It returns a *conversation.Loss if the source has something to send again.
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
	if err := errors.Join(s.output.lost(loss), syncOutput()); err != nil {
		return err
	}
	err = l.store(func(c *conversation.Conversation, began, reached message.State) error {
		return c.PassLoss(loss, began, reached)
	})
	if loss.Harmless() {
		return err
	}
	return errors.Join(loss, err)
}
