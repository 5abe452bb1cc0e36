package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

type repliesCommand struct {
	sourceFlags
	Wait bool   `help:"If there is no new reply, wait for one."`
	All  bool   `help:"Show again the replies that you have seen."`
	Into string `type:"path" placeholder:"FOLDER" help:"Save the files among the replies in this folder, which is made if need be."`
}

func (c *repliesCommand) Run(ctx context.Context, logger *slog.Logger) error {
	file, err := c.openConversation(ctx)
	if err != nil {
		return err
	}
	if err := makeFolder(c.Into); err != nil {
		return err
	}
	client, stop, err := c.open(logger)
	if err != nil {
		return err
	}
	defer func() { _ = stop() }() // nothing was sent
	s := c.newSource(client, file)
	return s.advise(ctx, s.showReplies(ctx, c.All, c.Wait, c.Into), "Run the same command again to carry on")
}

// makeFolder makes sure of the folder that --into names, if it names one.
func makeFolder(path string) error {
	if path == "" {
		return nil
	} else if info, err := os.Stat(path); err == nil && !info.IsDir() {
		return fmt.Errorf("--into: %s is a file, not a folder", path)
	}
	return config.MakeDir(path)
}

// showReplies prints the new replies, or all, and if wait is set and none is
// new, the next to arrive. It saves their files in the folder into, unless that is "".
func (s source) showReplies(ctx context.Context, all, wait bool, into string) error {
	r := &reader{source: s, all: all, wait: wait, into: into}
	err := s.throughLosses(ctx, func() error { return r.read(ctx) })
	if err = errors.Join(err, r.damaged); err == nil && !r.shownNew {
		fmt.Fprintln(os.Stderr, "No new replies.")
	}
	return err
}

// reader is one command's reading of replies, over however many connections it takes.
type reader struct {
	source
	all, wait bool
	into      string

	numbers             *conversation.Reading
	shownNew, saidWaits bool
	damaged             error // names the files that it has gone on without
}

func (r *reader) read(ctx context.Context) error {
	l, waiting, err := r.connect(ctx)
	if err != nil {
		return err
	}
	defer l.close()
	began := l.lastStored()
	r.numbers = r.file.BeginReading()
	if r.all {
		if err := r.showAgain(ctx, began); err != nil {
			return err
		}
		r.all = false
	}
	askAgain := began.Losses > 0 // Waiting may then count too few
	for waiting > 0 || r.wait && !r.shownNew {
		if waiting == 0 && !r.saidWaits {
			r.saidWaits = true
			fmt.Fprintln(os.Stderr, "Waiting for a reply. It is safe to stop, and come back with `lanternpost replies`.")
		}
		replies, err := l.receiveSome(ctx, waiting)
		if err := cmp.Or(r.showNew(ctx, l, replies), err); err != nil {
			return err
		}
		if waiting = max(waiting-len(replies), 0); waiting == 0 && askAgain {
			if waiting, err = l.waiting(ctx); err != nil {
				return err
			}
			askAgain = waiting > 0
		}
	}
	brief, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if err := l.Flush(brief); errors.Is(err, lanternpost.ErrInboxLost) { // after any other failure, the next command tells the inbox
		return err
	} else if l.state() == l.lastStored() {
		return nil
	}
	return l.advance()
}

// showNew prints the replies that the source has not had, and stores that it has.
func (r *reader) showNew(ctx context.Context, l *line, replies []received) error {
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
	shown, err := r.showBatch(ctx, l, replies, func(reply received, paths []string) error {
		if reply.seen && (paths == nil || reply.Withdrawn) { // a restored inbox has sent it again
			return nil
		} else if reply.seen {
			return r.output.reply(reply, paths)
		} else if err := l.file.BeforeReply(ctx, conversation.ReplyWait); err != nil {
			return err
		}
		began := time.Now()
		err := r.output.reply(reply, paths)
		if err == nil && time.Since(began) >= conversation.ReplyWait { // a pager or a paused terminal shows it only now
			err = l.file.BeforeReply(ctx, 0)
		}
		r.shownNew = true
		return err
	})
	return errors.Join(err, l.record(replies[:shown], replies[len(replies)-1].state))
}

// showAgain prints the replies that state has had, under the numbers that they had then. The inbox has accepted state.
func (r *reader) showAgain(ctx context.Context, state message.State) error {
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
		_, err = r.showBatch(ctx, l, slices.DeleteFunc(replies, func(reply received) bool { return !reply.seen }), r.output.reply)
		err = errors.Join(err, receiveErr)
	}
	if r.into == "" {
		return err
	}
	return errors.Join(err, l.progress(func(c *conversation.Conversation, began, now message.State) error {
		if c.State.Losses == began.Losses { // or else its marks may be among those that were lost
			c.State.LearnRewound(state, now)
		}
		return nil
	}))
}

// received is a reply, with the stream's state just after it.
type received struct {
	lanternpost.Reply
	id    message.Hash
	state message.State
	as    conversation.Numbered // how the source knows it
	seen  bool                  // it has been shown before
	saved bool                  // and its file was saved, which a restore has made the inbox forget
}

// isForgotten reports whether the reply was deleted so long ago that the inbox no longer has its ID.
func (r received) isForgotten() bool { return r.id == message.Hash{} }

// receiveSome takes up to as many replies as the inbox has announced, or if that is none, waits for one without
// a limit. It ends with the first text, so that it holds little and keeps no text waiting.
func (l *line) receiveSome(ctx context.Context, announced int) (replies []received, err error) {
	receive := func(ctx context.Context) error {
		for range min(max(announced, 1), conversation.MaxFiles) {
			reply, err := l.Receive(ctx)
			if err != nil {
				return err
			}
			next := received{Reply: reply, state: l.state()}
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

// showBatch saves the replies' files if it has a folder for them, has show print the replies in order, and returns how many it printed.
func (r *reader) showBatch(ctx context.Context, l *line, replies []received, show func(received, []string) error) (shown int, _ error) {
	into := r.into
	if into != "" && slices.ContainsFunc(replies, func(r received) bool { return r.File != nil || r.Withdrawn }) {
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
			if into != "" && reply.Withdrawn {
				paths, err = earlierCopies(reply, into)
			} else if into != "" && reply.File != nil {
				paths, err = l.download(ctx, *reply.File, savedPrefix(reply.as.Number, reply.id), into)
				if reply.Withdrawn = paths == nil && err == nil; reply.Withdrawn && !reply.seen { // so it is new if it comes back
					replies[i].as = reply.as.AsDeleted(reply.id)
				}
			} else if reply.saved {
				err = l.confirmSaved(ctx, *reply.File)
			}
			return err
		}
		jobs = append(jobs, job{reply.File != nil && reply.File.Size > smallFile, move, func(err error) error {
			if paths != nil && reply.File != nil {
				l.downloaded = append(l.downloaded, reply.id)
			}
			if errors.Is(err, lanternpost.ErrDamaged) {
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

// record stores that replies were shown, once they are on disk if the output is a file. latest is the state after the last that
// was received, shown or not. It returns message.ErrOvertaken if another command has stored a loss since the line opened.
func (l *line) record(shown []received, latest message.State) error {
	if len(shown) == 0 {
		return nil
	} else if err := syncOutput(); err != nil {
		return err
	}
	last := shown[len(shown)-1]
	err := l.progress(func(c *conversation.Conversation, began, now message.State) error {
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
		return message.ErrOvertaken
	}
	return nil
}
