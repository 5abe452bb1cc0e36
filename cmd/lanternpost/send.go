package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/term"

	"lanternpost"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/message"
)

const checkAgain = "Come back with `lanternpost replies`"

type sendCommand struct {
	conversationFlags
	To   string   `placeholder:"KEY@HOST:PORT" help:"The inbox's address. Needed only the first time."`
	File []string `short:"f" sep:"none" type:"existingfile" placeholder:"FILE" help:"A file to attach. May be repeated."`
	Wait bool     `help:"Then wait for a reply."`
	Text *string  `arg:"" optional:"" help:"The message, or - to read it from standard input (the default without --file)."`

	savedAny bool
}

func (c *sendCommand) Run(ctx context.Context, logger *slog.Logger) error {
	attachments := make([]lanternpost.Attachment, len(c.File))
	for i, path := range c.File {
		info, err := os.Stat(path)
		if err != nil {
			return err
		} else if !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not an ordinary file", path)
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		attachments[i] = lanternpost.Attachment{Name: filepath.Base(path), Content: file, Size: info.Size()}
	}
	client, err := c.open(logger)
	if err != nil {
		return err
	}
	defer client.Close()
	conversation, err := c.loadOrStart(c.To)
	if err != nil {
		return err
	}
	if c.Text == nil && len(c.File) == 0 {
		c.Text = new("-")
	}
	var text []byte
	if c.Text != nil {
		if text, err = readText(ctx, *c.Text); err != nil {
			return err
		}
	}

	state, err := c.send(ctx, client, conversation.state, text, attachments)
	if conversation.isNew && !c.savedAny && isWrongAddress(err) {
		// Nothing reached any inbox, and the file would only refuse the right address.
		err = errors.Join(err, os.Remove(c.Conversation))
	}
	if err != nil || !c.Wait {
		return advise(ctx, err, client, "Run the same command again to carry on; nothing will arrive twice")
	}
	return advise(ctx, c.showReplies(ctx, client, state, true), client, "All was saved. "+checkAgain)
}

// send moves the file's position only when everything is saved. So a second run
// of an interrupted command repeats the same message, which the inbox recognises.
func (c *sendCommand) send(ctx context.Context, client *lanternpost.Client, state message.State, text []byte, attachments []lanternpost.Attachment) (_ message.State, err error) {
	stream, err := resume(client, state)
	if err != nil {
		return state, err
	}
	defer func() { stream.Close() }()
	for text != nil {
		if err = c.sendText(ctx, stream, text); err == nil {
			c.announce("your message")
			break
		} else if !errors.Is(err, lanternpost.ErrForked) {
			return state, err
		}
		// An earlier run saved something else in this place.
		state = stateOf(stream)
		if err := c.update(func(file *conversation) { file.state.Saved = state.Saved }); err != nil {
			return state, err
		}
		next, err := resume(client, state)
		if err != nil {
			return state, err
		}
		stream = next
	}
	for i, attachment := range attachments {
		if err := c.sendFile(ctx, stream, c.File[i], attachment); err != nil {
			return state, err
		}
		c.announce(fmt.Sprintf("%s (%s)", inert.Line(attachment.Name), showSize(attachment.Size)))
	}
	state = stateOf(stream)
	return state, c.update(func(file *conversation) {
		if state.Saved.Number > file.state.Saved.Number {
			file.state.Saved = state.Saved
		}
		for _, path := range c.File {
			delete(file.Uploads, file.uploadName(path))
		}
	})
}

func (c *sendCommand) announce(saved string) {
	c.savedAny = true
	fmt.Printf("Saved: %s.\n", saved)
}

func (c *sendCommand) sendText(ctx context.Context, stream *lanternpost.Stream, text []byte) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	delivery, err := stream.Send(ctx, text)
	if err != nil {
		return err
	}
	return delivery.Wait(ctx)
}

func (c *sendCommand) sendFile(ctx context.Context, stream *lanternpost.Stream, path string, attachment lanternpost.Attachment) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(c.Timeout, cancel)
	defer stalled.Stop()
	meter := progress{name: inert.Line(attachment.Name), size: attachment.Size, terminal: term.IsTerminal(int(os.Stderr.Fd()))}
	defer meter.clear()
	attachment.Progress = func(saved int64) {
		stalled.Reset(c.Timeout)
		meter.show(saved, time.Now())
	}
	for fresh := false; ; fresh = true {
		if attachment.ResumeKey, err = c.resumeKey(path, fresh); err != nil {
			return err
		}
		err = stream.Attach(ctx, attachment)
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("no progress for %v: %w", c.Timeout, err)
		}
		if fresh || !errors.Is(err, lanternpost.ErrForked) && !errors.Is(err, lanternpost.ErrRemoved) && !errors.Is(err, lanternpost.ErrInboxLost) {
			return err
		}
		meter.clear()
		fmt.Fprintln(os.Stderr, "The file has changed, or the inbox no longer has its start. Sending all of it.")
	}
}

// progress shows how much of a file is saved: in place on a terminal, and
// otherwise as a line now and then.
type progress struct {
	name     string
	size     int64
	terminal bool

	start, shown time.Time
	atStart      int64
}

func (p *progress) show(saved int64, now time.Time) {
	interval := 2 * time.Second
	if p.terminal {
		interval = 200 * time.Millisecond
	}
	if now.Sub(p.shown) < interval {
		return
	}
	line := fmt.Sprintf("%.20s: %d%%, %s of %s", p.name, 100*saved/max(p.size, 1), showSize(saved), showSize(p.size))
	if p.shown = now; p.start.IsZero() || saved < p.atStart {
		p.start, p.atStart = now, saved
	} else if rate := float64(saved-p.atStart) / now.Sub(p.start).Seconds(); rate > 0 {
		line += fmt.Sprintf(", %s/s, %v left", showSize(int64(rate)), time.Duration(float64(p.size-saved)/rate)*time.Second)
	}
	if p.clear(); !p.terminal {
		line += "\n"
	}
	fmt.Fprint(os.Stderr, line)
}

func (p *progress) clear() {
	if p.terminal {
		fmt.Fprint(os.Stderr, "\r\x1b[K")
	}
}

type repliesCommand struct {
	conversationFlags
	Wait bool `help:"If there is no new reply, wait for one."`
	All  bool `help:"Show again the replies that you have seen."`
}

func (c *repliesCommand) Run(ctx context.Context, logger *slog.Logger) error {
	conversation, err := c.loadOrStart("")
	if err != nil {
		return err
	}
	client, err := c.open(logger)
	if err != nil {
		return err
	}
	defer client.Close()
	if c.All {
		conversation.state.Taken = message.Position{}
	}
	return advise(ctx, c.showReplies(ctx, client, conversation.state, c.Wait), client, checkAgain)
}
