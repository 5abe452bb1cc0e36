package actor

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost"
	"lanternpost/bench/blackbox/internal/record"
)

// Sources is a client host. Each of its users holds one conversation.
type Sources struct {
	Network   string
	Disk      string
	Inboxes   map[string]string // addresses by host
	Users     int               // for each inbox
	Uploaders int               // how many of those also send attachments
	Until     time.Time
	// Draft changes what is written under each number, as after a restore from a backup.
	Draft int
}

// Run sends until s.Until, and then takes replies until ctx ends.
func (s Sources) Run(ctx context.Context, log record.Log) error {
	config, err := lanternpost.LoadConfig(s.Network)
	if err != nil {
		return err
	}
	config.StateDir = filepath.Join(s.Disk, "client")
	config.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))
	client, err := lanternpost.New(config)
	if err != nil {
		return err
	}
	defer client.Close()

	users, ctx := errgroup.WithContext(ctx)
	for inbox := range s.Inboxes {
		for i := range s.Users {
			u := user{Sources: s, log: log, inbox: inbox, name: fmt.Sprint(inbox, "-", i), uploads: i < s.Uploaders}
			if u.client, err = client.NewUser(u.name); err != nil {
				return err
			}
			users.Go(func() error { return u.run(ctx) })
		}
	}
	var epoch uint64
	for status := range client.Watch(ctx) {
		if status.Epoch != epoch {
			epoch = status.Epoch
			log.Add(record.Event{Kind: record.InEpoch, Number: epoch})
		}
	}
	return users.Wait()
}

type user struct {
	Sources
	log         record.Log
	client      *lanternpost.Client
	inbox, name string
	uploads     bool
}

// bookmark is what a user keeps on disk. The unsent texts follow from it.
type bookmark struct {
	State    lanternpost.StreamState
	Attached uint64
}

func (u user) run(ctx context.Context) error {
	path := filepath.Join(u.Disk, u.name+".json")
	for ctx.Err() == nil {
		c, err := u.open(path)
		if err != nil {
			return err
		}
		cause := c.hold(ctx)
		c.add(record.Event{Kind: record.Ended, Text: cause.Error()})
		if errors.Is(cause, lanternpost.ErrInboxLost) {
			c.add(record.Event{Kind: record.ToldLost})
			err = os.Remove(path)
		} else {
			err = c.save()
		}
		if err != nil {
			return err
		}
		pause(ctx, 100*time.Millisecond)
	}
	return nil
}

type conversation struct {
	user
	path     string
	stream   *lanternpost.Stream
	attached atomic.Uint64
}

func (u user) open(path string) (*conversation, error) {
	c := &conversation{user: u, path: path}
	var mark bookmark
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		c.stream, err = u.client.OpenStream(u.Inboxes[u.inbox])
	} else if err = errors.Join(err, json.Unmarshal(text, &mark)); err == nil {
		c.stream, err = u.client.ResumeStream(mark.State)
	}
	if err != nil {
		return nil, err
	}
	c.attached.Store(mark.Attached)
	c.add(record.Event{Kind: record.Opened, Name: u.name, Peer: u.inbox, Number: c.stream.State().Received()})
	return c, c.save()
}

func (c *conversation) add(e record.Event) {
	e.Stream = c.stream.ID()
	c.log.Add(e)
}

func (c *conversation) save() error {
	text, err := json.Marshal(bookmark{c.stream.State(), c.attached.Load()})
	if err != nil {
		return err
	}
	file, err := os.Create(c.path + ".new")
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), c.path)
}

// hold runs the conversation until something ends it, and returns that.
func (c *conversation) hold(ctx context.Context) error {
	var outcomes sync.WaitGroup
	defer outcomes.Wait()
	defer c.stream.Close()

	tasks, ctx := errgroup.WithContext(ctx)
	sending, stop := context.WithDeadline(ctx, c.Until)
	defer stop()
	tasks.Go(func() error {
		for {
			reply, err := c.stream.Receive(ctx)
			if err != nil {
				return err
			}
			c.add(record.Event{Kind: record.Received, Number: reply.Number, Digest: record.Digest(reply.Body)})
		}
	})
	tasks.Go(func() (err error) {
		// The bookmark lags, so a restart sends again much that the inbox holds.
		for err == nil && pause(ctx, 2*time.Second) {
			err = c.save()
		}
		return err
	})
	var uploads errgroup.Group
	uploads.Go(func() error { return c.upload(ctx, sending) })
	tasks.Go(uploads.Wait)
	tasks.Go(func() error {
		err := c.write(ctx, sending, &outcomes)
		if err == nil && uploads.Wait() == nil && ctx.Err() == nil {
			c.add(record.Event{Kind: record.Finished})
		}
		return err
	})
	return tasks.Wait()
}

func (c *conversation) write(ctx, sending context.Context, outcomes *sync.WaitGroup) error {
	for number := c.stream.State().Saved() + 1; pause(sending, 150*time.Millisecond); number++ {
		body := content(300, c.stream.ID(), number, c.Draft)
		message := record.Event{Kind: record.Sent, Number: number, Digest: record.Digest(body)}
		c.add(message)
		delivery, err := c.stream.Send(ctx, body)
		if err != nil {
			c.outcome(message, err)
			return err
		}
		message.Number = delivery.Number()
		outcomes.Go(func() { c.outcome(message, delivery.Wait(context.WithoutCancel(ctx))) })
	}
	return c.stream.Flush(ctx)
}

func (c *conversation) upload(ctx, sending context.Context) error {
	for c.uploads && pause(sending, time.Second) {
		name := strconv.FormatUint(c.attached.Load(), 10)
		body := content(300_000, c.stream.ID(), "attachment", name)
		file := record.Event{Kind: record.Sent, Name: name, Digest: record.Digest(body)}
		c.add(file)
		err := c.stream.Attach(ctx, lanternpost.Attachment{Name: name, ResumeKey: name, Content: bytes.NewReader(body), Size: int64(len(body))})
		if c.outcome(file, err); err != nil {
			return err
		}
		c.attached.Add(1)
	}
	return nil
}

func (c *conversation) outcome(e record.Event, err error) {
	switch {
	case err == nil:
		e.Kind = record.Saved
	case errors.Is(err, lanternpost.ErrRefused):
		e.Kind, e.Text = record.Refused, err.Error()
	default:
		return
	}
	c.add(e)
}
