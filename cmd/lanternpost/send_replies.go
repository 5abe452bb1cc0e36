package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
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
	s := newSource(client, file, c.Timeout)
	defer s.reportTrouble(ctx)()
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
	l, waiting, err := s.connect(ctx)
	if err != nil {
		return err
	}
	defer l.close()
	if state := l.state(); all && state.Taken.Number > 0 {
		if err := s.showAgain(ctx, state, into); errors.Is(err, lanternpost.ErrInboxLost) {
			return s.askWhatIsLost(ctx, err)
		} else if err != nil {
			return err
		}
	}
	if waiting == 0 && !wait {
		fmt.Fprintln(os.Stderr, "No new replies.")
		return nil
	} else if waiting == 0 {
		fmt.Fprintln(os.Stderr, "Waiting for a reply. It is safe to stop, and come back with `lanternpost replies`.")
	}
	for left := max(waiting, 1); left > 0; {
		replies, err := l.receiveSome(ctx, left, waiting > 0)
		if showErr := l.showNew(ctx, replies, into); showErr != nil {
			return showErr // the stream's state is past these replies, so the next command tells of any loss
		} else if err != nil {
			return l.acceptLoss(ctx, err)
		}
		left -= len(replies)
	}
	brief, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if err := l.Flush(brief); errors.Is(err, lanternpost.ErrInboxLost) { // after any other failure, the next command tells the inbox
		return l.acceptLoss(ctx, err)
	}
	return nil
}

// showNew prints replies that the source has not had, and stores that it has.
func (l *line) showNew(ctx context.Context, replies []received, into string) error {
	if len(replies) == 0 {
		return nil
	} else if err := l.follow(l.file); err != nil {
		return err
	}
	var printed []message.Position
	shown, err := l.showBatch(ctx, replies, into, func(reply received, paths []string) error {
		if err := l.file.BeforeShowing(ctx, reply.state, conversation.ReplyWait); err != nil {
			return err
		}
		reply.repeated = l.file.WasShown(reply.state)
		began := time.Now()
		err := printForSource(reply, paths)
		if err == nil && time.Since(began) >= conversation.ReplyWait { // a pager or a paused terminal shows it only now
			err = l.file.BeforeShowing(ctx, reply.state, 0)
		}
		if err == nil {
			printed = append(printed, reply.state.Taken)
		}
		return err
	})
	return errors.Join(err, l.record(shown, printed))
}

// showAgain prints the replies that state has had, under the numbers that they had then. The inbox has accepted state.
func (s source) showAgain(ctx context.Context, state message.State, into string) error {
	l, err := s.open(state.Rewound())
	if err != nil {
		return err
	}
	defer l.close()
	waiting, err := l.waiting(ctx)
	for left := min(waiting, int(state.Taken.Number)); left > 0 && err == nil; {
		replies, receiveErr := l.receiveSome(ctx, left, true)
		for i := range replies {
			replies[i].Number = state.NumberOf(replies[i].state.Taken)
		}
		_, err = l.showBatch(ctx, replies, into, printForSource)
		err, left = errors.Join(err, receiveErr), left-len(replies)
	}
	if into == "" {
		return err
	}
	return errors.Join(err, l.progress(func(c *conversation.Conversation, _, now message.State) error {
		c.State.LearnFetched(now.History)
		return nil
	}))
}

// received is a reply, with the stream's state just after it.
type received struct {
	lanternpost.Reply
	state    message.State
	repeated bool // it has been shown before, under another number
}

// receiveSome takes up to most replies, and ends with the first text, so that it holds little and keeps no text waiting.
// It waits without a limit, unless the inbox has announced them.
func (l *line) receiveSome(ctx context.Context, most int, announced bool) (replies []received, err error) {
	receive := func(ctx context.Context) error {
		for range min(most, conversation.MaxFiles) {
			reply, err := l.Receive(ctx)
			if err != nil {
				return err
			}
			if replies = append(replies, received{Reply: reply, state: l.state()}); reply.File == nil {
				break
			}
		}
		return nil
	}
	if announced {
		err = l.await(ctx, receive)
	} else {
		err = receive(ctx)
	}
	return replies, err
}

// showBatch saves the replies' files if into names a folder, has show print the replies in order, and returns the last that it printed.
func (l *line) showBatch(ctx context.Context, replies []received, into string, show func(received, []string) error) (shown *received, _ error) {
	if into != "" && slices.ContainsFunc(replies, func(r received) bool { return r.File != nil || r.Withdrawn }) {
		done, err := l.takeTurn(ctx, "download")
		if err != nil {
			return nil, err
		}
		defer done()
	}
	var jobs []job
	for _, reply := range replies {
		var paths []string
		move := func(ctx context.Context) (err error) {
			if into != "" && reply.Withdrawn {
				paths, err = earlierCopies(reply.state.Taken, into)
			} else if into != "" && reply.File != nil {
				paths, err = l.download(ctx, *reply.File, savedPrefix(reply.state.Taken), into)
				reply.Withdrawn = paths == nil && err == nil
			}
			return err
		}
		jobs = append(jobs, job{reply.File != nil && reply.File.Size > smallFile, move, func(err error) error {
			if err == nil || paths != nil {
				err = errors.Join(err, show(reply, paths))
			}
			if err == nil {
				shown = &reply
			}
			return err
		}})
	}
	err := runJobs(ctx, jobs)
	return shown, err
}

// printForSource prints a reply. paths has where its file is saved, if it is.
func printForSource(reply received, paths []string) error {
	text := fmt.Sprintf("Reply %d:\n%s", reply.Number, quote(reply.Body))
	if reply.repeated {
		text = fmt.Sprintf("Reply %d is one that you have seen, which the restored inbox has sent again.\n", reply.Number)
	} else if reply.Withdrawn {
		text = fmt.Sprintf("Reply %d has been deleted at the inbox.\n", reply.Number)
	} else if reply.File != nil {
		text += fileLine(reply.File.Name, reply.File.Size) + "\n"
	}
	for _, path := range paths {
		text += "  Saved as " + inert.Line(path) + "\n"
	}
	if paths != nil && isForgotten(reply.state.Taken) {
		text += "  Only the number shows that, so it may be another conversation's file.\n"
	} else if paths == nil && reply.File != nil && !reply.Withdrawn && !reply.repeated {
		text += "  To save it, run `lanternpost replies --all --into FOLDER`.\n"
	}
	_, err := fmt.Println(text)
	return err
}

// record stores that the replies up to one, if any, were shown, once they are on disk if the output is a file.
func (l *line) record(shown *received, printed []message.Position) error {
	if shown == nil {
		return nil
	} else if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() {
		if err := os.Stdout.Sync(); err != nil {
			return err
		}
	}
	err := l.progress(func(c *conversation.Conversation, began, now message.State) error {
		for _, reply := range printed {
			c.NoteShown(reply)
		}
		reached := shown.state
		reached.Inbox, reached.Former = now.Inbox, now.Former
		reached.LearnFetched(now.History)
		return c.Advance(began, reached)
	})
	if err == nil {
		l.Keep(shown.Number)
	}
	return err
}
