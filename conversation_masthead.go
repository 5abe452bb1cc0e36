package lanternpost

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
	"lanternpost/internal/rig"
	"lanternpost/internal/seal"
)

// mastheadLife is how long after an answer of the inbox a letter leaves without first asking for changes of reporters.
const mastheadLife = time.Minute

func init() {
	rig.LearnReporters = func(ctx context.Context, of any) error {
		return of.(*Conversation).call(ctx, func(ctx context.Context, s source) error { return s.learnReporters(ctx) })
	}
}

// ReporterNews returns sentences to show the user before they write, or "". They say that the newsroom's key has changed the reporters, or
// that its word is overdue, so that the inbox may be hiding a change. Send, Flush and Receive learn of both, and give OnNotice the same sentences.
func (c *Conversation) ReporterNews() (string, error) {
	file := c.hold()
	err := file.Reload()
	return file.ReporterNews(), err
}

// mastheadNews is what a conversation's lines have heard of the newsroom's signed list of reporters.
type mastheadNews struct {
	text    atomic.Pointer[[]byte]    // that is yet to be stored
	heard   atomic.Pointer[time.Time] // when the inbox last had no later one
	arrived chan struct{}

	taking sync.Mutex
	told   string
}

// watch returns nil for a conversation without a newsroom key.
func (n *mastheadNews) watch(file *conversation.File) *message.MastheadWatch {
	if file.Newsroom.Stamp.IsZero() {
		return nil
	}
	announce := func() {
		select {
		case n.arrived <- struct{}{}:
		default:
		}
	}
	return &message.MastheadWatch{
		Serial:    uint64(file.Newsroom.Stamp.Serial),
		OnText:    func(text []byte) { n.text.Store(&text); announce() },
		OnCurrent: func() { n.heard.Store(new(time.Now().Round(0))); announce() }, // by the wall clock, which runs on while a laptop sleeps
	}
}

func (n *mastheadNews) isCurrent() bool {
	heard := n.heard.Load()
	return heard != nil && time.Since(*heard).Abs() < mastheadLife
}

// learnReporters precedes the sealing or the sending of a letter. If it has to connect, the letter takes that line.
func (s source) learnReporters(ctx context.Context) error {
	if s.file.Newsroom.Stamp.IsZero() || s.news.isCurrent() {
		return s.takeMasthead(s.file)
	}
	return s.throughLosses(ctx, func() error {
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
	s.news.taking.Lock()
	defer s.news.taking.Unlock()
	err := file.Reload()
	if err == nil && s.hasMastheadNews(&file.Conversation) {
		current, text := s.news.isCurrent(), s.news.text.Load() // in this order, since a text comes before its answer
		err = file.Update(func(c *conversation.Conversation) {
			if text != nil {
				if m, err := seal.ParseMasthead(string(*text)); err == nil {
					c.FollowMasthead(m)
				}
			}
			c.Newsroom.Overdue = c.Newsroom.Overdue || current && c.IsMastheadDue(s.client.now())
		})
		if err == nil {
			s.news.text.CompareAndSwap(text, nil)
		}
	}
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
