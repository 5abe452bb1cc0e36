package inboxcmd

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/cli/console"
)

const (
	followPause = 500 * time.Millisecond
	// followParting is how long the command takes to leave its consumer in order, once it has been stopped.
	followParting = 3 * time.Second
)

type inboxFollowCommand struct {
	All   bool    `xor:"start" help:"Start from the oldest message (default: from now)."`
	As    string  `xor:"start" placeholder:"NAME" help:"Read as this consumer, so that the next run goes on from where this one ends. Do not use a service's name."`
	After *string `xor:"start" hidden:""`
}

func (c *inboxFollowCommand) Run(ctx context.Context, parent *inboxCommand) error {
	if c.After != nil && *c.After != "0" {
		return errors.New("--after has gone with cursors. Use --as NAME, which goes on from where its last run ended, or --all")
	}
	remote, err := parent.connect()
	if err != nil {
		return err
	}
	signal.Ignore(syscall.SIGPIPE) // it would end the process with its consumer out of date
	f := follower{remote: remote, name: cmp.Or(c.As, inbox.TemporaryConsumer+rand.Text()), lasting: c.As != ""}
	defer f.part(ctx)
	if !f.lasting && !c.All && c.After == nil {
		if err := remote.Skip(ctx, f.name); err != nil {
			return err
		}
	}
	return f.follow(ctx)
}

// follower prints a consumer's messages.
type follower struct {
	remote  *inbox.Remote
	name    string
	lasting bool
	shown   []inbox.Ref // and not yet acknowledged
}

// follow outlasts the inbox's failures, once that has answered.
func (f *follower) follow(ctx context.Context) error {
	for wait, said := time.Duration(0), ""; ; wait = time.Minute {
		messages, err := f.remote.Next(ctx, f.name, inbox.Step{Ack: f.shown, Wait: wait})
		switch {
		case ctx.Err() != nil:
			return nil
		case err == nil:
			f.shown, said = nil, ""
		case wait == 0:
			return err
		default:
			if err.Error() != said {
				said = err.Error()
				fmt.Fprintln(os.Stderr, "Still following:", said)
			}
			time.Sleep(followPause)
		}
		if err := f.show(messages); err != nil {
			return err
		}
	}
}

// show counts a message as shown only once no power cut can take it from the output.
func (f *follower) show(messages []inbox.Message) (err error) {
	var printed []inbox.Ref
	for _, m := range messages {
		if err = printMessage(m); err != nil {
			break
		}
		printed = append(printed, m.Ref)
	}
	if f.lasting && printed != nil {
		if unsynced := console.SyncOutput(); unsynced != nil {
			return unsynced
		}
	}
	f.shown = append(f.shown, printed...)
	return err
}

// part may fail in silence. Then some messages are shown again, or the inbox drops the consumer when it needs the room.
func (f *follower) part(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), followParting)
	defer cancel()
	if !f.lasting {
		_ = f.remote.DropConsumer(ctx, f.name)
	} else if len(f.shown) > 0 {
		_, _ = f.remote.Next(ctx, f.name, inbox.Step{Ack: f.shown, Limit: 1})
	}
}
