package main

import (
	"bytes"
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/inbox"
	"lanternpost/internal/message"
)

// largestFile bounds the log-normal sizes.
const largestFile = 64 << 20

type files struct {
	Dir     string  `required:"" help:"The inbox's folder."`
	MB      float64 `name:"mb" default:"1000" help:"How much to send."`
	Rate    float64 `default:"100" help:"The most MB a second."`
	Median  float64 `default:"1000000" help:"The files' median bytes."`
	Uploads int     `default:"16" help:"The most files under way."`
	Chat    int     `help:"Small messages a second, for as long as the files should take."`
	Fetch   bool    `xor:"way" help:"Meanwhile read each file through the API, check it and delete it."`
	Replies bool    `xor:"way" help:"Post the files through the API, as replies."`

	Processes []string `help:"The HOST:PORT of the inbox's processes whose prekeys a consensus would list."`
	StartAt   int64    `help:"The Unix time at which to start sending."`
}

func (f files) Run(ctx context.Context) error {
	config, err := inbox.LoadConfig(filepath.Join(f.Dir, inbox.ConfigFile))
	if err != nil {
		return err
	}
	remote, err := inbox.Connect(config)
	if err != nil {
		return err
	}
	chat := load{Processes: f.Processes, Streams: 64, Skew: 2, Rate: f.Chat, For: time.Duration(f.MB / f.Rate * float64(time.Second))}
	sources, err := chat.connect(ctx, config)
	if err != nil {
		return err
	}
	var sizes []int
	for left := int(f.MB * 1e6); left > 0; left -= sizes[len(sizes)-1] {
		sizes = append(sizes, min(left, fileSize(f.Median)))
	}
	content := noise(2 * largestFile)
	time.Sleep(time.Until(time.Unix(f.StartAt, 0)))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.send(ctx, remote, sources, content, sizes) })
	if f.Chat > 0 {
		group.Go(func() error { return chat.chat(ctx, sources) })
	}
	if f.Fetch {
		group.Go(func() error { return fetch(ctx, remote, content, len(sizes)) })
	}
	return group.Wait()
}

func fileSize(median float64) int {
	return min(largestFile, 1+int(median*math.Exp(rand.NormFloat64())))
}

// partOf returns a file whose name says where in content it begins.
func partOf(content []byte, size int) message.Attachment {
	at := rand.IntN(largestFile)
	return message.Attachment{Name: strconv.Itoa(at), Content: bytes.NewReader(content[at : at+size]), Size: int64(size)}
}

func (f files) send(ctx context.Context, remote *inbox.Remote, sources []*source, content []byte, sizes []int) error {
	var group errgroup.Group
	group.SetLimit(f.Uploads)
	start, begun := time.Now(), 0
	for i, size := range sizes {
		time.Sleep(time.Duration(float64(begun)/f.Rate)*time.Microsecond - time.Since(start))
		begun += size
		group.Go(func() (err error) {
			s, file := sources[i%len(sources)], partOf(content, size)
			if !f.Replies {
				return s.Attach(ctx, file)
			}
			_, err = remote.ReplyFile(ctx, s.id, inbox.Attachment{Name: file.Name, Size: file.Size}, io.NewSectionReader(file.Content, 0, file.Size), crand.Text())
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("saved %d files, %.0f MB at %.0f MB/s\n", len(sizes), f.MB, f.MB/time.Since(start).Seconds())
	return nil
}

func fetch(ctx context.Context, remote *inbox.Remote, content []byte, count int) error {
	checked := 0
	for step := (inbox.Step{Delete: true, Wait: time.Second}); ; {
		page, err := remote.Next(ctx, "files", step)
		if err != nil || checked == count {
			return err
		}
		var group errgroup.Group
		group.SetLimit(4)
		for _, m := range page {
			if m.Attachment != nil {
				checked++
				group.Go(func() error { return checkFile(ctx, remote, m, content) })
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
		step.Ack = inbox.Refs(page)
	}
}

func checkFile(ctx context.Context, remote service, m inbox.Message, content []byte) error {
	at, err := strconv.Atoi(m.Attachment.Name)
	if err != nil {
		return fmt.Errorf("the inbox must start empty: %w", err)
	}
	file, err := remote.OpenAttachment(ctx, m.Ref)
	if err != nil {
		return err
	}
	defer file.Close()
	got := make([]byte, m.Attachment.Size)
	if _, err := io.ReadFull(file, got); err != nil {
		return err
	} else if !bytes.HasPrefix(content[at:], got) {
		return errors.New("a file has changed")
	}
	return nil
}
