package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lanternpost/inbox"
	"lanternpost/internal/reporter"
)

// deletionsAtOnce lets deletions share their syncs, and is half of the fewest connections that the API takes.
const deletionsAtOnce = 8

type inboxDeleteCommand struct {
	Stream   string   `arg:"" optional:"" help:"The start of the stream's ID."`
	Message  []string `placeholder:"REF" help:"Delete only this message or attachment. May be repeated."`
	Consumer string   `placeholder:"NAME" help:"Only forget what this consumer has read."`
	Yes      bool     `short:"y" help:"Do not ask."`
	Through  *string  `hidden:""`
}

func (c *inboxDeleteCommand) Run(ctx context.Context, parent *inboxCommand) error {
	return c.runOn(ctx, parent)
}

func (c *inboxDeleteCommand) runOn(ctx context.Context, parent caller) error {
	switch stream, messages, consumer := c.Stream != "", len(c.Message) > 0, c.Consumer != ""; {
	case c.Through != nil:
		return errors.New("--through has gone with cursors. Delete each message with --message REF, or the whole stream without it")
	case stream && !messages && !consumer:
		return c.deleteStream(ctx, parent)
	case stream || messages == consumer:
		return errors.New("name one of a stream, --message and --consumer")
	}
	remote, err := parent.connect()
	if err != nil {
		return err
	} else if c.Consumer != "" {
		return c.dropConsumer(ctx, remote)
	}
	return c.deleteMessages(ctx, remote)
}

func (c *inboxDeleteCommand) dropConsumer(ctx context.Context, remote *inbox.Remote) error {
	if status, err := remote.Status(ctx); err != nil {
		return err
	} else if !slices.Contains(status.Consumers, c.Consumer) {
		return fmt.Errorf("there is no consumer %q: `lanternpost inbox status` lists them", c.Consumer)
	} else if err := remote.DropConsumer(ctx, c.Consumer); err != nil {
		return err
	}
	return printLine("Dropped the consumer %s.", c.Consumer)
}

func (c *inboxDeleteCommand) deleteMessages(ctx context.Context, remote *inbox.Remote) (err error) {
	refs := make([]inbox.Ref, len(c.Message))
	for i, text := range c.Message {
		if refs[i], err = parseRef(text); err != nil {
			return err
		}
	}
	var failures error // one that has gone must not keep a repeat of an interrupted command from the rest
	for _, ref := range refs {
		if err := remote.Delete(ctx, ref); err != nil {
			if failures = errors.Join(failures, fmt.Errorf("message %s: %w", ref, err)); !errors.Is(err, inbox.ErrNotFound) {
				break
			}
		} else if err := printLine("Deleted message %s.", ref); err != nil {
			return err
		}
	}
	return failures
}

// deleteStream deletes what it has counted, and so spares a message that arrives while it asks.
func (c *inboxDeleteCommand) deleteStream(ctx context.Context, parent caller) error {
	remote, id, err := findStream(ctx, parent, c.Stream)
	if err != nil {
		return err
	}
	var refs []inbox.Ref
	files := 0
	for m, err := range reporter.Messages(ctx, remote, id) {
		if err != nil {
			return err
		} else if refs = append(refs, m.Ref); m.Attachment != nil {
			files++
		}
	}
	extent := fmt.Sprintf("%s and %s of stream %s", count(len(refs)-files, "message"), count(files, "file"), shortID(id))
	switch {
	case c.Yes:
	case isTerminal(os.Stdin):
		if err := confirm(ctx, "Delete "+extent+", with its unfinished uploads and your replies, for good?"); err != nil {
			return err
		}
	case len(strings.TrimSpace(c.Stream)) < shortDigits:
		return fmt.Errorf("this would delete %s: add --yes, or give the whole ID", extent)
	}
	if err := deleteAll(ctx, remote, refs); err != nil {
		return err
	} else if err := remote.DeleteAllButMessages(ctx, id); err != nil {
		return err
	}
	return printLine("Deleted %s.", extent)
}

// deleteAll passes over the messages that have gone already.
func deleteAll(ctx context.Context, remote *inbox.Remote, refs []inbox.Ref) error {
	calls, ctx := errgroup.WithContext(ctx)
	for part := range slices.Chunk(refs, len(refs)/deletionsAtOnce+1) {
		calls.Go(func() error {
			for _, ref := range part {
				if err := remote.Delete(ctx, ref); err != nil && !errors.Is(err, inbox.ErrNotFound) {
					return err
				}
			}
			return nil
		})
	}
	return calls.Wait()
}
