package lanternpost

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
	"lanternpost/internal/rig"
	"lanternpost/internal/seal"
)

// These count from the inbox's last word on the reporters.
const (
	// mastheadFresh is how long a letter may begin to leave without asking again.
	mastheadFresh = time.Second
	// mastheadLife is how long it may go on leaving, and how long another may be sealed without asking.
	mastheadLife = time.Minute
)

// ErrOverdue means that no more of a letter has left, since the inbox shows no confirmation of the reporters although the newsroom has promised one by now.
// It may be hiding that a key is revoked. Show ReporterNews, and call [Conversation.AcceptOverdue] only if the user wants to send all the same.
var ErrOverdue = errors.New("the letter is held back, since the newsroom's confirmation of its reporters is overdue")

var errUnheard = fmt.Errorf("the inbox has not said for a minute whether the reporters have changed%.0w", message.ErrOvertaken)

func init() {
	rig.LearnReporters = func(ctx context.Context, of any) error {
		return of.(*Conversation).sendCall(ctx, func(ctx context.Context, s source) error { return s.learnReporters(ctx, s.courier()) })
	}
}

// ReporterNews returns sentences to show the user before they write, or "". They say that the newsroom's key has changed the reporters, or
// that its word is overdue, so that the inbox may be hiding a change. Send, Flush and Receive learn of both, and give OnNotice the same sentences.
func (c *Conversation) ReporterNews() (string, error) {
	file := c.hold()
	err := file.Reload()
	return file.ReporterNews(), err
}

// AcceptOverdue lets letters leave although the present list of reporters is overdue, until the Conversation is closed or the newsroom signs another.
func (c *Conversation) AcceptOverdue() error {
	file := c.hold()
	err := file.Reload()
	if err == nil && file.Newsroom.Overdue {
		c.news.accepted.Store(&file.Newsroom.Stamp)
	}
	return err
}

// mastheadNews is what a conversation's lines have heard of the newsroom's signed list of reporters.
type mastheadNews struct {
	text    atomic.Pointer[[]byte]    // that is yet to be stored
	heard   atomic.Pointer[time.Time] // when the inbox last had no later one
	heeded  atomic.Uint64             // the serial of the inbox's last one that has been stored or rejected
	arrived chan struct{}

	accepted atomic.Pointer[seal.Stamp] // of an overdue one

	telling sync.Mutex
	told    string
}

// watch returns nil for a conversation without a newsroom key.
func (n *mastheadNews) watch(file *conversation.File, sends bool) *message.MastheadWatch {
	if file.Newsroom.Stamp.IsZero() {
		return nil
	}
	announce := func() {
		select {
		case n.arrived <- struct{}{}:
		default:
		}
	}
	watch := &message.MastheadWatch{
		Serial:    uint64(file.Newsroom.Stamp.Serial),
		OnText:    func(text []byte) { n.text.Store(&text); announce() },
		OnCurrent: func() { n.heard.Store(new(time.Now().Round(0))); announce() }, // by the wall clock, which runs on while a laptop sleeps
	}
	if sends {
		watch.Heeded = func() uint64 { return max(watch.Serial, n.heeded.Load()) }
	}
	return watch
}

func (n *mastheadNews) isCurrent() bool { return n.wasHeardWithin(mastheadLife) }

func (n *mastheadNews) wasHeardWithin(age time.Duration) bool {
	heard := n.heard.Load()
	return heard != nil && time.Since(*heard).Abs() < age
}

func (n *mastheadNews) checkOverdue(newsroom conversation.Newsroom) error {
	if accepted := n.accepted.Load(); newsroom.Overdue && (accepted == nil || *accepted != newsroom.Stamp) {
		return ErrOverdue
	}
	return nil
}

// hearReporters comes just before a letter leaves. So none waits in a dead line, from where it could leave long after a revocation.
func (l *line) hearReporters(ctx context.Context, letters []*conversation.Sending) error {
	if l.file.Newsroom.Stamp.IsZero() {
		return nil
	} else if !l.news.wasHeardWithin(mastheadFresh) {
		if _, err := l.waiting(ctx, letters...); err != nil {
			return err
		}
	}
	if err := l.takeMasthead(l.file); err != nil {
		return err
	}
	return l.news.checkOverdue(l.file.Newsroom)
}

// watchReporters returns what fails once the inbox's word on them is too old, or overdue. It first stores any change, and is safe for concurrent use.
func (l *line) watchReporters() func() error {
	var mu sync.Mutex
	file := l.file.Another()
	return func() error {
		mu.Lock()
		defer mu.Unlock()
		if !l.news.isCurrent() {
			return errUnheard
		} else if l.hasMastheadNews(&file.Conversation) {
			if err := l.takeMasthead(file); err != nil {
				return fmt.Errorf("the letter was stopped, since the newsroom's news of its reporters could not be stored: %w", err)
			}
		}
		return l.news.checkOverdue(file.Newsroom)
	}
}

// keepHearing asks the inbox often enough for a long upload, whose own answers do not count as word on the reporters.
func (l *line) keepHearing(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(mastheadLife / 6):
			if !l.news.wasHeardWithin(mastheadLife / 6) {
				l.inner.Refresh(ctx)
			}
		}
	}
}

// learnReporters precedes the sealing or the sending of a letter. If it has to connect, the letter takes that line.
func (s source) learnReporters(ctx context.Context, courier *conversation.Courier) error {
	if s.file.Newsroom.Stamp.IsZero() || s.news.isCurrent() {
		return s.takeMasthead(s.file)
	}
	return s.throughLossesOf(ctx, courier, func() error {
		l, _, err := s.connect(ctx)
		if err == nil {
			s.idle.keep(l)
		}
		return err
	})
}

func (s source) hasMastheadNews(c *conversation.Conversation) bool {
	return s.news.text.Load() != nil || !c.Newsroom.Overdue && s.news.isCurrent() && c.IsMastheadDue(s.client.now())
}

// takeMasthead brings a hold on the file up to what the lines have heard, and tells the user. Whatever the newsroom's key has not signed counts as nothing.
func (s source) takeMasthead(file *conversation.File) error {
	if file.Newsroom.Stamp.IsZero() {
		return nil
	}
	if s.hasMastheadNews(&file.Conversation) {
		current, text := s.news.isCurrent(), s.news.text.Load() // in this order, since a text comes before its answer
		var serial uint64
		if err := file.Update(func(c *conversation.Conversation) {
			if text != nil {
				serial = math.MaxUint64 // of one that it cannot read, which must not keep its letters out
				if m, err := seal.ParseMasthead(string(*text)); err == nil {
					serial = uint64(m.Serial)
					c.FollowMasthead(m)
				}
			}
			c.Newsroom.Overdue = c.Newsroom.Overdue || current && c.IsMastheadDue(s.client.now())
		}); err != nil {
			return err
		}
		if s.news.text.CompareAndSwap(text, nil) && text != nil {
			s.news.heeded.Store(serial)
		}
	}
	s.news.telling.Lock()
	defer s.news.telling.Unlock()
	err := file.Reload()
	if news := file.ReporterNews(); err == nil && news != s.news.told {
		if s.news.told = news; news != "" {
			s.notice(news)
		}
	}
	return err
}

// followMasthead stores what comes while a line is open, which stops any letter that is sealed for a revoked key.
func (s source) followMasthead(open context.Context, file *conversation.File) {
	for open.Err() == nil {
		select {
		case <-open.Done():
		case <-s.news.arrived:
		}
		if s.hasMastheadNews(&file.Conversation) {
			_ = s.takeMasthead(file) // the next letter tries again, and fails if that does
		}
	}
}
