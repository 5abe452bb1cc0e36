package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/inbox"
)

// One message in longEvery has longSize bytes, as on a shard that takes files beside its chat.
const longEvery, longSize = 33, 125_000

func mixedBody(id inbox.StreamID, number uint64, long []byte) []byte {
	if (uint64(id[0])+number)%longEvery == 0 {
		return long
	}
	return body(id, number)
}

// fill saves messages as fast as the inbox takes them.
type fill struct {
	Dir       string   `required:"" help:"The inbox's folder."`
	Processes []string `help:"The HOST:PORT of the inbox's processes whose prekeys a consensus would list."`
	Streams   int      `default:"200" help:"Connections."`
	Each      uint64   `default:"330" help:"Messages of each."`
}

func (f fill) Run(ctx context.Context) error {
	config, err := inbox.LoadConfig(filepath.Join(f.Dir, inbox.ConfigFile))
	if err != nil {
		return err
	}
	sources, err := load{Streams: f.Streams, Processes: f.Processes}.connect(ctx, config)
	if err != nil {
		return err
	}
	var group errgroup.Group
	start, long := time.Now(), noise(longSize)
	for _, s := range sources {
		group.Go(func() error {
			for number := uint64(1); number <= f.Each; number++ {
				if _, err := s.Send(ctx, mixedBody(s.id, number, long)); err != nil {
					return err
				}
			}
			return s.Flush(ctx)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("saved %.0f messages a second\n", float64(f.Streams)*float64(f.Each)/time.Since(start).Seconds())
	return nil
}

// read is an ordinary loop over Next for each shard, on what fill has saved.
type read struct {
	Dir    string        `required:"" help:"The inbox's folder."`
	For    time.Duration `default:"6s" help:"The time after which it asks for no further page."`
	Only   string        `placeholder:"HOST:PORT" help:"Make every call at this API, which passes it on to the leader."`
	Echo   bool          `help:"Send each page back as replies, before the next is read."`
	Delete bool          `help:"Delete each page with the next step."`
}

func (r read) Run(ctx context.Context) error {
	config, err := inbox.LoadConfig(filepath.Join(r.Dir, inbox.ConfigFile))
	if err != nil {
		return err
	}
	config.Logger = slog.Default()
	connect := inbox.Connect
	if r.Only != "" {
		connect, config.API = inbox.ConnectHere, r.Only
	}
	remote, err := connect(config)
	if err != nil {
		return err
	} else if _, err := remote.Status(ctx); err != nil {
		return err
	}
	time.Sleep(time.Second) // in which it learns of the leaders
	var workers errgroup.Group
	var mu sync.Mutex
	var pages, messages, size, took float64
	name, start := fmt.Sprint(inbox.TemporaryConsumer, rand.Uint64()), time.Now()
	for shard := range config.Shards {
		workers.Go(func() error {
			return r.work(ctx, remote, name, shard+1, func(page []inbox.Message) bool {
				mu.Lock()
				defer mu.Unlock()
				for _, m := range page {
					messages, size = messages+1, size+float64(len(m.Body))
				}
				pages, took = pages+1, time.Since(start).Seconds()
				return took < r.For.Seconds()
			})
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	fmt.Printf("read %.0f messages a second, %.1f MB/s; %.0f ms and %.1f MB a page\n", messages/took, size/1e6/took, 1000*took*float64(config.Shards)/pages, size/1e6/pages)
	return nil
}

func (r read) work(ctx context.Context, remote *inbox.Remote, name string, shard int, count func([]inbox.Message) (more bool)) error {
	long, seen := noise(longSize), map[inbox.StreamID]uint64{}
	for step := (inbox.Step{Shard: shard, Delete: r.Delete}); ; {
		page, err := remote.Next(ctx, name, step)
		if len(page) == 0 {
			return err
		}
		var replies []inbox.Outgoing
		for _, m := range page {
			if seen[m.Stream]++; m.Number != seen[m.Stream] || !bytes.Equal(m.Body, mixedBody(m.Stream, m.Number, long)) {
				return errors.New("a message is skipped, repeated, out of order or changed")
			}
			replies = append(replies, inbox.Outgoing{Stream: m.Stream, Body: m.Body, Key: name + m.ID.String()})
		}
		if r.Echo {
			results, err := remote.ReplyAll(ctx, replies)
			for _, sent := range results {
				err = cmp.Or(err, sent.Err)
			}
			if err != nil {
				return err
			}
		}
		if step.Ack = inbox.Refs(page); !count(page) {
			return nil
		}
	}
}
