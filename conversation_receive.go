package lanternpost

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/conversation"
	"lanternpost/internal/conversation/folder"
	"lanternpost/internal/message"
	"lanternpost/internal/message/sourceside"
	"lanternpost/internal/seal"
)

// Received is a reply of a [Conversation]. It keeps its Number and its ID whenever it comes again.
type Received struct {
	Reply
	// Seen is set if a handler has returned nil for it before. A process that is killed just then gets it again without Seen.
	Seen bool
	// Path is where all of its file is. It is empty without ReceiveOptions.Into, and if the inbox has deleted or spoilt the file first.
	Path string
	// Namesakes are other files in that folder that may be a Withdrawn reply's. If its ID is empty, only their number shows that.
	Namesakes []string

	// From is the reporter who has signed a reply of a sealed conversation, and Written is when, by their clock.
	From    string
	Written time.Time
	// Unopened is set for a sealed file that was not saved. Only its rough size is known, and anyone may have sent it.
	Unopened bool
	// Rejected says why a reply of a sealed conversation is not a reporter's new one. It then has no Body and no File.
	Rejected error
}

// ReceiveOptions are all optional.
type ReceiveOptions struct {
	// Into is a folder in which to save the replies' files, each before its reply is handled. Without it they stay at the inbox.
	Into string
	// All begins with the replies that were handled before, as far as the inbox still has them.
	All bool
	// Wait waits for one reply if none is new. Follow goes on waiting for more, until the context ends.
	Wait, Follow bool
	// OnWait is called once, when such a wait first begins.
	OnWait func()
	// Commit is called after some replies are handled and before they count as received, so that the handler need not sync each.
	Commit func() error
}

// Receive gives each new reply to handle, in order, and returns when none is left. A reply counts as received, and the service may delete it, only
// once handle has returned nil. So store it there, under its Number. The conversation itself keeps no reply. Two calls at once may both be given the same one.
//
// It goes on past a file that the inbox has spoilt, and returns [ErrDamaged] in the end. A spoilt text holds up the replies behind it.
func (c *Conversation) Receive(ctx context.Context, options ReceiveOptions, handle func(Received) error) error {
	return c.call(ctx, func(ctx context.Context, s source) error {
		err := c.endSavedSends()
		if err == nil && options.Into != "" {
			err = config.MakeDir(options.Into)
		}
		if err != nil {
			return err
		}
		r := &reader{source: s, ReceiveOptions: options, handle: handle}
		for err = errOutdated; errors.Is(err, errOutdated); {
			err = s.throughLosses(ctx, func() error { return r.read(ctx) })
		}
		return errors.Join(err, r.damaged)
	})
}

// reader is one call of Receive, over however many connections it takes.
type reader struct {
	source
	ReceiveOptions
	handle func(Received) error

	numbers  *conversation.Reading
	shownNew bool
	damaged  error // names the files that it has gone on without
}

// show is given the paths at which the reply's file may be saved.
func (r *reader) show(reply arrival, paths []string) error {
	public := Received{Reply: reply.Reply, Seen: reply.seen, Namesakes: paths, From: reply.signed.Reporter, Written: reply.signed.Time, Rejected: reply.rejected}
	public.Unopened = r.file.Reporters != nil && reply.File != nil && public.From == ""
	if public.Number = reply.as.Number; paths != nil && !reply.isForgotten() {
		public.Path, public.Namesakes = paths[0], paths[1:]
	}
	return r.handle(public)
}

func (r *reader) read(ctx context.Context) error {
	l, waiting, err := r.connect(ctx)
	if err != nil {
		return err
	}
	defer l.close()
	began := l.lastStored()
	r.numbers = r.file.BeginReading()
	if r.All {
		if err := r.showAgain(ctx, began); err != nil {
			return err
		}
		r.All = false
	}
	askAgain := began.Losses > 0 // Waiting may then count too few
	for waiting > 0 || r.Follow || r.Wait && !r.shownNew {
		if waiting == 0 && r.OnWait != nil {
			r.OnWait()
			r.OnWait = nil
		}
		receive := l.receiveSome
		if r.Follow && waiting == 0 {
			receive = l.receiveWhileCurrent
		}
		replies, err := receive(ctx, waiting)
		if err := cmp.Or(r.showNew(ctx, l, replies), err); err != nil {
			return err
		}
		askAgain = askAgain || r.Follow && replies[0].File != nil // others may have come with it, and can travel together
		if waiting = max(waiting-len(replies), 0); waiting == 0 && askAgain {
			if waiting, err = l.waiting(ctx); err != nil {
				return err
			}
			askAgain = waiting > 0
		}
	}
	brief, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if err := l.Flush(brief); errors.Is(err, ErrInboxLost) { // after any other failure, the next command tells the inbox
		return err
	} else if l.state() == l.lastStored() {
		return nil
	}
	return l.advance()
}

// showNew shows the replies that the source has not had, and stores that it has.
func (r *reader) showNew(ctx context.Context, l *line, replies []arrival) error {
	if len(replies) == 0 {
		return nil
	}
	if err := l.follow(l.file, func() {
		for i, reply := range replies {
			replies[i].as, replies[i].seen = r.numbers.Take(message.Position{Number: reply.Number, Hash: reply.id}, reply.Withdrawn)
			replies[i].saved = reply.File != nil && r.file.HasDownloaded(reply.id)
		}
	}); err != nil {
		return err
	}
	shown, err := r.showBatch(ctx, l, replies, func(reply arrival, paths []string) error {
		if reply.seen && (paths == nil || reply.Withdrawn) { // a restored inbox has sent it again
			return nil
		} else if reply.seen {
			return r.show(reply, paths)
		} else if err := l.file.BeforeReply(ctx, conversation.ReplyWait); err != nil {
			return err
		}
		began := time.Now()
		err := r.show(reply, paths)
		if err == nil && time.Since(began) >= conversation.ReplyWait { // a pager or a paused terminal shows it only now
			err = l.file.BeforeReply(ctx, 0)
		}
		r.shownNew = true
		return err
	})
	return errors.Join(err, l.record(replies[:shown], replies[len(replies)-1].state, r.Commit))
}

// showAgain shows the replies that state has had, under the numbers that they had then. The inbox has accepted state.
func (r *reader) showAgain(ctx context.Context, state sourceside.State) error {
	through := max(state.Taken.Number, state.Replay)
	if through == 0 {
		return nil
	}
	l, err := r.open(state.Rewound())
	if err != nil {
		return err
	}
	defer l.close()
	waiting, err := l.waiting(ctx)
	for left := min(waiting, int(through)); left > 0 && err == nil; {
		replies, receiveErr := l.receiveSome(ctx, left)
		for i := range replies {
			reply := &replies[i]
			at := reply.state.Taken
			// After a loss, a reply that the state has passed need not have been shown.
			mayBeShown := state.Losses == 0 || !reply.Withdrawn && !r.numbers.KnowsAllShown()
			if reply.as.Number, reply.seen = r.numbers.Find(reply.id); !reply.seen && mayBeShown && at.Number <= state.Taken.Number {
				reply.as.Number, reply.seen = r.file.GuessNumber(state, at), true
			}
		}
		left -= len(replies)
		_, err = r.showBatch(ctx, l, slices.DeleteFunc(replies, func(reply arrival) bool { return !reply.seen }), r.show)
		err = errors.Join(err, receiveErr)
	}
	if r.Into == "" {
		return err
	}
	return errors.Join(err, l.progress(func(c *conversation.Conversation, began, now sourceside.State) error {
		if c.State.Losses == began.Losses { // or else its marks may be among those that were lost
			c.State.LearnRewound(state, now)
		}
		return nil
	}))
}

// arrival is a reply, with the stream's state just after it.
type arrival struct {
	Reply
	id    message.Hash
	state sourceside.State
	as    conversation.Numbered // how the source knows it
	seen  bool                  // it has been shown before
	saved bool                  // and its file was saved, which a restore has made the inbox forget

	// In a sealed conversation:
	envelope string // the path of its downloaded file
	signed   seal.Reply
	rejected error
}

func (r arrival) prefix() string { return folder.Prefix(r.as.Number, r.id) }

// isForgotten reports whether the reply was deleted so long ago that the inbox no longer has its ID.
func (r arrival) isForgotten() bool { return r.id == message.Hash{} }

// receiveSome takes up to as many replies as the inbox has announced, or if that is none, waits for one without
// a limit. It ends with the first text, so that it holds little and keeps no text waiting.
func (l *line) receiveSome(ctx context.Context, announced int) (replies []arrival, err error) {
	receive := func(ctx context.Context) error {
		for range min(max(announced, 1), conversation.MaxFiles) {
			reply, err := l.Receive(ctx)
			if err != nil {
				return err
			}
			next := arrival{Reply: reply, state: l.state()}
			_, _ = hex.Decode(next.id[:], []byte(reply.ID)) // the library has encoded it
			if replies = append(replies, next); reply.File == nil {
				break
			}
		}
		return nil
	}
	if announced > 0 {
		err = l.await(ctx, receive)
	} else {
		err = receive(ctx)
	}
	return replies, err
}

var errOutdated = errors.New("other calls have saved something since the line was opened")

// receiveWhileCurrent is receiveSome that gives up a line with errOutdated, since it would not notice the loss of what others have sent.
func (l *line) receiveWhileCurrent(ctx context.Context, announced int) ([]arrival, error) {
	for {
		period, cancel := context.WithTimeout(ctx, l.source.client.core.keepAlive)
		replies, err := l.receiveSome(period, announced)
		ranOut := period.Err() != nil && ctx.Err() == nil && errors.Is(err, context.DeadlineExceeded)
		if cancel(); !ranOut {
			return replies, err
		} else if status, _ := l.inner.Status(); !status.Connected || l.inner.Headway().Need != sourceside.NeedsNothing {
			continue
		} else if err := l.file.Reload(); err != nil {
			return nil, err
		} else if l.file.State.Saved != l.opened.Saved || l.file.State.File != l.opened.File {
			return nil, errOutdated
		}
	}
}

// showBatch saves the replies' files if it has a folder for them, gives the replies to show in order, and returns how many that has taken.
func (r *reader) showBatch(ctx context.Context, l *line, replies []arrival, show func(arrival, []string) error) (shown int, _ error) {
	into, sealed := r.Into, l.file.Reporters != nil
	if opened := show; sealed {
		show = func(reply arrival, paths []string) error { return r.showOpened(l, reply, paths, opened) }
	}
	if into != "" && slices.ContainsFunc(replies, func(r arrival) bool { return r.File != nil || r.Withdrawn }) {
		done, err := l.takeTurn(ctx, "download")
		if err != nil {
			return 0, err
		}
		defer done()
	}
	var jobs []job
	for i, reply := range replies {
		var paths []string
		move := func(ctx context.Context) (err error) {
			fetch := func(to sourceside.Destination) error { return l.fetch(ctx, *reply.File, to) }
			switch {
			case into == "" && reply.saved:
				return folder.Confirm(reply.File.Size, fetch)
			case into == "" || reply.File == nil && !reply.Withdrawn:
				return nil
			case sealed:
				paths, err = r.saveEnvelope(&reply, fetch)
			case reply.Withdrawn:
				paths, err = folder.EarlierCopies(into, reply.as.Number, reply.id)
			default:
				paths, err = folder.Save(into, reply.prefix(), reply.File.Name, reply.File.Size, fetch)
			}
			if !reply.Withdrawn && paths == nil && err == nil && reply.rejected == nil {
				if reply.Withdrawn = true; !reply.seen { // so it is new if it comes back
					replies[i].as = reply.as.AsDeleted(reply.id)
				}
			}
			return err
		}
		jobs = append(jobs, job{reply.File != nil && reply.File.Size > smallFile, move, func(err error) error {
			if paths != nil && reply.File != nil {
				l.downloaded = append(l.downloaded, reply.id)
			}
			if errors.Is(err, ErrDamaged) {
				if paths == nil && into != "" {
					r.damaged = errors.Join(r.damaged, fmt.Errorf("reply %d was not saved: %w", reply.as.Number, err))
				}
				err = nil
			}
			if err == nil || paths != nil {
				err = errors.Join(err, show(reply, paths))
			}
			if err == nil {
				shown++
			}
			return err
		}})
	}
	err := runJobs(ctx, jobs)
	return shown, err
}

func (l *line) fetch(ctx context.Context, file File, to Destination) error {
	return l.await(ctx, func(ctx context.Context) error {
		return l.Download(ctx, file, to, l.reporter(Progress{Name: file.Name, Size: file.Size}))
	})
}

// record stores that replies were shown, once commit has returned. latest is the state after the last that
// was received, shown or not. It returns sourceside.ErrOvertaken if another command has stored a loss since the line opened.
func (l *line) record(shown []arrival, latest sourceside.State, commit func() error) error {
	if len(shown) == 0 {
		return nil
	} else if commit != nil {
		if err := commit(); err != nil {
			return err
		}
	}
	last := shown[len(shown)-1]
	err := l.progress(func(c *conversation.Conversation, began, now sourceside.State) error {
		for _, reply := range shown {
			c.NoteShown(reply.as)
		}
		if latest == last.state {
			return c.Advance(began, now)
		}
		reached := last.state
		reached.Inbox, reached.Former = now.Inbox, now.Former
		latest.Inbox, latest.Former = now.Inbox, now.Former
		return errors.Join(c.Advance(began, reached), c.Advance(latest, now)) // the second has only the downloads
	})
	if err != nil {
		return err
	} else if l.Keep(last.Number); l.file.State.Losses != l.lastStored().Losses {
		return sourceside.ErrOvertaken
	}
	return nil
}
