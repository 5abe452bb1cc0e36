package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/inbox"
)

// forward is the service of the users command. It sends each message on to the stream whose ID
// it starts with, and then deletes it. It has a worker for each shard.
type forward struct {
	Dir     string        `required:"" help:"The inbox's folder."`
	Library bool          `help:"Open the store in this process, in place of calling the HTTP API."`
	Idle    time.Duration `default:"20s" help:"End after this long without a message, once there has been one."`
}

// service is what an Inbox and a Remote have in common.
type service interface {
	Next(context.Context, string, inbox.Step) ([]inbox.Message, error)
	ReplyAll(context.Context, []inbox.Outgoing) ([]inbox.Sent, error)
	Status(context.Context) (inbox.Status, error)
	Close() error
}

func (f forward) open(ctx context.Context) (service, error) {
	config, err := inbox.LoadConfig(filepath.Join(f.Dir, inbox.ConfigFile))
	if err != nil {
		return nil, err
	} else if f.Library {
		config.Logger, config.OwnsProcess = slog.Default(), true
		return inbox.Open(ctx, config)
	}
	return inbox.Connect(config)
}

func (f forward) Run(ctx context.Context) error {
	in, err := f.open(ctx)
	if err != nil {
		return err
	}
	defer in.Close()
	var status inbox.Status
	askStatus := func() (err error) {
		status, err = in.Status(ctx)
		return err
	}
	if err := retry(ctx, askStatus); err != nil {
		return err
	}
	var forwarded atomic.Int64
	workers, working := errgroup.WithContext(ctx)
	for shard := range status.Shards {
		workers.Go(func() error { return f.work(working, in, shard+1, &forwarded) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	fmt.Printf("forwarded %d messages: each came once, in order\n", forwarded.Load())
	if err = askStatus(); err == nil && status.Bytes != status.Remembered {
		err = fmt.Errorf("the inbox still holds %d bytes of messages and replies", status.Bytes-status.Remembered)
	}
	fmt.Printf("the inbox remembers %d bytes\n", status.Remembered)
	return err
}

// work forwards one shard's messages, having checked that each stream's come once and in order.
func (f forward) work(ctx context.Context, in service, shard int, forwarded *atomic.Int64) error {
	last := map[inbox.StreamID]uint64{}
	for step := (inbox.Step{Delete: true, Shard: shard, Wait: f.Idle}); ; {
		var page []inbox.Message
		before := forwarded.Load()
		if err := retry(ctx, func() (err error) {
			page, err = in.Next(ctx, "forward", step)
			return err
		}); err != nil {
			return err
		} else if len(page) == 0 && before > 0 && forwarded.Load() == before {
			return nil
		}
		for _, m := range page {
			if last[m.Stream]++; m.Number != last[m.Stream] || len(m.Body) < len(inbox.StreamID{}) {
				return errors.New("a message is missing, repeated or out of order; the inbox must start empty")
			}
		}
		if err := replyTo(ctx, in, page); err != nil {
			return err
		}
		forwarded.Add(int64(len(page)))
		step.Ack = inbox.Refs(page)
	}
}

func replyTo(ctx context.Context, in service, page []inbox.Message) error {
	replies := make([]inbox.Outgoing, len(page))
	for i, m := range page {
		replies[i] = inbox.Outgoing{Stream: inbox.StreamID(m.Body), Body: m.Body, Key: m.ID.String(), Erase: true}
	}
	return retry(ctx, func() error {
		results, err := in.ReplyAll(ctx, replies)
		if i := slices.IndexFunc(results, func(sent inbox.Sent) bool { return sent.Err != nil }); i >= 0 {
			return results[i].Err
		}
		return err
	})
}

// retry rides out a minute of failures, as of a database that fails over.
func retry(ctx context.Context, call func() error) error {
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		if err := call(); err == nil || ctx.Err() != nil || time.Since(start) > time.Minute {
			return err
		}
	}
}
