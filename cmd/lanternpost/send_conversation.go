package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/message"
)

// conversationFlags are those of a source's commands.
type conversationFlags struct {
	clientFlags
	Conversation string        `default:"conversation.toml" env:"LANTERNPOST_CONVERSATION" type:"path" placeholder:"FILE" help:"The file that lets you come back as the same source. It holds no text and no file names."`
	Timeout      time.Duration `default:"5m" help:"Give up after this long without progress."`
}

// conversation is a source's file.
type conversation struct {
	Version int    `toml:"version"`
	Stream  string `toml:"stream"`
	// Uploads holds the resume keys of unfinished sends, by a digest of each file's path.
	Uploads map[string]string `toml:"uploads,omitempty"`

	state message.State
	isNew bool // this command started it
}

func (f conversationFlags) load() (c conversation, err error) {
	if err := config.Read(f.Conversation, &c); err != nil {
		return c, err
	} else if c.Version != 1 {
		return c, fmt.Errorf("%s: not a conversation file of version 1", f.Conversation)
	}
	if c.state, err = message.ParseState(c.Stream); err != nil {
		return c, fmt.Errorf("%s: %w", f.Conversation, err)
	}
	if c.Uploads == nil {
		c.Uploads = map[string]string{}
	}
	return c, nil
}

func (f conversationFlags) save(c conversation) error {
	c.Version, c.Stream = 1, c.state.Text()
	return config.Write(f.Conversation, c)
}

// update changes the file as it is now, since another command may be using it too.
func (f conversationFlags) update(change func(*conversation)) error {
	c, err := f.load()
	if err != nil {
		return err
	}
	change(&c)
	return f.save(c)
}

// loadOrStart returns the conversation with the inbox at to, which may be "" for one that exists.
func (f conversationFlags) loadOrStart(to string) (conversation, error) {
	c, err := f.load()
	isNew := errors.Is(err, fs.ErrNotExist)
	if to == "" && isNew {
		return c, fmt.Errorf("there is no conversation in %s: start one with `lanternpost send --to ADDRESS`", f.Conversation)
	} else if to == "" || err != nil && !isNew {
		return c, err
	}
	address, err := message.ParseAddress(to)
	switch {
	case err != nil:
		return c, err
	case isNew:
		c.state, c.isNew = message.NewState(address, time.Now()), true
		fmt.Fprintf(os.Stderr, "Starting a conversation. Keep %s private: it is your only way to read replies.\n", f.Conversation)
		return c, f.save(c)
	case address != c.state.Inbox:
		return c, fmt.Errorf("%s is a conversation with another inbox: delete it, or name a new file with --conversation", f.Conversation)
	}
	return c, nil
}

func (c *conversation) uploadName(path string) string {
	digest := sha256.Sum256(append(c.state.Secret[:], path...))
	return fmt.Sprintf("%x", digest[:12])
}

// resumeKey returns the key of path's unfinished upload, or if there is none or
// fresh is set, a new one.
func (f conversationFlags) resumeKey(path string, fresh bool) (key string, _ error) {
	err := f.update(func(c *conversation) {
		if key = c.Uploads[c.uploadName(path)]; key == "" || fresh {
			key = rand.Text()
			c.Uploads[c.uploadName(path)] = key
		}
	})
	return key, err
}

func resume(client *lanternpost.Client, state message.State) (*lanternpost.Stream, error) {
	var public lanternpost.StreamState
	if err := public.UnmarshalText([]byte(state.Text())); err != nil {
		return nil, err
	}
	return client.ResumeStream(public)
}

func stateOf(stream *lanternpost.Stream) message.State {
	// Neither can fail on a stream's own state.
	text, _ := stream.State().MarshalText()
	state, _ := message.ParseState(string(text))
	return state
}

// showReplies prints the replies that follow state, and if wait is set and there
// are none, the next to arrive.
func (f conversationFlags) showReplies(ctx context.Context, client *lanternpost.Client, state message.State, wait bool) error {
	stream, waiting, err := f.ask(ctx, client, state)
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
		heading := "Reply %d:\n"
		if reply.Withdrawn {
			heading = "Reply %d has been deleted at the inbox.\n"
		}
		if _, err := fmt.Printf(heading+"%s\n", reply.Number, inert.Quote(string(reply.Body))); err != nil {
			return err
		}
		if err := f.update(func(c *conversation) { c.state.Taken = stateOf(stream).Taken }); err != nil {
			return err
		}
	}
	// The process is about to end, so make sure that the inbox hears what was received.
	brief, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if last, _, err := f.ask(brief, client, stateOf(stream)); err == nil {
		return last.Close()
	}
	return nil
}

// ask opens the stream, and returns how many replies wait.
func (f conversationFlags) ask(ctx context.Context, client *lanternpost.Client, state message.State) (*lanternpost.Stream, int, error) {
	stream, err := resume(client, state)
	if err != nil {
		return nil, 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	waiting, err := stream.Waiting(ctx)
	if err != nil {
		stream.Close()
	}
	return stream, waiting, err
}

func isWrongAddress(err error) bool {
	return errors.Is(err, lanternpost.ErrWrongInbox) || errors.Is(err, lanternpost.ErrNotAllowed)
}

// plainWords rewords the library's errors for someone who is no programmer.
var plainWords = strings.NewReplacer("lanternpost: ", "", context.DeadlineExceeded.Error(), "no answer in time", context.Canceled.Error(), "gave up")

// advise adds to a source's error what to do about it. again is the advice when a retry may help.
func advise(ctx context.Context, err error, client *lanternpost.Client, again string) error {
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return errors.New("interrupted. " + again)
	case errors.Is(err, lanternpost.ErrInboxLost), errors.Is(err, lanternpost.ErrStreamExpired):
		return fmt.Errorf("%w. Start a new conversation, with --to and a new --conversation file", err)
	case errors.Is(err, lanternpost.ErrQuota), errors.Is(err, lanternpost.ErrInboxFull):
		return fmt.Errorf("%w. Send less, or try again once the newsroom has made room", err)
	case isWrongAddress(err):
		return fmt.Errorf("%s. Check the inbox's address", plainWords.Replace(err.Error()))
	}
	if trouble := client.Status().Problem; trouble != nil && !errors.Is(err, trouble) {
		err = fmt.Errorf("%w (network: %w)", err, trouble)
	}
	return fmt.Errorf("%s. %s", plainWords.Replace(err.Error()), again)
}
