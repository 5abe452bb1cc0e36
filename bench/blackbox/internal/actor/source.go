package actor

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost"
	"lanternpost/lab/journal"
	"lanternpost/lab/scenario"
	"lanternpost/lab/traffic/messages"
)

const (
	meanSendGap = 150 * time.Millisecond
	replyEvery  = 5
)

// Inbox is a host's name, and the address that sources send to.
type Inbox struct{ Name, Address string }

// Sources is a client host. Each of its users holds one conversation.
type Sources struct {
	Index       int
	Network     string
	Disk        string
	Synced      bool // for a host that may lose power
	Inboxes     []Inbox
	Users       int // for each inbox
	Uploaders   int // how many of those also send attachments
	From, Until time.Time
	OverFile    string // ends the sending sooner, once it exists
}

// schedule is the same in each of the host's lives.
func (s Sources) schedule() []messages.Stream {
	var all scenario.Scenario
	rng := rand.New(noise(s.Index))
	for stream := range s.Users * len(s.Inboxes) {
		name := fmt.Sprint("user", stream)
		all.Streams = append(all.Streams, scenario.Stream{Name: name, User: name, Destination: stream % len(s.Inboxes)})
		for at := time.Duration(0); at < s.Until.Sub(s.From); at += time.Duration(rng.ExpFloat64() * float64(meanSendGap)) {
			send := scenario.Send{At: at, Stream: stream, Bytes: int(logNormal(rng, 300))}
			if len(all.Sends)%replyEvery == 0 {
				send.ReplyBytes = int(logNormal(rng, 200))
			}
			all.Sends = append(all.Sends, send)
		}
	}
	streams := messages.Schedule(&all, 0)
	for i := range min(s.Uploaders, s.Users) * len(s.Inboxes) {
		streams[i].FileBytes = 300_000
	}
	for i := range streams {
		streams[i].Keyed = i/len(s.Inboxes)%2 == 1
	}
	return streams
}

// Run sends until s.Until, and then takes replies until ctx ends.
func (s Sources) Run(ctx context.Context, log journal.Log) error {
	config, err := lanternpost.LoadConfig(s.Network)
	if err != nil {
		return err
	}
	config.StateDir = filepath.Join(s.Disk, "client")
	config.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))
	gateway, err := lanternpost.New(config)
	if err != nil {
		return err
	}
	defer gateway.Close()
	clients := map[string]*lanternpost.Client{}
	host, err := messages.Open(messages.Config{
		Index: s.Index, Streams: s.schedule(), Journal: log, Disk: s.Disk, Synced: s.Synced, Lag: 2 * time.Second, Public: true, Logger: slog.New(slog.DiscardHandler),
		Zero:   func() time.Time { return s.From },
		Client: func(user string) (*lanternpost.Client, error) { return clients[user], nil },
		Inbox:  func(i int) (string, string) { return s.Inboxes[i].Name, s.Inboxes[i].Address },
		Route:  func(messages.Stream) (ends [2]uint16, floor time.Duration) { return ends, 0 },
		Done:   func() {},
		IsOver: func() bool { _, err := os.Stat(s.OverFile); return err == nil },
	})
	if err != nil {
		return err
	}
	for _, stream := range host.Streams {
		if clients[stream.User], err = gateway.NewUser(stream.User); err != nil {
			return err
		}
	}
	users, ctx := errgroup.WithContext(ctx)
	for i := range host.Streams {
		users.Go(func() error { return host.Play(ctx, i, func() {}) })
	}
	var epoch uint64
	for status := range gateway.Watch(ctx) {
		if status.Epoch != epoch {
			epoch = status.Epoch
			log.Add(journal.Event{Kind: journal.InEpoch, Number: epoch})
		}
	}
	return users.Wait()
}
