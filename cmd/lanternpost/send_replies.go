package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"lanternpost"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

const checkAgain = "Come back with `lanternpost replies`"

type repliesCommand struct {
	sourceFlags
	Wait bool `help:"If there is no new reply, wait for one."`
	All  bool `help:"Show again the replies that you have seen."`
}

func (c *repliesCommand) Run(ctx context.Context, logger *slog.Logger) error {
	file, err := c.openConversation(ctx)
	if err != nil {
		return err
	}
	client, stop, err := c.open(logger)
	if err != nil {
		return err
	}
	defer func() { _ = stop() }() // nothing was sent
	from := file.State
	if c.All {
		from.Taken = message.Position{}
	}
	return advise(ctx, source{client, file, c.Timeout}.showReplies(ctx, from, c.Wait), client, checkAgain)
}

// showReplies prints the replies that follow state, and if wait is set and there
// are none, the next to arrive.
func (s source) showReplies(ctx context.Context, state message.State, wait bool) error {
	stream, waiting, err := s.ask(ctx, state)
	if err != nil {
		return err
	}
	defer stream.Close()
	if waiting == 0 && !wait {
		fmt.Fprintln(os.Stderr, "No new replies.")
		return nil
	} else if waiting == 0 {
		fmt.Fprintln(os.Stderr, "Waiting for a reply. It is safe to stop, and come back with `lanternpost replies`.")
	}
	for range max(waiting, 1) {
		reply, err := stream.Receive(ctx)
		if err != nil {
			return err
		}
		if err := showReply(reply); err != nil {
			return err
		}
		if err := s.file.Update(func(c *conversation.Conversation) { c.Advance(stateOf(stream)) }); err != nil {
			return err
		}
	}
	// The process is about to end, so make sure that the inbox hears what was received.
	brief, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if last, _, err := s.ask(brief, stateOf(stream)); err == nil {
		return last.Close()
	}
	return nil
}

// showReply returns once the reply is on the screen, or on disk if the output is a file.
func showReply(reply lanternpost.Reply) error {
	heading := "Reply %d:\n"
	if reply.Withdrawn {
		heading = "Reply %d has been deleted at the inbox.\n"
	}
	if _, err := fmt.Printf(heading+"%s\n", reply.Number, inert.Quote(string(reply.Body))); err != nil {
		return err
	}
	if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() {
		return os.Stdout.Sync()
	}
	return nil
}

// ask opens the stream, and returns how many replies wait.
func (s source) ask(ctx context.Context, state message.State) (*lanternpost.Stream, int, error) {
	stream, err := s.resume(state)
	if err != nil {
		return nil, 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	waiting, err := stream.Waiting(ctx)
	if err != nil {
		stream.Close()
	}
	return stream, waiting, err
}
