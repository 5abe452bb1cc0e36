package conversation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
)

// lastWordTime is the longest that a call which is ending waits to tell the inbox what it has handled. The next call tells the rest.
const lastWordTime = 5 * time.Second

// ErrCannotTell is how Has says that nothing shows whether the reply was stored.
var ErrCannotTell = errors.New("it cannot be told whether the reply was stored")

// errOutdated has a call read on from what the file now holds.
var errOutdated = errors.New("the conversation has changed since the line was opened")

// Reply is what a handler is given. lanternpost.Received describes the fields.
type Reply struct {
	ID                                  string
	Body                                []byte
	File                                *message.File
	Path                                string
	Seen, Doubtful, Withdrawn, Unopened bool
	From                                string
	Written                             time.Time
	Rejected                            error
}

// Line is a call's connection to the inbox.
type Line interface {
	Stream() *message.Stream
	// Waiting asks how many replies wait. It may count too few after a loss, but never none.
	Waiting(context.Context) (int, error)
	// Await runs a wait for something that the inbox owes, and ends it if the stream gets no further. Idle sets no such limit.
	Await(ctx context.Context, wait func(context.Context) error) error
	Idle(ctx context.Context, wait func(context.Context) error) error
	// Transfer is Await for a download or a word about one, which wakes a sleeping client.
	Transfer(ctx context.Context, wait func(context.Context) error) error
	// Store changes the file. began is the stream's state at the last such change, which Stored returns, and now is its present one.
	Store(change func(c *Conversation, began, now message.State) error) error
	Stored() message.State
	Close()
}

// Call is what one call of a conversation has to reach its inbox and its user.
type Call interface {
	// Connect opens a line from the file's state, and returns how many replies wait. Open starts from any state, and does not wait.
	Connect(context.Context) (_ Line, waiting int, _ error)
	Open(message.State) (Line, error)
	// ThroughLosses runs step again after each loss, once the user has been told.
	ThroughLosses(ctx context.Context, step func() error) error
	TakeTurn(ctx context.Context, job string) (done func(), _ error)
	// Moved tells other calls that wait for a turn that this one is getting on. Progress returns what does so for a download.
	Moved()
	Progress(name string, size int64) func(done int64)
	Notice(sentences string)
}

// Receiving is one call that hands over replies. lanternpost.ReceiveOptions describes most of the fields.
type Receiving struct {
	Call
	File *File
	// KeepAlive is the time between a follower's looks at what other calls have sent.
	KeepAlive time.Duration

	Into              string
	All, Wait, Follow bool
	Handle            func(Reply) error
	Has               func(id string) (bool, error)
	HasFile           func(Reply) bool
	Commit            func() error
	OnWait            func()
}

// reader is a Receiving that is under way, over however many lines it takes.
type reader struct {
	Receiving
	book        *book
	later       *downloads
	mayWait     bool                   // texts may yet wait for slight files
	chosen      []string               // for Download, the only replies that it wants
	unshown     []string               // those of them that the inbox has, and no handler has had
	given       map[message.Print]bool // for All, the replies whose content the handler has had
	spoilt      map[message.Print]bool // by the inbox's print, the files that it could not read
	lookedAgain bool
	swept       bool // since the line was opened
	gaveNew     bool
	damaged     error // names what it has gone on without
}

// pass says which replies a line brings.
type pass struct {
	again   bool   // those that the state has passed, and not the new ones
	untaken bool   // of those, only the ones that the inbox holds untaken
	ahead   bool   // and then the later ones, since after a restore some of those may have been handled before
	all     bool   // the handler wants even those that it has had
	losses  uint32 // how many the line's state has passed
}

// Run hands over the replies, and returns when none is left or wanted.
func (receiving Receiving) Run(ctx context.Context) error {
	r := &reader{Receiving: receiving}
	return r.run(ctx, r.read)
}

// run has work start from a new line after each loss.
func (r *reader) run(ctx context.Context, work func(_ context.Context, _ Line, waiting int) error) (err error) {
	if r.Into != "" {
		if err := config.MakeDir(r.Into); err != nil {
			return err
		}
	}
	r.given, r.spoilt, r.mayWait = map[message.Print]bool{}, map[message.Print]bool{}, true
	for err = errOutdated; errors.Is(err, errOutdated); {
		err = r.ThroughLosses(ctx, func() error {
			l, waiting, err := r.Connect(ctx)
			if err != nil {
				return err
			}
			defer l.Close()
			r.book, r.later, r.swept = newBook(), newDownloads(ctx, l), false
			if err = r.book.refresh(&r.File.Conversation); err == nil {
				err = confirmAndStore(ctx, l, r.File.unconfirmed)
			}
			if err == nil {
				err = work(ctx, l, waiting)
			}
			r.lookedAgain = r.lookedAgain && r.later.queue == nil
			r.later.close(ctx, !readsAgainAfter(err))
			return err
		})
	}
	return errors.Join(err, r.damaged)
}

// readsAgainAfter reports whether Run goes on after err, which must therefore hide no other.
func readsAgainAfter(err error) bool {
	return errors.Is(err, message.ErrLost) || errors.Is(err, message.ErrOvertaken) || errors.Is(err, errOutdated)
}

func (r *reader) read(ctx context.Context, l Line, waiting int) error {
	if err := r.catchUp(ctx, l.Stored()); err != nil {
		return err
	} else if err := r.lookBack(ctx, l.Stored()); err != nil {
		return err
	} else if err := r.readNew(ctx, l, waiting); err != nil {
		return err
	}
	brief, cancel := context.WithTimeout(ctx, lastWordTime)
	defer cancel()
	if err := l.Stream().Flush(brief); errors.Is(err, message.ErrLost) { // after any other failure, the next call tells the inbox
		return err
	} else if err != nil && r.gaveNew {
		r.Notice("The inbox has not answered, so the newsroom may not know that you have its replies. It learns that when you next look for replies.")
	}
	if err := r.finishDownloads(ctx); err != nil {
		return err
	} else if r.sweep(); stateOf(l) == l.Stored() {
		return nil
	}
	return l.Store((*Conversation).Advance)
}

// stateOf is as it would be read back from the file.
func stateOf(l Line) message.State {
	state, _ := message.ParseState(l.Stream().State().Text()) // it cannot fail on a stream's own
	return state
}

func (r *reader) readNew(ctx context.Context, l Line, waiting int) error {
	p := pass{all: r.All, losses: l.Stored().Losses}
	opened, askAgain := l.Stored(), p.losses > 0 // Waiting may then count too few
	for waiting > 0 || r.later.queue != nil || r.Follow || r.Wait && !r.gaveNew {
		var replies []*arrival
		var err error
		switch {
		case waiting > 0:
			replies, err = receiveSome(ctx, l, l.Await, func(count int, _ uint64) bool { return count == waiting })
		case r.later.isBusy():
			replies, err = r.awaitReplyOrNews(ctx, l)
		default:
			r.mayWait = true
			r.sweep()
			replies, err = r.awaitReply(ctx, l, opened)
		}
		if err := r.handOver(ctx, l, replies, p, r.keepNew(l, replies)); err != nil {
			return err
		}
		if err == nil && waiting == 0 {
			err = r.takeNews(ctx)
		}
		if errors.Is(err, message.ErrDamaged) { // the files before that text need not wait for it
			return cmp.Or(r.finishDownloads(ctx), err)
		} else if err != nil {
			return err
		}
		askAgain = askAgain || r.Follow && replies != nil && replies[0].File != nil && r.later.queue == nil // others may have come with it, and can travel together
		if waiting = max(waiting-len(replies), 0); waiting == 0 && askAgain {
			if waiting, err = l.Waiting(ctx); err != nil {
				return err
			}
			askAgain = waiting > 0
		}
	}
	return nil
}

// awaitReplyOrNews returns no reply if the downloads have news first.
func (r *reader) awaitReplyOrNews(ctx context.Context, l Line) ([]*arrival, error) {
	untilNews, stop := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { _ = r.later.awaitNews(untilNews); stop() })
	replies, err := receiveSome(untilNews, l, l.Idle, func(int, uint64) bool { return true })
	stop()
	if watching.Wait(); ctx.Err() == nil && errors.Is(err, context.Canceled) && r.later.hasNews() {
		return nil, nil
	}
	return replies, err
}

// awaitReply waits without a limit. A follower gives up its line once other calls have sent something, whose loss it would not notice.
func (r *reader) awaitReply(ctx context.Context, l Line, opened message.State) ([]*arrival, error) {
	if r.OnWait != nil {
		r.OnWait()
		r.OnWait = nil
	}
	one := func(int, uint64) bool { return true }
	if !r.Follow {
		return receiveSome(ctx, l, l.Idle, one)
	}
	for {
		period, cancel := context.WithTimeout(ctx, r.KeepAlive)
		replies, err := receiveSome(period, l, l.Idle, one)
		ranOut := period.Err() != nil && ctx.Err() == nil && errors.Is(err, context.DeadlineExceeded)
		if cancel(); !ranOut {
			return replies, err
		} else if status, _ := l.Stream().Status(); !status.Connected || l.Stream().Headway().Need != message.NeedsNothing {
			continue
		} else if err := r.File.Reload(); err != nil {
			return nil, err
		} else if r.File.State.Saved != opened.Saved || r.File.State.File != opened.File {
			return nil, errOutdated
		}
	}
}

// receiveSome takes replies until it has enough, by their count or the inbox's number for the last.
// Anything but a file ends the batch, so that it holds little.
func receiveSome(ctx context.Context, l Line, await func(context.Context, func(context.Context) error) error, enough func(count int, last uint64) bool) (replies []*arrival, err error) {
	err = await(ctx, func(ctx context.Context) error {
		for {
			reply, err := l.Stream().Receive(ctx)
			if err != nil {
				return err
			}
			next := newArrival(reply, l.Stream().LastGiven(), stateOf(l))
			replies = append(replies, next)
			if reply.File == nil || len(replies) == MaxFiles || enough(len(replies), next.held.Reply.Number) {
				return nil
			}
		}
	})
	return replies, err
}

// keepNew stores the state after the new replies that were handled, and only then tells the inbox, which may delete them.
func (r *reader) keepNew(l Line, received []*arrival) keeper {
	record := func(ctx context.Context, handled []*arrival, note func(*Conversation)) error {
		last, latest := handled[len(handled)-1], received[len(received)-1].state
		if err := decline(ctx, l, last); err != nil { // a text ends its batch
			return err
		}
		err := storeNoting(l, note, func(c *Conversation, began, now message.State) error {
			if latest == last.state {
				return c.Advance(began, now)
			}
			reached := last.state
			reached.Inbox, reached.Former = now.Inbox, now.Former
			latest.Inbox, latest.Former = now.Inbox, now.Former
			return errors.Join(c.Advance(began, reached), c.Advance(latest, now)) // the second has only marks, and the files that were gone
		})
		if err == nil || errors.Is(err, errPassedLoss) {
			l.Stream().Keep(last.Number)
		}
		return err
	}
	return keeper{record, r.later.confirm}
}

var errPassedLoss = fmt.Errorf("%w", message.ErrOvertaken)

// storeNoting stores what note does, and with it the line's progress, unless that has met a loss which is yet to be told.
// With errPassedLoss it has done so too, but the line and the file have not passed the same losses.
func storeNoting(l Line, note func(*Conversation), advance func(c *Conversation, began, now message.State) error) error {
	overtaken := false
	err := l.Store(func(c *Conversation, began, now message.State) error {
		note(c)
		if overtaken = c.State.Losses != now.Losses; now.Losses != began.Losses {
			return nil
		}
		return advance(c, began, now)
	})
	if err == nil && overtaken {
		return errPassedLoss
	}
	return err
}
