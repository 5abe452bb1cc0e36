package lanternpost

import (
	"context"
	"sync"
	"time"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

// sendCall gives a courier the client's connections and the user's callbacks.
type sendCall struct {
	source
	courier *conversation.Courier
}

func (s source) courier() *conversation.Courier {
	courier := &conversation.Courier{File: s.file}
	courier.SendCall = sendCall{s, courier}
	return courier
}

func (s sendCall) Beside() *conversation.Courier {
	return s.withFile(s.file.Another()).courier()
}

// takeIdle returns nil unless the idle line is where the file is.
func (s sendCall) takeIdle() *line {
	l := s.idle.take()
	if l != nil && l.isAt(s.file.State) {
		l.source = s.source
		s.wake()
		return l
	} else if l != nil {
		l.close()
	}
	return nil
}

func (s sendCall) Kept() conversation.SendLine {
	l := s.takeIdle()
	if l != nil && l.lastStored().Marks == s.file.State.Marks {
		return sendLine{l}
	} else if l != nil {
		s.idle.keep(l)
	}
	return nil
}

func (s sendCall) OpenAtEnd() (conversation.SendLine, error) {
	if l := s.takeIdle(); l != nil {
		return sendLine{l}, nil
	}
	l, err := s.open(s.file.State)
	return sendLine{l}, err
}

func (s sendCall) ConnectFor(ctx context.Context, letters ...*conversation.Sending) (conversation.SendLine, error) {
	l, _, err := s.connect(ctx, letters...)
	return sendLine{l}, err
}

func (s sendCall) ThroughLosses(ctx context.Context, step func() error) error {
	return s.throughLossesOf(ctx, s.courier, step)
}

func (s sendCall) BetweenLosses(do func() error) error { return s.betweenLosses(do) }
func (s sendCall) Notice(sentences string)             { s.notice(sentences) }

func (s sendCall) TellSaved(saved conversation.Saved) error {
	if s.cfg.OnSaved == nil {
		return nil
	}
	s.telling.Lock()
	defer s.telling.Unlock()
	return s.cfg.OnSaved(Saved(saved))
}

func (s sendCall) UploadProgress(letter, name string, size int64) func(done int64) {
	return s.reporter(Progress{Letter: letter, Name: name, Size: size})
}

type sendLine struct{ line *line }

func (l sendLine) Stream() *message.Stream { return l.line.inner }
func (l sendLine) Keep()                   { l.line.idle.keep(l.line) }
func (l sendLine) Close()                  { l.line.close() }

func (l sendLine) WhilePermitted(ctx context.Context, letters []*conversation.Sending, send func(context.Context) error) error {
	if letters == nil || l.line.file.Newsroom.Stamp.IsZero() {
		return l.line.whilePermitted(ctx, letters, func() error { return nil }, send)
	}
	hearing, stop := context.WithCancel(ctx)
	defer stop()
	l.line.following.Go(func() { l.line.keepHearing(hearing) })
	return l.line.whilePermitted(ctx, letters, l.line.watchReporters(), send)
}

func (l sendLine) HearReporters(ctx context.Context, letters []*conversation.Sending) error {
	return l.line.hearReporters(ctx, letters)
}

func (l sendLine) Learn(ctx context.Context) error { return l.line.catchUp(ctx) }

func (l sendLine) PrintsOf(ctx context.Context, names []message.Name) ([]message.Print, error) {
	return l.line.printsOf(ctx, names)
}

func (l sendLine) Store(change func(c *conversation.Conversation, began, now message.State) error) error {
	return l.line.progress(change)
}

func (l *line) isAt(wanted message.State) bool {
	status, _ := l.inner.Status()
	own := l.state()
	return !status.Ended && own.Saved == wanted.Saved && own.File == wanted.File && own.Losses == wanted.Losses && own.Inbox == wanted.Inbox
}

// idleTime is less than the default KeepAlive, so an idle line costs no test.
const idleTime = 20 * time.Second

// idleLine keeps the outbox's connection for a while, so that the next letter needs no handshake.
type idleLine struct {
	mu     sync.Mutex
	line   *line
	expiry *time.Timer
}

// keep closes any line that it had.
func (i *idleLine) keep(l *line) {
	i.mu.Lock()
	former, expiry := i.line, i.expiry
	i.line, i.expiry = l, time.AfterFunc(idleTime, l.close)
	if i.mu.Unlock(); former != nil && expiry.Stop() {
		former.close()
	}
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
