package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"lanternpost/inbox"
)

// readWait is how long a read waits for a message.
const readWait = time.Second

// service is what an Inbox and a Remote have in common.
type service interface {
	Next(context.Context, string, inbox.Step) ([]inbox.Message, error)
	ReplyAll(context.Context, []inbox.Outgoing) ([]inbox.Sent, error)
	OpenAttachment(context.Context, inbox.Ref) (*inbox.File, error)
	Status(context.Context) (inbox.Status, error)
	Close() error
}

func (f forward) open(ctx context.Context) (service, error) {
	config, err := inbox.LoadConfig(filepath.Join(f.Dir, inbox.ConfigFile))
	if err != nil {
		return nil, err
	} else if f.Library {
		return openLibrary(ctx, config)
	}
	return inbox.Connect(config)
}

func openLibrary(ctx context.Context, config inbox.Config) (service, error) {
	config.Logger, config.OwnsProcess = slog.Default(), true
	in, err := inbox.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return nil, errors.Join(err, in.Close())
	}
	go func() { _ = in.Serve(listener) }() // the users report an inbox that does not answer
	return in, nil
}

// retry rides out a minute of failures, as of a shard that fails over.
func retry(ctx context.Context, call func() error) error {
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		if err := call(); err == nil || ctx.Err() != nil || time.Since(start) > time.Minute {
			return err
		}
	}
}
