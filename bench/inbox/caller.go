package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"time"

	"lanternpost/inbox"
)

const (
	// readWait is how long a read waits for a message.
	readWait = time.Second
	// callPatience adds the time that a process waits for a leader. One that takes longer may have lost its power.
	callPatience = readWait + 5*time.Second
)

// service is what an Inbox and a Remote have in common.
type service interface {
	Next(context.Context, string, inbox.Step) ([]inbox.Message, error)
	ReplyAll(context.Context, []inbox.Outgoing) ([]inbox.Sent, error)
	Status(context.Context) (inbox.Status, error)
	Close() error
}

// open returns the processes that the service may call.
func (f forward) open(ctx context.Context) (processes []service, _ error) {
	config, err := inbox.LoadConfig(filepath.Join(f.Dir, inbox.ConfigFile))
	if err != nil {
		return nil, err
	} else if f.Library {
		in, err := openLibrary(ctx, config)
		return []service{in}, err
	} else if len(f.API) == 0 {
		f.API = []string{config.API}
	}
	config.PlainAPI = true // its user has named the addresses
	for _, config.API = range f.API {
		in, err := inbox.Connect(config)
		if err != nil {
			return nil, err
		}
		processes = append(processes, in)
	}
	return processes, nil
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

// caller keeps to one process until a call fails, and then turns to the next.
type caller struct {
	processes []service
	turn      atomic.Int64
}

func newCaller(processes []service, first int) *caller {
	c := &caller{processes: processes}
	c.turn.Store(int64(first))
	return c
}

// retry rides out a minute of failures, as of a database that fails over.
func (c *caller) retry(ctx context.Context, call func(context.Context, service) error) error {
	patience := time.Minute
	if len(c.processes) > 1 {
		patience = callPatience
	}
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		turn := c.turn.Load()
		patient, cancel := context.WithTimeout(ctx, patience)
		err := call(patient, c.processes[int(turn)%len(c.processes)])
		if cancel(); err == nil || ctx.Err() != nil || time.Since(start) > time.Minute {
			return err
		}
		c.turn.CompareAndSwap(turn, turn+1)
	}
}
