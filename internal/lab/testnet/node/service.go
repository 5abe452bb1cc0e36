package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/inbox"
	"lanternpost/internal/lab/history"
	"lanternpost/internal/lab/journal"
	"lanternpost/internal/lab/traffic"
	"lanternpost/internal/lab/traffic/messages"
)

const (
	maxReplying  = 8192
	trimInterval = 10 * time.Second
)

func (n *node) runInbox(ctx context.Context) error {
	cfg, err := inbox.LoadConfig(filepath.Join(n.Disk, inbox.ConfigFile))
	if err != nil {
		return err
	}
	cfg.Logger = n.logger
	cfg.OwnsProcess = true
	if n.Plan == "" {
		return inbox.Run(ctx, cfg)
	}
	in, err := inbox.Open(ctx, cfg)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return err
	}
	s := &service{node: n, inbox: in, before: messages.NewReadings(), replying: map[inbox.StreamID]chan struct{}{}}
	if err := s.recall(ctx); err != nil {
		return err
	}
	s.tasks, ctx = errgroup.WithContext(ctx)
	s.tasks.SetLimit(maxReplying)
	context.AfterFunc(ctx, func() { _ = in.Close() })
	s.tasks.Go(func() error { return in.Serve(n.link.WrapListener(listener)) })
	s.tasks.Go(func() error { return s.run(ctx) })
	return s.tasks.Wait()
}

// service reads an inbox as a messaging service would: by cursor, which it commits
// with its own effect, the journal's line. It answers the messages that ask for a reply.
type service struct {
	*node
	inbox   *inbox.Inbox
	journal journal.Log
	before  *messages.Readings // what earlier lives did
	tasks   *errgroup.Group

	// The reading goroutine's.
	replying map[inbox.StreamID]chan struct{} // closed when the stream's latest reply is saved
	round    *round
}

// round is the messages read since the last trim.
type round struct {
	began   time.Time
	replies sync.WaitGroup
}

func (s *service) recall(ctx context.Context) (err error) {
	if s.journal, err = journal.Mend(s.Journal); err != nil {
		return err
	}
	if err := s.journal.Past(s.before.Apply); err != nil {
		return err
	}
	if s.DisksLost > s.before.DisksLost {
		s.before = messages.NewReadings()
		s.journal.Add(journal.Event{Kind: journal.DiskLost, Number: s.DisksLost})
		return nil
	}
	if _, err := s.inbox.Read(ctx, inbox.Cursor(s.before.Cursor), 1); err != nil {
		return fmt.Errorf("the inbox kept its disk, but not what the service had read: %w", err)
	}
	return nil
}

// run starts from the oldest message held, since a reply to one that was read may be unsent.
func (s *service) run(ctx context.Context) error {
	waiting, stop := context.WithCancel(ctx)
	defer context.AfterFunc(s.finish, stop)()
	s.round = &round{began: time.Now()}
	for cursor := inbox.Cursor(0); ; {
		page, err := s.inbox.Wait(waiting, cursor, 0)
		if s.finish.Err() != nil {
			if page, err = s.inbox.Read(ctx, cursor, 0); err == nil && len(page) == 0 {
				s.notify(Notice{Done: true})
				return nil
			}
		}
		if err != nil {
			return err
		}
		for _, m := range page {
			s.take(ctx, m)
			cursor = m.Cursor
		}
		if !s.KeepAll && time.Since(s.round.began) > trimInterval {
			s.trim(ctx, cursor)
		}
	}
}

func (s *service) take(ctx context.Context, m inbox.Message) {
	f, intact := messages.ParseFrame(m.Body)
	if uint64(m.Cursor) > s.before.Cursor {
		if !intact {
			s.journal.Add(journal.Event{Kind: journal.Corrupt, Tag: f.Tag})
		}
		s.journal.Add(journal.Event{Kind: journal.Read, Tag: f.Tag, Cursor: uint64(m.Cursor)})
	}
	earlier := s.before.Views[f.Stream]
	answered := earlier != nil && len(history.Runs{{f.Reply, f.Reply}}.Without(earlier.Replied)) == 0
	if intact && f.ReplyBytes > 0 && !answered {
		s.reply(ctx, m.Stream, f)
	}
}

// reply saves replies side by side, but one stream's in order.
func (s *service) reply(ctx context.Context, to inbox.StreamID, f messages.Frame) {
	previous, done, round := s.replying[to], make(chan struct{}), s.round
	s.replying[to] = done
	round.replies.Add(1)
	s.tasks.Go(func() error {
		defer round.replies.Done()
		defer close(done)
		if previous != nil {
			<-previous
		}
		if f.ReplyAt > 0 && !traffic.Sleep(s.finish, time.Until(s.zero().Add(f.ReplyAt))) {
			return nil
		}
		_, err := s.inbox.Reply(ctx, to, f.Answer(time.Since(s.zero())), strconv.Itoa(int(f.Number)))
		if err != nil && !errors.Is(err, inbox.ErrConflict) { // an earlier life's answer holds another time
			return err
		}
		s.journal.Add(journal.Event{Kind: journal.Posted, Tag: f.Tag})
		return nil
	})
}

// trim frees the disk of what is read and answered, so that a long run fits on it.
func (s *service) trim(ctx context.Context, through inbox.Cursor) {
	ended, next := s.round, &round{began: time.Now()}
	s.round = next
	next.replies.Add(1) // so that trims keep their order
	s.tasks.Go(func() error {
		defer next.replies.Done()
		ended.replies.Wait()
		if err := s.journal.Sync(); err != nil {
			return err
		}
		return s.inbox.Trim(ctx, through)
	})
}
