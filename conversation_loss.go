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
	// lossJob is the turn at telling of a loss.
	lossJob = "loss"
	// settleTime is the longest that a command waits for the first, or for the second without a sign of life.
	settleTime = 30 * time.Second
	// mostLosses ends a command whose inbox keeps going back, with less than settleTime in between.
	mostLosses = 8
)

// Loss is what an inbox has lost, as by a restore from a backup. It wraps [ErrInboxLost]. Messages and Files have the numbers that the
// receipts had, and leave out what is being sent again anyway. If that letter is then cancelled or its Send fails, another Loss names what it has not brought.
// It covers all that this copy of a [Conversation] has seen the inbox have, whichever copy sent it. UncheckedMessages and UncheckedFiles
// have what may need sending again too, where an earlier release has kept too little to tell. The inbox still has all the rest.
type Loss = message.Loss

// Runs are some numbers, in order, as the first and the last of each run. Its methods include Has, Count and Name.
type Runs = message.Runs

// throughLosses runs a step that starts from the conversation's file. It runs it again after each loss, once that is told.
func (s source) throughLosses(ctx context.Context, step func() error) error {
	return s.throughLossesOf(ctx, s.courier(), step)
}

// throughLossesOf is throughLosses for a courier whose step may send a letter again by itself.
func (s source) throughLossesOf(ctx context.Context, courier *conversation.Courier, step func() error) (err error) {
	for losses := 0; losses < mostLosses; losses++ {
		began := time.Now()
		var told toldError
		if err = s.tellOwed(ctx, courier); errors.As(err, &told) {
			return told.error
		} else if err == nil {
			err = step()
		}
		if errors.Is(err, message.ErrLost) {
			if err := s.settleLoss(ctx, courier); err != nil && !errors.Is(err, errMoved) {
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
func (s source) settleLoss(ctx context.Context, courier *conversation.Courier) error {
	told, err := s.file.AwaitLiving(ctx, lossJob, settleTime)
	if err != nil {
		return err
	}
	defer told()
	done, err := s.file.AskTurn(ctx, progressJob, settleTime)
	if err != nil {
		return err
	}
	defer done()
	met, err := s.openCurrent()
	if err != nil {
		return err
	}
	_, err = met.waiting(ctx)
	if met.close(); !errors.Is(err, message.ErrLost) {
		return err
	}
	l, err := s.open(met.state())
	if err != nil {
		return err
	}
	defer l.close()
	found := conversation.Finding{Verdict: met.inner.Verdict()}
	if found.List, err = l.list(ctx, message.Tally{}); errors.Is(err, message.ErrLost) {
		return nil // the step meets the next copy of the store
	} else if err != nil {
		return err
	} else if err := s.file.Reload(); err != nil {
		return err
	} else if found.Coming, err = courier.FindComing(ctx, l.printsOf, true); errors.Is(err, message.ErrLost) {
		return nil
	} else if err != nil {
		return err
	} else if err := s.file.TellReturned(found.List, s.notice); err != nil {
		return err
	}
	loss, err := s.file.Lost(found)
	if err != nil {
		return err
	} else if err := s.tell(loss); err != nil {
		return err
	}
	err = l.store(func(c *conversation.Conversation, began, reached message.State) error {
		before := met.lastStored()
		before.Inbox, before.Former = began.Inbox, began.Former
		if !loss.Harmless() {
			c.NoteSetbacks(l.inner.Setbacks(), false)
		}
		return c.PassLoss(found, loss, before, reached)
	})
	return errors.Join(context.Cause(ctx), err)
}

func (s source) tell(loss *Loss) error {
	if loss.Harmless() {
		return nil
	} else if err := s.file.Update((*conversation.Conversation).ForgetSavedLetters); err != nil { // first, since OnLoss may queue them again
		return err
	}
	return s.cfg.OnLoss(loss.Without(Loss{})) // a copy
}

// tellOwed tells of the parts that a loss has left out for a letter which has ended without them. It asks the inbox
// first, since they may have arrived without their receipts.
func (s source) tellOwed(ctx context.Context, courier *conversation.Courier) error {
	if owes, err := s.file.OwesWord(); !owes || err != nil {
		return err
	}
	told, err := s.file.AwaitLiving(ctx, lossJob, settleTime)
	if err != nil {
		return err
	}
	defer told()
	l, _, err := s.connect(ctx)
	if err != nil {
		return err
	}
	defer l.close()
	coming, err := courier.FindComing(ctx, l.printsOf, false)
	if err != nil {
		return err
	}
	loss, err := s.file.Owed(coming)
	if err != nil {
		return err
	} else if err = s.tell(loss); err == nil {
		err = errors.Join(context.Cause(ctx), s.file.Try(func(c *conversation.Conversation) error { return c.PassOwed(coming, loss) }))
	}
	if err != nil {
		return toldError{err}
	}
	return nil
}

// toldError ends a call whose OnLoss has run. It may hold that Loss, which must not pass for another.
type toldError struct{ error }

// settleOwed is tellOwed for a call that has no step to run.
func (s source) settleOwed(ctx context.Context) error {
	return s.throughLosses(ctx, func() error { return nil })
}

// tellSetbacks says once that the inbox has gone back, though nothing is gone that this copy has seen. Any copy may be an old one.
func (l *line) tellSetbacks() error {
	all := l.inner.Setbacks()
	if len(l.file.Unheard(all)) == 0 {
		return nil
	} else if err := l.file.Reload(); err != nil {
		return err
	}
	news := l.file.Unheard(all)
	concerned := len(news) > 0 && (l.knownOnly || l.file.Answered()) // or else it is new
	if concerned {
		l.notice(conversation.DescribeSetbacks(news, l.file.InMemory()))
	}
	return l.file.Update(func(c *conversation.Conversation) { c.NoteSetbacks(all, concerned) })
}

func (l *line) printsOf(ctx context.Context, names []message.Name) (prints []message.Print, _ error) {
	err := l.await(ctx, func(ctx context.Context) (err error) {
		prints, err = l.inner.PrintsOf(ctx, names)
		return err
	})
	return prints, err
}

// catchUp is learn, for a line that may not have heard from the inbox of late.
func (l *line) catchUp(ctx context.Context) error {
	if _, err := l.waiting(ctx); err != nil {
		return err
	} else if err := l.file.Reload(); err != nil {
		return err
	}
	return l.learn(ctx)
}

func (l *line) list(ctx context.Context, after message.Tally) (list message.List, _ error) {
	err := l.await(ctx, func(ctx context.Context) (err error) {
		list, err = l.inner.List(ctx, after)
		return err
	})
	return list, err
}

// learn adds to the conversation what the inbox has had from its other copies, or saved without a receipt, so that a later loss can name that.
func (l *line) learn(ctx context.Context) error {
	known, behind := l.file.Unknown(l.inner.State())
	if !behind || !l.inner.Quiet() {
		return nil
	}
	list, err := l.list(ctx, known)
	if err != nil {
		return err
	}
	return l.betweenLosses(func() error {
		if err := l.file.Reload(); err != nil {
			return err
		} else if l.file.State.Losses == l.state().Losses { // or else the list is outdated
			if err := l.file.TellReturned(list, l.notice); err != nil {
				return err
			}
		}
		return l.store(func(c *conversation.Conversation, began, reached message.State) error {
			return c.TakeList(list, began, reached)
		})
	})
}
