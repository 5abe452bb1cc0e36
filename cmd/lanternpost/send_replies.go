package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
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
	from := file.State
	if c.All {
		from.Taken = message.Position{}
	}
	s := source{client, file, c.Timeout}
	defer s.reportTrouble(ctx)()
	return s.advise(ctx, s.showReplies(ctx, from, c.Wait, c.Into), "Run the same command again to carry on")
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

// showReply saves the reply that stream has just received, if it is a file and into names a folder, and prints it.
func (s source) showReply(ctx context.Context, stream *lanternpost.Stream, reply lanternpost.Reply, into string) (err error) {
	prefix, path := savedPrefix(stateOf(stream).Taken), ""
	if into != "" && (reply.File != nil || reply.Withdrawn) {
		var done func()
		if done, err = s.takeTurn(ctx, "download"); err != nil {
			return err
		}
		defer done()
		if reply.Withdrawn {
			path = earlierCopy(prefix, into)
		} else if path, err = s.download(ctx, stream, *reply.File, prefix, into); path == "" && err != nil {
			return err
		}
		reply.Withdrawn = reply.Withdrawn || path == ""
	}
	return errors.Join(printForSource(reply, path), err)
}

// printForSource returns once the reply is on the screen, or on disk if the output is a file.
// path is where its file is saved, or "".
func printForSource(reply lanternpost.Reply, path string) error {
	text := fmt.Sprintf("Reply %d:\n%s", reply.Number, inert.Quote(string(reply.Body)))
	if reply.Withdrawn {
		text = fmt.Sprintf("Reply %d has been deleted at the inbox.\n", reply.Number)
	} else if reply.File != nil {
		text += fileLine(reply.File.Name, reply.File.Size) + "\n"
	}
	if path != "" {
		text += "  Saved as " + path + "\n"
	} else if reply.File != nil && !reply.Withdrawn {
		text += "  To save it, run `lanternpost replies --all --into FOLDER`.\n"
	}
	if _, err := fmt.Println(text); err != nil {
		return err
	}
	if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() {
		return os.Stdout.Sync()
	}
	return nil
}
