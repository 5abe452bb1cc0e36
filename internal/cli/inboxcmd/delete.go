package inboxcmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lanternpost/inbox"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/reporter"
)

var errWithdrawNeedsStream = errors.New("--withdraw goes only with a stream")

// deletionsAtOnce lets deletions share their syncs, and is half of the fewest connections that the API takes.
const deletionsAtOnce = 8

type withdrawFlag struct {
	Withdraw bool `help:"Also withdraw the replies that the stream's source has not confirmed, as a codename never does."`
}

type inboxDeleteCommand struct {
	Stream   string   `arg:"" optional:"" help:"The start of the stream's ID."`
	Message  []string `placeholder:"REF" help:"Delete only this message or attachment. May be repeated."`
	Consumer string   `placeholder:"NAME" help:"Only forget what this consumer has read."`
	Yes      bool     `short:"y" help:"Do not ask."`
	withdrawFlag
	Through *string `hidden:""`
}

func (c *inboxDeleteCommand) Run(ctx context.Context, parent *inboxCommand) error {
	switch stream, messages, consumer := c.Stream != "", len(c.Message) > 0, c.Consumer != ""; {
	case c.Through != nil:
		return errors.New("--through has gone with cursors. Delete each message with --message REF, or the whole stream without it")
	case stream && !messages && !consumer:
		return c.deleteStream(despiteHold(ctx), parent)
	case stream || messages == consumer:
		return errors.New("name one of a stream, --message and --consumer")
	case c.Withdraw:
		return errWithdrawNeedsStream
	}
	remote, err := parent.connect()
	if err != nil {
		return err
	} else if c.Consumer != "" {
		return c.dropConsumer(ctx, remote)
	}
	refs, err := parseRefs(c.Message)
	if err != nil {
		return err
	}
	return deleteMessages(despiteHold(ctx), reporter.Targets(remote, refs))
}

func (c *inboxDeleteCommand) dropConsumer(ctx context.Context, remote *inbox.Remote) error {
	if status, err := remote.Status(ctx); err != nil {
		return err
	} else if !slices.Contains(status.Consumers, c.Consumer) {
		return fmt.Errorf("there is no consumer %q: `lanternpost inbox status` lists them", c.Consumer)
	} else if err := remote.DropConsumer(ctx, c.Consumer); err != nil {
		return err
	}
	return console.PrintLine("Dropped the consumer %s.", c.Consumer)
}

func parseRefs(texts []string) (_ []inbox.Ref, err error) {
	refs := make([]inbox.Ref, len(texts))
	for i, text := range texts {
		if refs[i], err = parseRef(text); err != nil {
			return nil, err
		}
	}
	return refs, nil
}

func deleteMessages(ctx context.Context, messages []reporter.Target) error {
	var failures error // one that has gone must not keep a repeat of an interrupted command from the rest
	for _, m := range messages {
		if err := m.Remote.Delete(ctx, m.Ref); err != nil {
			if failures = errors.Join(failures, fmt.Errorf("message %s: %w", m.Ref, err)); !errors.Is(err, inbox.ErrNotFound) {
				break
			}
		} else if err := console.PrintLine("Deleted message %s.", m.Ref); err != nil {
			return err
		}
	}
	return failures
}

func (c *inboxDeleteCommand) deleteStream(ctx context.Context, parent caller) error {
	remote, id, err := findStream(ctx, parent, c.Stream)
	if err != nil {
		return err
	}
	var messages []reporter.Target
	for m, err := range reporter.Messages(ctx, remote, id) {
		if err != nil {
			return err
		}
		messages = append(messages, reporter.Target{Ref: m.Ref, IsFile: m.Attachment != nil, Remote: remote})
	}
	listWaiting := func() ([]inbox.Reply, error) {
		replies, err := reporter.Replies(ctx, remote, id)
		return slices.DeleteFunc(replies, func(r inbox.Reply) bool { return r.Taken }), err
	}
	waiting, unlisted := listWaiting()
	if unlisted != nil && c.Withdraw {
		return unlisted
	}
	extent, err := c.confirm(ctx, id, messages, len(waiting))
	if err != nil {
		return err
	} else if err := remote.DeleteAllButMessages(ctx, id); err != nil {
		return err
	}
	for ; c.Withdraw && len(waiting) > 0; waiting = waiting[1:] {
		if err := remote.Withdraw(ctx, id, waiting[0].Ref); err != nil && !errors.Is(err, inbox.ErrNotFound) {
			return err
		}
	}
	if err := deleteAll(ctx, messages); err != nil { // which spares one that has come since
		return err
	}
	if now, err := listWaiting(); err == nil { // one may have come since the question
		waiting = now
	}
	return printDeleted(extent, len(waiting), repeatToWithdraw)
}

func showWaiting(replies int) string {
	if replies == 1 {
		return "1 reply that the source has not confirmed"
	}
	return fmt.Sprintf("%d replies that the source has not confirmed", replies)
}

const (
	codenamesReplies = "A codename confirms none, so whoever learns its words can go on reading them."
	repeatToWithdraw = "To take them too, add --withdraw."
)

func printDeleted(extent string, waiting int, advice string) error {
	err := console.PrintLine("Deleted %s.", extent)
	if waiting > 0 {
		fmt.Fprintf(os.Stderr, "Left %s. %s %s\n", showWaiting(waiting), codenamesReplies, advice)
	}
	return err
}

// confirm asks if need be, and returns the words for what is to go. The user may choose to withdraw the replies that wait, which sets Withdraw.
func (c *inboxDeleteCommand) confirm(ctx context.Context, id inbox.StreamID, messages []reporter.Target, waiting int) (extent string, err error) {
	files := 0
	for _, m := range messages {
		if m.IsFile {
			files++
		}
	}
	extent = fmt.Sprintf("%s and %s of stream %s", console.Count(len(messages)-files, "message"), console.Count(files, "file"), shortID(id))
	switch {
	case c.Yes:
	case console.IsTerminal(os.Stdin):
		replies := "the received replies"
		if c.Withdraw {
			replies = "all replies"
		}
		if err = console.Confirm(ctx, "Delete "+extent+", with its unfinished uploads and "+replies+", for good?"); err == nil && waiting > 0 && !c.Withdraw {
			c.Withdraw, err = console.Agrees(ctx, fmt.Sprintf("It has %s. %s Withdraw them too?", showWaiting(waiting), codenamesReplies))
		}
		return extent, err
	case len(strings.TrimSpace(c.Stream)) < shortDigits:
		return extent, fmt.Errorf("this would delete %s: add --yes, or give the whole ID", extent)
	}
	return extent, nil
}

// deleteAll passes over the messages that have gone already.
func deleteAll(ctx context.Context, messages []reporter.Target) error {
	calls, ctx := errgroup.WithContext(ctx)
	for part := range slices.Chunk(messages, len(messages)/deletionsAtOnce+1) {
		calls.Go(func() error {
			for _, m := range part {
				if err := m.Remote.Delete(ctx, m.Ref); err != nil && !errors.Is(err, inbox.ErrNotFound) {
					return err
				}
			}
			return nil
		})
	}
	return calls.Wait()
}
