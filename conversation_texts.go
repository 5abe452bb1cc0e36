package lanternpost

import (
	"context"
	"errors"
	"sync"
	"time"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

// sendTexts returns how many of the texts are saved, which is at least one unless it fails.
func (s source) sendTexts(ctx context.Context, sends ...*conversation.Sending) (int, error) {
	done, err := s.takeTurn(ctx, "send")
	if err != nil {
		return 0, err
	}
	saved, err := s.file.SendTexts(sends, func(row []conversation.Attempt) (int, error) { return s.deliver(ctx, row) })
	done()
	for i := 0; i < len(saved) && err == nil; i++ {
		err = s.tellSaved(Saved{Letter: saved[i].Letter(), Message: saved[i].Number()})
	}
	return len(saved), err
}

// deliver sends texts that follow each other, and stores the state that it reaches.
func (s source) deliver(ctx context.Context, row []conversation.Attempt) (saved int, err error) {
	first := row[0]
	behind := first.From.Saved != s.file.State.Saved
	l, err := s.openAt(ctx, first, behind)
	if err != nil {
		return 0, err
	}
	defer func() {
		if err == nil && first.Letter() != "" {
			s.idle.keep(l)
		} else {
			l.close()
		}
	}()
	var sends []*conversation.Sending
	for _, attempt := range row {
		sends = append(sends, attempt.Sending)
	}
	err = l.whilePermitted(ctx, sends, func(ctx context.Context) (err error) {
		saved, err = l.sendRow(ctx, row)
		return err
	})
	if saved == 0 && !errors.Is(err, ErrForked) || l.state().Losses != l.lastStored().Losses { // a loss is stored only once it is told
		return 0, err
	} else if err := l.advance(); err != nil {
		return 0, err
	}
	if saved > 0 {
		s.noteRepeat(first, behind)
	} else if unsalted := (message.Salt{}).Chain(first.From.Secret); l.state().Saved == unsalted.Next(first.From.Saved, first.Text) {
		s.notice("The inbox's last message has the same text, from an earlier release. This one counts as new, so the text arrives twice.")
	}
	return saved, err
}

// openAt returns a line on which a text comes next. behind says that it has an earlier run's place, which is not the conversation's end.
func (s source) openAt(ctx context.Context, text conversation.Attempt, behind bool) (*line, error) {
	from := text.From
	if l := s.idle.take(); l != nil && !text.Again && l.isAt(from) {
		l.source = s
		l.inner.FirstTry()
		return l, nil
	} else if l != nil {
		l.close()
	}
	if behind { // An earlier release's state has no mark yet, so only its end shows whether the inbox has lost some of it.
		l, _, err := s.connect(ctx, text.Sending)
		if err != nil {
			return nil, err
		}
		if l.close(); text.From.Saved.Number > s.file.State.Saved.Number { // it was to follow a letter that was cancelled, and has not arrived
			return nil, conversation.ErrPastTheEnd
		}
		from = s.file.State
		from.Saved = text.From.Saved
	}
	l, err := s.open(from)
	if err == nil && !text.Again {
		l.inner.FirstTry()
	}
	return l, err
}

func (l *line) isAt(wanted message.State) bool {
	status, _ := l.inner.Status()
	own := l.state()
	return !status.Ended && own.Saved == wanted.Saved && own.File == wanted.File && own.Losses == wanted.Losses && own.Inbox == wanted.Inbox
}

// sendRow returns how many texts are saved, and the outcome of the next.
func (l *line) sendRow(ctx context.Context, row []conversation.Attempt) (saved int, unsent error) {
	var deliveries []*message.Delivery
	for _, attempt := range row {
		l.inner.SetSalt(attempt.Salt)
		var delivery *message.Delivery
		l.source.client.core.health.setAsleep(false)
		if delivery, unsent = l.inner.SendKeyed(ctx, attempt.Key, attempt.Text); unsent != nil {
			break
		}
		deliveries = append(deliveries, delivery)
	}
	for saved, delivery := range deliveries {
		if err := delivery.Wait(ctx); err != nil {
			return saved, err
		}
	}
	return len(deliveries), unsent
}

func (s source) noteRepeat(saved conversation.Attempt, behind bool) {
	switch {
	case !saved.Again || !saved.Guessed && (!saved.Repeats || saved.SpansLoss()):
	case behind:
		s.notice("An earlier run had delivered this text, so it was not delivered again." + toHaveItTwice)
	case saved.Guessed:
		s.notice("An earlier release left this upload unfinished. If it sent this text with it, and another text later, this one arrives twice.")
	default:
		s.notice("An earlier run was interrupted as it sent this text, and the two runs deliver it only once." + toHaveItTwice)
	}
}

// idleTime is less than the default KeepAlive, so an idle line costs no test.
const idleTime = 20 * time.Second

// idleLine keeps the outbox's connection for a while, so that the next text needs no handshake.
type idleLine struct {
	mu     sync.Mutex
	line   *line
	expiry *time.Timer
}

func (i *idleLine) keep(l *line) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.line, i.expiry = l, time.AfterFunc(idleTime, l.close)
}

// take returns nil if there is none.
func (i *idleLine) take() *line {
	i.mu.Lock()
	defer i.mu.Unlock()
	l := i.line
	if i.line = nil; l == nil || !i.expiry.Stop() {
		return nil
	}
	return l
}

func (i *idleLine) drop() {
	if l := i.take(); l != nil {
		l.close()
	}
}
