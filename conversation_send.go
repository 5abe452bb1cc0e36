package lanternpost

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"lanternpost/internal/base/steady"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

const (
	toHaveItTwice = " To send the same anew, run this once more when it has succeeded."
	besideItself  = "The same send is still running in another command. This one counts as new, so its text and files may arrive twice."
)

// Send delivers a letter without the outbox, as the command `send` does, so that nothing on disk shows what it holds. It returns nil once all is saved,
// and itself sends again what a restore takes of the letter until then.
// Until then a sealed letter takes its size beside the conversation, in a form that only its reporters can open.
// If it fails or its process dies, call it again with the same text and paths. That delivers only what is missing, unless a reply
// was handled in between, to which the same words may be the answer. A reply waits up to two seconds for such a repeat.
//
// last, unless it is nil, runs once all is saved, and the send counts as interrupted until it has returned nil.
// A program whose caller knows only its exit status does all else that it has to do there, and exits as soon as Send returns.
func (c *Conversation) Send(ctx context.Context, letter Letter, last func() error) error {
	text, enclosures, err := letter.parts()
	if err != nil {
		return err
	}
	var files []conversation.Attachment
	for _, enclosure := range enclosures {
		if enclosure.Content != nil || slices.ContainsFunc(files, func(file conversation.Attachment) bool {
			return file.Path == conversation.PathUnder(enclosure.SentName(), enclosure.Path)
		}) {
			return errors.New("without the outbox, each file needs a Path of its own and no Content")
		}
		opened, err := steady.Open(enclosure.Path)
		if err != nil {
			return err
		}
		defer opened.Close()
		file, err := attachmentOf(ctx, opened, enclosure.SentName())
		if err != nil {
			return err
		}
		files = append(files, file)
	}
	return c.call(ctx, func(ctx context.Context, s source) error {
		if err := s.checkBeforeConverting(ctx); err != nil && !errors.Is(err, errMoved) {
			return err
		}
		sealer, err := s.sealerOf(letter)
		if err != nil {
			return err
		}
		sending, err := s.file.BeginSealed(ctx, sealer, letter.Key, text, files)
		if err != nil {
			return err
		}
		defer sending.Close()
		if err := s.send(ctx, sending); err != nil && sending.Overtaken() {
			return fmt.Errorf("%w%.0w", err, ErrReplyHandled)
		} else if err != nil {
			return err
		}
		for _, file := range files { // now, so that nothing slow is left for after the record is gone
			_ = file.Data.(io.Closer).Close()
		}
		return c.finish(s, sending, last)
	})
}

// attachmentOf reads the file through for its digest, since its size and times do not show every change.
func attachmentOf(ctx context.Context, file steady.File, name string) (_ conversation.Attachment, err error) {
	content := sha256.New()
	if err = file.Check(); err == nil {
		_, err = io.Copy(conversation.UntilDone(ctx, content), io.NewSectionReader(file, 0, file.Size()))
	}
	return conversation.Attachment{Name: name, Size: file.Size(), Data: file, Check: file.Check, Path: conversation.PathUnder(name, file.Path()), Identity: file.Identity(), Content: string(content.Sum(nil))}, err
}

// checkBeforeConverting leaves an earlier release's file as it is until the inbox has shown that it serves this one.
func (s source) checkBeforeConverting(ctx context.Context) error {
	if !s.file.IsEarlier() {
		return nil
	}
	l, err := s.openCurrent()
	if err != nil {
		return err
	}
	defer l.close()
	if _, err = l.waiting(ctx); errors.Is(err, ErrInboxLost) { // the send meets it again
		return nil
	}
	return err
}

// send returns nil once all of a letter is saved, whatever losses come in between.
func (s source) send(ctx context.Context, sending *conversation.Sending) error {
	if sending.MayDouble {
		s.notice("Another send of this conversation was once interrupted, or failed. If this one has the same text or file, that may arrive twice.")
	} else if sending.Beside {
		s.notice(besideItself)
	}
	warned := sending.MayDouble || sending.Beside
	s.told = map[Saved]bool{}
	err := s.throughLosses(ctx, func() error {
		if err := s.file.Reload(); err != nil {
			return err
		}
		maps.DeleteFunc(s.told, func(saved Saved, _ bool) bool { return sending.HasLost(saved.Message, saved.File) })
		return s.sendLetters(ctx, []*conversation.Sending{sending}, func(_ []*conversation.Sending, losses uint32) error {
			if err := s.file.Reload(); err != nil {
				return err
			}
			return s.file.CheckLosses(losses)
		})
	})
	if sending.Beside && !warned { // the other had no record yet as this one began
		s.notice(besideItself)
	}
	if err == nil && sending.Repeats && sending.SpansLoss() {
		s.notice("This carried on an earlier run of the same command, and delivered what the inbox lacked of it.")
	} else if len(s.told) > 0 { // the letter as a whole was not refused
		return conversation.Without(err, ErrRefused)
	}
	return err
}

// sendLetters delivers the first letter's text and then its files, or a row of texts. It records each part before it leaves, so a
// second run sends what the inbox recognises. conclude is given the saved letters, whose receipts hold only under that count of losses.
func (s source) sendLetters(ctx context.Context, letters []*conversation.Sending, conclude func(saved []*conversation.Sending, losses uint32) error) (err error) {
	first, saved, losses := letters[0], 1, s.file.State.Losses
	if first.Text != nil {
		saved, err = s.sendTexts(ctx, letters...)
	}
	if err == nil && first.Files != nil {
		err = s.sendFiles(ctx, first, losses)
	}
	if err != nil {
		return err
	}
	return s.betweenLosses(func() error { return conclude(letters[:saved], losses) })
}

// betweenLosses first waits for any other call that is telling of a loss.
func (s source) betweenLosses(do func() error) error {
	done, err := s.file.AskTurn(context.Background(), progressJob, settleTime)
	if err != nil {
		return err
	}
	defer done()
	return do()
}

var errMoved = fmt.Errorf("another command has taken the conversation to the inbox's new address%.0w", message.ErrOvertaken)

// whilePermitted is await for a wait that sends parts of letters. It ends once one of them must not leave, or the conversation has left the line's address, and the line writes nothing from then on.
func (l *line) whilePermitted(ctx context.Context, letters []*conversation.Sending, send func(context.Context) error) error {
	permitted, forbid := context.WithCancelCause(ctx)
	defer forbid(nil)
	check := l.file.Permit(letters...)
	var done atomic.Bool
	permit := func() error {
		inbox, err := check()
		if err == nil && !done.Load() && l.isAwayFrom(inbox) {
			err = errMoved
		}
		if err != nil {
			forbid(err)
		}
		return err
	}
	l.inner.SetPermit(permit)
	err := l.patience.Limit(permitted, func() bool { return permit() == nil && l.moved() }, send)
	l.failed.Store(err != nil)
	done.Store(err == nil)
	if err != nil && ctx.Err() != nil { // as after Forget
		l.forbidden.Store(permit() != nil)
	} else if err != nil && (permitted.Err() != nil || permit() != nil) { // a copy that was erased looks damaged
		l.forbidden.Store(true)
		return context.Cause(permitted)
	}
	return err
}

// finish ends a send as late as it can, since no reply waits for one that has ended.
func (c *Conversation) finish(s source, sending *conversation.Sending, last func() error) error {
	end := sync.OnceValue(func() error { return s.betweenLosses(sending.End) })
	if last != nil {
		c.saved.Store(sending, end)
		err := last()
		if c.saved.Delete(sending); err != nil {
			_ = end() // which waits for a Receive that is ending it. If it fails, the record stays in the file.
			return err
		}
	}
	err := end()
	if err == nil {
		err = sending.Finish()
	}
	if err != nil && !errors.Is(err, ErrInboxLost) {
		return fmt.Errorf("all was saved, but the record of this command is not erased: %w", err)
	}
	return err
}

// endSavedSends keeps replies from waiting for a send that is itself waiting for them.
func (c *Conversation) endSavedSends() (err error) {
	for _, end := range c.saved.Range {
		err = errors.Join(err, end.(func() error)())
	}
	return err
}
