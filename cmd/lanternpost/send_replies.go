package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"lanternpost"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/message"
)

const checkAgain = "Come back with `lanternpost replies`"

type repliesCommand struct {
	sourceFlags
	Wait bool   `help:"If there is no new reply, wait for one."`
	All  bool   `help:"Show again the replies that you have seen."`
	Into string `type:"existingdir" placeholder:"FOLDER" help:"Save the files among the replies in this folder."`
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
	return advise(ctx, source{client, file, c.Timeout}.showReplies(ctx, from, c.Wait, c.Into), client, checkAgain)
}

// showReplies prints the replies that follow state, and if wait is set and there
// are none, the next to arrive. It saves their files in the folder into, unless that is "".
func (s source) showReplies(ctx context.Context, state message.State, wait bool, into string) error {
	stream, waiting, err := s.connect(ctx, state)
	if err != nil {
		return err
	}
	defer stream.Close()
	if waiting == 0 && !wait {
		fmt.Fprintln(os.Stderr, "No new replies.")
		return s.advance(stream) // the inbox may have named a new address
	} else if waiting == 0 {
		fmt.Fprintln(os.Stderr, "Waiting for a reply. It is safe to stop, and come back with `lanternpost replies`.")
	}
	for range max(waiting, 1) {
		reply, err := stream.Receive(ctx)
		if err != nil {
			return err
		}
		if err := s.showReply(ctx, stream, reply, into); err != nil {
			return err
		}
		if err := s.advance(stream); err != nil {
			return err
		}
		stream.Keep(reply.Number)
	}
	brief, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_ = stream.Flush(brief) // or else the next command tells the inbox
	return nil
}

// showReply returns once the reply is on the screen, or on disk if the output is a file.
func (s source) showReply(ctx context.Context, stream *lanternpost.Stream, reply lanternpost.Reply, into string) error {
	text := fmt.Sprintf("Reply %d:\n%s", reply.Number, inert.Quote(string(reply.Body)))
	if reply.File != nil {
		whereabouts := "To save it, run `lanternpost replies --all --into FOLDER`."
		if into != "" {
			path, err := s.download(ctx, stream, reply, into)
			reply.Withdrawn = errors.Is(err, lanternpost.ErrRemoved)
			if err != nil && !reply.Withdrawn {
				return err
			}
			whereabouts = "Saved as " + path
		}
		text += fmt.Sprintf("%s\n  %s\n", fileLine(reply.File.Name, reply.File.Size), whereabouts)
	}
	if reply.Withdrawn {
		text = fmt.Sprintf("Reply %d has been deleted at the inbox.\n", reply.Number)
	}
	if _, err := fmt.Println(text); err != nil {
		return err
	}
	if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() {
		return os.Stdout.Sync()
	}
	return nil
}
