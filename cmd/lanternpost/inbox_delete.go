package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"lanternpost/inbox"
)

type inboxDeleteCommand struct {
	Stream  string        `arg:"" optional:"" help:"The start of the stream's ID."`
	Through *inbox.Cursor `placeholder:"CURSOR" xor:"extent" help:"Keep the stream's messages that came after this one."`
	Message inbox.Cursor  `placeholder:"CURSOR" xor:"extent" help:"Delete only this message or attachment."`
	Yes     bool          `short:"y" help:"Do not ask."`
}

func (c *inboxDeleteCommand) Run(ctx context.Context, parent *inboxCommand) error {
	if (c.Stream == "") == (c.Message == 0) {
		return errors.New("name either a stream or a --message")
	}
	if c.Stream != "" {
		return c.deleteStream(ctx, parent)
	}
	remote, err := parent.connect()
	if err != nil {
		return err
	}
	if err := remote.Delete(ctx, c.Message); err != nil {
		return err
	}
	return printLine("Deleted message %d.", c.Message)
}

// deleteStream deletes what it has counted, and so spares a message that arrives while it asks.
func (c *inboxDeleteCommand) deleteStream(ctx context.Context, parent *inboxCommand) error {
	remote, id, err := parent.find(ctx, c.Stream)
	if err != nil {
		return err
	}
	if c.Through != nil { // a mistyped cursor must not stand for the whole stream
		if _, err := remote.ReadStream(ctx, id, *c.Through, 1); err != nil {
			return err
		}
	}
	var texts, files int
	var last inbox.Cursor
	for m, err := range messagesOf(ctx, remote, id) {
		if err != nil {
			return err
		} else if c.Through != nil && m.Cursor > *c.Through {
			break
		}
		last = m.Cursor
		if m.Attachment != nil {
			files++
		} else {
			texts++
		}
	}
	extent := fmt.Sprintf("%s and %s of stream %s", count(texts, "message"), count(files, "file"), shortID(id))
	exact := c.Through != nil || len(strings.TrimSpace(c.Stream)) >= shortDigits
	switch {
	case c.Yes:
	case isTerminal(os.Stdin):
		if err := confirm(ctx, "Delete "+extent+", with its unfinished uploads and your replies, for good?"); err != nil {
			return err
		}
	case !exact:
		return fmt.Errorf("this would delete %s: add --yes, or give the whole ID", extent)
	}
	if err := remote.DeleteStream(ctx, id, last); err != nil {
		return err
	} else if err := deleteSpared(ctx, remote, id, last); err != nil {
		return err
	}
	return printLine("Deleted %s.", extent)
}

// deleteSpared deletes the messages that a restore has brought back, and that the inbox has kept for the log's reader.
func deleteSpared(ctx context.Context, remote *inbox.Remote, id inbox.StreamID, last inbox.Cursor) error {
	for m, err := range messagesOf(ctx, remote, id) {
		if err != nil || m.Cursor > last {
			return err
		} else if err := remote.Delete(ctx, m.Cursor); err != nil && !errors.Is(err, inbox.ErrNotFound) {
			return err
		}
	}
	return nil
}
