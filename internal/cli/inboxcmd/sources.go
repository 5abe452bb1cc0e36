package inboxcmd

import (
	"context"
	"fmt"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/cli/console"
)

type inboxBanCommand struct {
	Stream string `arg:"" help:"The start of the stream's ID."`
	Lift   bool   `help:"Let it in again."`
}

func (c *inboxBanCommand) Run(ctx context.Context, parent *inboxCommand) error {
	remote, id, err := findStream(ctx, parent, c.Stream)
	if err != nil {
		return err
	}
	if err := remote.Ban(despiteHold(ctx), id, !c.Lift); err != nil {
		return err
	}
	if c.Lift {
		return console.PrintLine("Stream %s may write again.", shortID(id))
	}
	return console.PrintLine("Stream %s is banned. What it has sent stays until you delete it.", shortID(id))
}

type inboxEventsCommand struct{}

func (inboxEventsCommand) Run(ctx context.Context, parent *inboxCommand) error {
	remote, err := parent.connect()
	if err != nil {
		return err
	}
	for event, err := range remote.Events(ctx) {
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		} else if err := console.PrintLine("%s  %s", console.ShowTime(time.Now()), describeEvent(event)); err != nil {
			return err
		}
	}
	return nil
}

func describeEvent(event inbox.Event) string {
	switch event.Kind {
	case inbox.Connected:
		return shortID(event.Stream) + " connected"
	case inbox.Taken:
		return fmt.Sprintf("%s has its replies up to %d", shortID(event.Stream), event.Number)
	case inbox.Fetched:
		return fmt.Sprintf("%s has the file in reply %d", shortID(event.Stream), event.Number)
	}
	return "watching; what came before this line may have been missed"
}
