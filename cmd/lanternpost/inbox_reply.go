package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"lanternpost/inbox"
)

type inboxReplyCommand struct {
	Stream string `arg:"" help:"The start of the stream's ID."`
	Text   string `arg:"" default:"-" help:"The reply, or - to read it from standard input (the default)."`
	Key    string `help:"Names the reply, so that repeating the command adds nothing."`
}

func (c *inboxReplyCommand) Run(ctx context.Context, parent *inboxCommand) error {
	remote, id, err := parent.find(ctx, c.Stream)
	if err != nil {
		return err
	}
	text, err := readText(ctx, c.Text)
	if err != nil {
		return err
	}
	key := cmp.Or(c.Key, rand.Text()[:10])
	number, err := remote.Reply(ctx, id, text, key)
	if err != nil {
		return adviseReply(err, key)
	}
	fmt.Printf("Reply %d is saved, and waits for the source.\n", number)
	return nil
}

// adviseReply says how to try again without sending twice, unless the inbox refused.
func adviseReply(err error, key string) error {
	for _, refusal := range []error{inbox.ErrNotFound, inbox.ErrConflict, inbox.ErrExpired, inbox.ErrFull, inbox.ErrTooLarge} {
		if errors.Is(err, refusal) {
			return err
		}
	}
	return fmt.Errorf("%w. The reply may be saved: run the command again with --key %s, and nothing will arrive twice", err, key)
}
