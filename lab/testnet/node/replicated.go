package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/inbox"
	"lanternpost/lab/journal"
	"lanternpost/lab/traffic"
)

const (
	retryPause = 200 * time.Millisecond
	// retryFor outlasts any outage that a replicated inbox should bear.
	retryFor = 2 * time.Minute
	// batchesAtOnce lets a batch of small replies pass one of large ones.
	batchesAtOnce = 3
	batchBytes    = 1 << 20
)

// runPeer runs the product's own daemon. It is done once the service is, which may be on another machine.
func (n *node) runPeer(ctx context.Context, cfg inbox.Config) error {
	own, err := inbox.ConnectHere(cfg)
	if err != nil {
		return err
	}
	awaitService := func() {
		for traffic.Sleep(ctx, time.Second) {
			if status, err := own.Status(ctx); err != nil || len(status.Consumers) == 0 { // it fails once the other peers have stopped
				break
			}
		}
		n.notify(Notice{Done: true})
	}
	cfg.WrapListener, cfg.Ready = n.link.WrapListener, func() { context.AfterFunc(n.finish, awaitService) }
	return inbox.Run(ctx, cfg)
}

// runService reads and answers this host's share of the replicated inbox's shards. The first such host founds the inbox.
func (n *node) runService(ctx context.Context) error {
	cfg, err := inbox.LoadConfig(filepath.Join(n.Disk, inbox.ConfigFile))
	if err != nil {
		return err
	}
	cfg.Logger = n.logger
	remote, err := inbox.Connect(cfg)
	if err != nil {
		return err
	}
	log, err := journal.Mend(n.Journal)
	if err != nil {
		return err
	}
	rank := slices.Index(n.atlas.Services, n.Index)
	if _, err := retry(ctx, func() (inbox.Status, error) {
		if rank == 0 {
			_ = remote.BeginEmpty(ctx) // the status tells whether it has
		}
		return remote.Status(ctx)
	}); err != nil {
		return fmt.Errorf("the replicated inbox was not founded: %w", err)
	}
	shards, working := errgroup.WithContext(ctx)
	for shard := rank + 1; shard <= cfg.Shards; shard += len(n.atlas.Services) {
		s := n.newService(newShardCaller(working, remote), n.Host.Name, shard)
		s.journal = log
		shards.Go(func() error {
			var reading context.Context
			s.tasks, reading = errgroup.WithContext(working)
			s.tasks.SetLimit(maxReplying)
			s.tasks.Go(func() error { return s.run(reading) })
			return s.tasks.Wait()
		})
	}
	if err := errors.Join(shards.Wait(), remote.DropConsumer(ctx, n.Host.Name)); err != nil {
		return err
	}
	n.notify(Notice{Done: true})
	<-ctx.Done()
	return nil
}

func retry[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for began := time.Now(); ; {
		result, err := call()
		if err == nil || time.Since(began) > retryFor || !traffic.Sleep(ctx, retryPause) {
			return result, err
		}
	}
}

// shardCaller makes one shard's calls through the API. It repeats those that fail, and gathers replies into batches.
type shardCaller struct {
	remote *inbox.Remote
	posts  chan []post
}

type post struct {
	reply inbox.Outgoing
	sent  chan inbox.Sent
}

func newShardCaller(ctx context.Context, remote *inbox.Remote) shardCaller {
	c := shardCaller{remote, make(chan []post)}
	for range batchesAtOnce {
		go func() {
			for {
				select {
				case first := <-c.posts:
					c.postAll(ctx, c.gather(first))
				case <-ctx.Done():
					return
				}
			}
		}()
	}
	return c
}

func (c shardCaller) Next(ctx context.Context, consumer string, step inbox.Step) ([]inbox.Message, error) {
	return retry(ctx, func() ([]inbox.Message, error) { return c.remote.Next(ctx, consumer, step) })
}

func (c shardCaller) ReplyAll(ctx context.Context, replies []inbox.Outgoing) (results []inbox.Sent, _ error) {
	var posts []post
	for _, reply := range replies {
		posts = append(posts, post{reply, make(chan inbox.Sent, 1)})
	}
	select {
	case c.posts <- slices.Clone(posts):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for _, p := range posts {
		results = append(results, <-p.sent)
	}
	return results, nil
}

// gather adds the posts that are waiting.
func (c shardCaller) gather(more []post) (batch []post) {
	for bytes := 0; ; {
		for _, p := range more {
			batch, bytes = append(batch, p), bytes+len(p.reply.Body)
		}
		if len(batch) > inbox.MaxPage-mostAnswers || bytes >= batchBytes {
			return batch
		}
		select {
		case more = <-c.posts:
		default:
			return batch
		}
	}
}

func (c shardCaller) postAll(ctx context.Context, batch []post) {
	replies := make([]inbox.Outgoing, len(batch))
	for i, p := range batch {
		replies[i] = p.reply
	}
	_, err := retry(ctx, func() (struct{}, error) {
		results, err := c.remote.ReplyAll(ctx, replies)
		for i := len(results) - 1; i >= 0; i-- {
			if results[i].Err != nil {
				err = results[i].Err
				continue
			}
			batch[i].sent <- results[i]
			batch, replies = slices.Delete(batch, i, i+1), slices.Delete(replies, i, i+1)
		}
		return struct{}{}, err
	})
	for _, p := range batch {
		p.sent <- inbox.Sent{Err: err}
	}
}
