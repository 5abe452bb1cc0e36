package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost"
)

// farewell is a conversation's last message. All others are longer.
const farewell = "end"

func (c sourcesCommand) Run() error {
	config, err := lanternpost.LoadConfig(c.Network)
	if err != nil {
		return err
	}
	config.StateDir = "echo-state"
	client, err := lanternpost.New(config)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), c.For+c.Drain)
	defer cancel()
	all, ctx := errgroup.WithContext(ctx)
	var totals tally
	until := time.Now().Add(c.For)
	for i := range c.Streams {
		stream, err := client.OpenStream(c.To)
		if err != nil {
			return err
		}
		talk := &conversation{Stream: stream, seed: c.Seed, index: uint64(i), totals: &totals, window: make(chan struct{}, 4), fetched: make(chan struct{}, 1)}
		all.Go(func() error { return talk.send(ctx, until) })
		all.Go(func() error { return talk.receive(ctx) })
	}
	if err := all.Wait(); err != nil {
		return err
	}
	if totals.messages.Load() == 0 || totals.files.Load() == 0 {
		return errors.New("too little was sent to prove anything")
	}
	fmt.Printf("%d messages and %d files, %d MB in all, came back once, whole and in order. The last came %.0f s after the sending ended.\n",
		totals.messages.Load(), totals.files.Load(), totals.bytes.Load()/1e6, time.Since(until).Seconds())
	return nil
}

type tally struct{ messages, files, bytes atomic.Int64 }

type conversation struct {
	*lanternpost.Stream
	seed, index     uint64
	totals          *tally
	window          chan struct{} // holds a place for each message whose echo is due
	fetched         chan struct{} // the same for the one file
	messages, files atomic.Uint64 // how many were sent
}

// content returns a message or file. Most messages are small, and one in 20 may have any size.
func (c *conversation) content(file bool, number uint64) []byte {
	var seed [32]byte
	for i, word := range []uint64{c.seed, c.index, number} {
		binary.BigEndian.PutUint64(seed[8*i:], word)
	}
	if file {
		seed[31] = 1
	}
	source := rand.NewChaCha8(seed)
	rng, least, most := rand.New(source), 8.0, 4000.0
	if file || rng.IntN(20) == 0 {
		least, most = 4000, lanternpost.MaxMessageSize
	}
	body := make([]byte, int(least*math.Pow(most/least, rng.Float64())))
	_, _ = source.Read(body) // it cannot fail
	return body
}

func (c *conversation) send(ctx context.Context, until time.Time) error {
	var both errgroup.Group
	repeat := func(window chan struct{}, one func() error) {
		both.Go(func() (err error) {
			for err == nil && time.Now().Before(until) {
				select {
				case window <- struct{}{}:
					err = one()
				case <-ctx.Done():
					err = fmt.Errorf("conversation %d waits for an echo: %w", c.index, ctx.Err())
				}
			}
			return err
		})
	}
	repeat(c.window, func() error {
		time.Sleep(rand.N(100 * time.Millisecond))
		_, err := c.Send(ctx, c.content(false, c.messages.Add(1)))
		return err
	})
	repeat(c.fetched, func() error {
		number := c.files.Add(1)
		body := c.content(true, number)
		_, err := c.Attach(ctx, lanternpost.Attachment{Name: strconv.FormatUint(number, 10), Content: bytes.NewReader(body), Size: int64(len(body))})
		return err
	})
	if err := both.Wait(); err != nil {
		return err
	}
	_, err := c.Send(ctx, []byte(farewell))
	return errors.Join(err, c.Flush(ctx))
}

func (c *conversation) receive(ctx context.Context) error {
	downloads, downloading := errgroup.WithContext(ctx)
	for messages, files := uint64(0), uint64(0); ; {
		reply, err := c.Receive(downloading)
		switch {
		case err != nil:
			return fmt.Errorf("conversation %d, after %d messages and %d files: %w", c.index, messages, files, errors.Join(err, downloads.Wait()))
		case reply.File != nil:
			files++
			if reply.File.Name != strconv.FormatUint(files, 10) {
				return fmt.Errorf("conversation %d got file %s in place of %d", c.index, reply.File.Name, files)
			}
			want := c.content(true, files)
			downloads.Go(func() error { return c.download(ctx, *reply.File, want) })
		case string(reply.Body) == farewell:
			if messages != c.messages.Load() || files != c.files.Load() {
				return fmt.Errorf("conversation %d got %d of %d messages and %d of %d files", c.index, messages, c.messages.Load(), files, c.files.Load())
			}
			return downloads.Wait()
		default:
			messages++
			if !bytes.Equal(reply.Body, c.content(false, messages)) {
				return fmt.Errorf("conversation %d got other content for message %d", c.index, messages)
			}
			c.totals.messages.Add(1)
			c.totals.bytes.Add(int64(len(reply.Body)))
			<-c.window
		}
		c.Keep(reply)
	}
}

func (c *conversation) download(ctx context.Context, file lanternpost.File, want []byte) error {
	path := fmt.Sprintf("echo-%d-%s", c.index, file.Name)
	if err := c.DownloadFile(ctx, file, path, nil); err != nil {
		return fmt.Errorf("downloading %s: %w", path, err)
	}
	got, err := os.ReadFile(path)
	if err != nil || !bytes.Equal(got, want) {
		return errors.Join(fmt.Errorf("%s is not what was sent", path), err)
	}
	c.totals.files.Add(1)
	c.totals.bytes.Add(int64(len(got)))
	<-c.fetched
	return os.Remove(path)
}
