package lanternpost

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"lanternpost/internal/base/steady"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
	"lanternpost/internal/rig"
)

// Send delivers a letter without the outbox, as the command `send` does, so that nothing on disk shows what it holds. It returns nil once all is saved,
// and itself sends again what a restore takes of the letter until then. If it fails or its process dies, call it again with the same Key.
// A sealed letter's files take their size beside the conversation until it is saved, or for a week, in a form that only its reporters can open.
//
// last, unless it is nil, runs once all is saved, and Send returns its error.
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
		opened, err := steady.OpenAfter(len(files), enclosure.Path)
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
	err = c.sendCall(ctx, func(ctx context.Context, s source) error {
		if err := s.checkBeforeConverting(ctx); err != nil {
			return err
		}
		courier := s.courier()
		if sealer, err := s.sealerOf(letter); err == nil {
			courier.Foresee(sealer, letter.Key, text, files)
		}
		if err := s.learnReporters(ctx, courier); err != nil {
			return err
		}
		sealer, err := s.sealerOf(letter)
		if err != nil {
			return err
		}
		sending, err := s.file.Begin(ctx, sealer, letter.Key, text, files)
		if err != nil {
			return err
		}
		defer sending.Close()
		return courier.Send(ctx, sending)
	})
	if err != nil || last == nil {
		return err
	}
	return last()
}

func init() {
	rig.DrawKey = func(ctx context.Context, of any, request conversation.KeyRequest) (held conversation.HeldKey, _ error) {
		err := of.(*Conversation).sendCall(ctx, func(ctx context.Context, s source) (err error) {
			if err = s.checkBeforeConverting(ctx); err == nil {
				held, err = s.courier().DrawKey(ctx, request)
			}
			return err
		})
		return held, err
	}
}

// attachmentOf reads the file through for its digest, since its size and times do not show every change.
func attachmentOf(ctx context.Context, file steady.File, name string) (_ conversation.Attachment, err error) {
	content := sha256.New()
	if err = file.Check(); err == nil {
		_, err = io.Copy(conversation.UntilDone(ctx, content), io.NewSectionReader(file, 0, file.Size()))
	}
	return conversation.Attachment{Name: name, Size: file.Size(), Data: file, Check: file.Check, Path: conversation.PathUnder(name, file.Path()), Content: string(content.Sum(nil))}, err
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
	if _, err = l.waiting(ctx); errors.Is(err, ErrInboxLost) || errors.Is(err, errMoved) { // the send meets that again
		return nil
	}
	return err
}

// betweenLosses first waits for any other call that is telling of a loss.
func (s source) betweenLosses(do func() error) error {
	done, err := s.file.AskTurn(s.file.Until(), progressJob, settleTime)
	if err != nil {
		return err
	}
	defer done()
	return do()
}

var errMoved = fmt.Errorf("another command has taken the conversation to the inbox's new address%.0w", message.ErrOvertaken)

// whilePermitted is await for a wait that sends parts of letters. It ends once one of them must not leave, or the conversation has left the line's address, and the line writes nothing from then on.
func (l *line) whilePermitted(ctx context.Context, letters []*conversation.Sending, checkReporters func() error, send func(context.Context) error) error {
	permitted, forbid := context.WithCancelCause(ctx)
	defer forbid(nil)
	check, gate := l.file.Permit(letters...), &l.source.client.core.gate
	isSealed := letters != nil && len(l.file.Reporters) > 0
	if core := l.source.client.core; isSealed {
		check = gate.guard(l, check, func() {
			if l.inner.Recall() {
				core.dropBuffered()
			}
		})
	}
	var done atomic.Bool
	permit := func() error {
		unchecked := checkReporters() // first, since it stores what the next check needs
		inbox, err := check()
		if err == nil && !done.Load() && l.isAwayFrom(inbox) {
			err = errMoved
		} else if err == nil && !done.Load() {
			err = unchecked
		}
		if err != nil {
			forbid(err)
		}
		return err
	}
	l.inner.SetPermit(permit)
	err := l.patience.Limit(permitted, func() bool { return permit() == nil && l.moved() }, send)
	l.failed.Store(err != nil)
	l.unanswered.Store(isSealed && (errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)))
	if done.Store(err == nil); err == nil {
		gate.release(l)
	}
	if err != nil && ctx.Err() != nil { // as after Forget
		l.forbidden.Store(permit() != nil)
	} else if err != nil && (permitted.Err() != nil || permit() != nil) { // a copy that was erased looks damaged
		if l.forbidden.Store(true); errors.Is(context.Cause(permitted), errUnheard) {
			l.patience.KeepCounting()
		}
		return context.Cause(permitted)
	}
	return err
}
