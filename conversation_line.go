package lanternpost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

const (
	// manyMarks is fewer than a recent list can hold for its items.
	manyMarks = message.MaxTransfers
	// gatherTime is the longest that other commands are kept waiting for gatherMarks.
	gatherTime = 5 * time.Second
)

// line is an open stream of a conversation. A new key or place that it learns is stored at once.
type line struct {
	*run
	source
	opened       message.State
	steps        atomic.Uint64                   // of the stream's headway, at the last look
	failed       atomic.Bool                     // a wait that sends has, so its circuits may still hold a part of a letter
	forbidden    atomic.Bool                     // it did so because the letter must not leave
	unanswered   atomic.Bool                     // it gave up on a sealed letter, so the line may have died
	address      func() (message.Address, error) // the conversation's, at present
	stopWatching func()
	following    sync.WaitGroup

	mu     sync.Mutex
	stored message.State // the stream's, when the file last took its changes
}

// open starts to connect, from state.
func (s source) open(state message.State) (*line, error) {
	asStored, err := message.ParseState(state.Text())
	if err != nil {
		return nil, err
	}
	if !s.file.MayKeepReplies() {
		asStored.Kept = 0
	}
	s.wake()
	watch := s.news.watch(s.file, s.sendsOnly)
	route := message.Route{Resumed: true, Masthead: watch, KnownOnly: s.knownOnly, CountsOnly: s.sendsOnly, KeepsNothing: s.file.InMemory()} // calls share only the file, as processes do
	stream, err := s.client.startRun(asStored.WithRepeats(), route)
	if err != nil {
		return nil, err
	}
	watching, stop := context.WithCancel(context.Background())
	l, file := &line{run: stream, stopWatching: stop, source: s, opened: state, stored: state, address: s.file.Permit()}, s.file.Another()
	if file.EndWith(watching); watch != nil { // the line may outlast its call
		own := file.Another()
		l.following.Go(func() { s.followMasthead(watching, own) })
	}
	if s.cfg.OnHoldup != nil {
		l.following.Go(func() { tellHoldups(stream.WatchHoldups(watching), s.cfg.OnHoldup) })
	}
	l.following.Go(func() {
		for known := state; l.inner.AwaitMove(context.Background(), known) == nil; {
			known = l.state()
			if err := l.follow(file); err != nil {
				s.notice(fmt.Sprintf("Warning: the inbox's new key or address is not stored: %v.", err))
			}
		}
	})
	return l, nil
}

func tellHoldups(holdups <-chan Holdup, tell func(Holdup)) {
	var last Holdup
	for last = range holdups {
		tell(last)
	}
	if last.Awaits != AwaitsNothing {
		tell(Holdup{})
	}
}

// openCurrent opens the conversation as its file now has it.
func (s source) openCurrent() (*line, error) {
	if err := s.file.Reload(); err != nil {
		return nil, err
	}
	return s.open(s.file.State)
}

// connect is openCurrent, and stores what the inbox then says: its mark, its key and
// place, and its last message, for which no command may have had a receipt. It returns how many replies wait.
// It gives up once one of the letters must not leave.
func (s source) connect(ctx context.Context, letters ...*conversation.Sending) (_ *line, waiting int, _ error) {
	l, err := s.openCurrent()
	if err != nil {
		return nil, 0, err
	}
	if waiting, err = l.waiting(ctx, letters...); err == nil {
		welcome, _ := l.inner.Welcome(ctx) // it has come
		err = l.storeInTurn(func(c *conversation.Conversation, began, reached message.State) error {
			c.AdoptInto(&reached, welcome.Held)
			return c.Advance(began, reached)
		})
	}
	if err == nil {
		err = cmp.Or(s.file.TellUncountedFiles(s.notice), s.takeMasthead(s.file))
	}
	if err == nil {
		err = l.learn(ctx)
	}
	if err != nil {
		if l.close(); errors.Is(err, message.ErrStranger) {
			err = conversation.Stranger{Setbacks: l.inner.Setbacks()}
		}
		return nil, 0, err
	}
	return l, waiting, nil
}

// waiting may count too few after a loss, but never none.
func (l *line) waiting(ctx context.Context, letters ...*conversation.Sending) (int, error) {
	var waiting uint64
	err := l.whilePermitted(ctx, letters, func() error { return nil }, func(ctx context.Context) (err error) {
		waiting, _, err = l.inner.WaitingAtLeast(ctx)
		return err
	})
	return int(waiting), err
}

// await runs a wait for a receipt or a reply, and ends it if the stream gets no further.
func (l *line) await(ctx context.Context, wait func(context.Context) error) error {
	return l.untilMoved(ctx, func(ctx context.Context) error { return l.patience.Limit(ctx, l.moved, wait) })
}

// untilMoved runs a wait, and ends it with errMoved once the conversation has left the line's address, or with ErrConversationGone.
func (l *line) untilMoved(ctx context.Context, wait func(context.Context) error) error {
	here, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	go func() {
		for {
			select {
			case <-here.Done():
				return
			case <-time.After(time.Second):
			}
			if inbox, err := l.address(); errors.Is(err, ErrConversationGone) {
				leave(err)
			} else if err == nil && l.isAwayFrom(inbox) {
				leave(errMoved)
			}
		}
	}()
	err := wait(here)
	if cause := context.Cause(here); errors.Is(err, context.Canceled) && (errors.Is(cause, errMoved) || errors.Is(cause, ErrConversationGone)) {
		return cause
	}
	return err
}

func (l *line) isAwayFrom(inbox message.Address) bool {
	return inbox != l.opened.Inbox && inbox != l.inner.State().Inbox
}

// moved reports whether the stream or a transfer has got further since the last call.
func (l *line) moved() bool {
	steps := l.inner.Headway().Steps
	return l.steps.Swap(steps) != steps
}

func (l *line) close() {
	// A tunnel serves other circuits too, and is soon empty if it works. But a line that has just died looks the same, which matters for a sealed letter.
	core := l.source.client.core
	mayBeStuck := l.failed.Load() && (l.forbidden.Load() || l.source.client.user.Offline() || l.unanswered.Load() && core.routes != nil && core.routes.Tunnelled())
	_ = l.Close()                                          // each delivery has had its say
	if l.failed.Load() && l.inner.Recall() && mayBeStuck { // nothing watches for a dropped key from now on
		core.dropBuffered()
	}
	core.gate.release(l)
	l.stopWatching()
	l.following.Wait()
}

// state is as it would be read back from the file.
func (l *line) state() message.State {
	state, _ := message.ParseState(l.inner.State().Text()) // it cannot fail on a stream's own
	return state
}

// store makes a change, under the file's lock, that takes in what the stream has done since the last.
func (l *line) store(change func(c *conversation.Conversation, began, reached message.State) error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	reached := l.state()
	err := l.change(l.file, reached, func(c *conversation.Conversation) error { return change(c, l.stored, reached) })
	if err == nil {
		l.stored = reached
	}
	return err
}

// follow stores only the stream's address.
func (l *line) follow(file *conversation.File) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	reached := l.state()
	err := l.change(file, reached, func(c *conversation.Conversation) error { return c.Follow(l.stored, reached) })
	if err == nil {
		l.stored.Inbox, l.stored.Former = reached.Inbox, reached.Former
	}
	return err
}

// change makes a change that may take the inbox's key from reached, and stores with it the keys that the stream has skipped.
func (l *line) change(file *conversation.File, reached message.State, do func(*conversation.Conversation) error) error {
	return file.Try(func(c *conversation.Conversation) error {
		err := do(c)
		c.Retire(l.inner.SkippedKeys(), reached.Inbox.Key)
		return err
	})
}

// lastStored returns the stream's state as it was when the file last took it in.
func (l *line) lastStored() message.State {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stored
}

// progress is storeInTurn, and then learns what it can in a short while. The next connection does the rest.
func (l *line) progress(change func(c *conversation.Conversation, began, reached message.State) error) error {
	err := l.storeInTurn(change)
	if err == nil {
		ctx, cancel := context.WithTimeout(l.file.Until(), gatherTime)
		defer cancel()
		_ = l.learn(ctx)
	}
	return err
}

// storeInTurn is store that first waits while another command settles a loss.
func (l *line) storeInTurn(change func(c *conversation.Conversation, began, reached message.State) error) error {
	done, err := l.file.AskTurn(l.file.Until(), progressJob, settleTime) // an interrupted command stores too
	if err != nil {
		return err
	}
	defer done()
	if err = l.tellSetbacks(); err != nil {
		return err
	} else if err = l.store(change); err == nil && l.file.State.Marks.Len() >= manyMarks {
		l.gatherMarks()
	}
	return err
}

// gatherMarks has the inbox replace the file's marks by one. Each command that runs beside
// others adds its own, and a state that ran out of room for them would tell of a loss that never was.
func (s source) gatherMarks() {
	ctx, cancel := context.WithTimeout(s.file.Until(), gatherTime)
	defer cancel()
	l, err := s.openCurrent()
	if err != nil {
		return
	}
	defer l.close()
	if _, _, err := l.inner.WaitingAtLeast(ctx); err == nil { // or else the next connection does it, or tells of the loss
		_ = l.store((*conversation.Conversation).Advance)
	}
}

// advance stores how far the stream has got.
func (l *line) advance() error { return l.progress((*conversation.Conversation).Advance) }
