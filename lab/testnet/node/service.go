package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/inbox"
	"lanternpost/internal/testkit/inboxtest"
	"lanternpost/lab/history"
	"lanternpost/lab/journal"
	"lanternpost/lab/scenario"
	"lanternpost/lab/traffic"
	"lanternpost/lab/traffic/messages"
)

const (
	mostAnswers    = 128 // of one stream in one call
	maxReplying    = 8192
	deleteInterval = 10 * time.Second
	loneConsumer   = "service"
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
	} else if n.Host.Zone != "" {
		return n.runPeer(ctx, cfg)
	}
	in, err := inbox.Open(ctx, cfg)
	if err == nil && n.DisksLost > 0 { // any other hold is a fault
		err = inboxtest.GoOn(ctx, in)
	}
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return err
	}
	listener = n.link.WrapListener(listener)
	s := n.newService(in, loneConsumer, 0)
	if err := s.recall(ctx, in); err != nil {
		return err
	}
	s.tasks, ctx = errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = in.Close() })
	s.tasks.SetLimit(maxReplying)
	s.tasks.Go(func() error { return in.Serve(listener) })
	s.tasks.Go(func() error {
		err := s.run(ctx)
		n.notify(Notice{Done: err == nil})
		return err
	})
	return s.tasks.Wait()
}

// served is what a service needs of its inbox.
type served interface {
	Next(context.Context, string, inbox.Step) ([]inbox.Message, error)
	ReplyAll(context.Context, []inbox.Outgoing) ([]inbox.Sent, error)
}

// service reads an inbox as a messaging service would: as a consumer, which skips what its journal
// shows it to have read. It goes by place, so that a message which is saved twice shows as a repeat.
// It answers the messages that ask for a reply.
type service struct {
	*node
	inbox    served
	consumer string
	shard    int // 0 for all
	journal  journal.Log
	before   *messages.Readings // what earlier lives did
	tasks    *errgroup.Group

	// The reading goroutine's.
	replying map[inbox.StreamID]*answers // each stream's latest
	round    *round
}

// round is the messages read since the last deletion.
type round struct {
	began   time.Time
	read    []inbox.Ref
	replies sync.WaitGroup
}

func (n *node) newService(in served, consumer string, shard int) *service {
	return &service{node: n, inbox: in, consumer: consumer, shard: shard, before: messages.NewReadings(), replying: map[inbox.StreamID]*answers{}}
}

func (s *service) recall(ctx context.Context, in *inbox.Inbox) (err error) {
	if s.journal, err = journal.Mend(s.Journal); err != nil {
		return err
	}
	if err := s.journal.Past(s.before.Apply); err != nil {
		return err
	}
	if s.DisksLost > s.before.DisksLost {
		s.before = messages.NewReadings()
		s.journal.Add(journal.Event{Kind: journal.DiskLost, Number: s.DisksLost})
	} else if err := s.findLastRead(ctx, in); err != nil {
		return fmt.Errorf("the inbox kept its disk, but not what the service had read: %w", err)
	}
	return in.DropConsumer(ctx, s.consumer)
}

// findLastRead looks for the last message that the journal has, which is never deleted.
func (s *service) findLastRead(ctx context.Context, in *inbox.Inbox) error {
	last := inbox.Place(s.before.Place)
	if last == 0 {
		return nil
	} else if err := in.DropConsumer(ctx, s.consumer); err != nil {
		return err
	}
	for step := (inbox.Step{}); ; {
		page, err := s.inbox.Next(ctx, s.consumer, step)
		if err != nil || slices.ContainsFunc(page, func(m inbox.Message) bool { return m.Ref.Place() == last }) {
			return err
		} else if len(page) == 0 {
			return inbox.ErrNotFound
		}
		step.Ack = inbox.Refs(page)
	}
}

// run starts from the oldest message held, since a reply to one that was read may be unsent.
func (s *service) run(ctx context.Context) error {
	waiting, stop := context.WithCancel(ctx)
	defer context.AfterFunc(s.finish, stop)()
	s.round = &round{began: time.Now()}
	for read := []inbox.Ref(nil); ; {
		page, err := s.inbox.Next(waiting, s.consumer, inbox.Step{Shard: s.shard, Ack: read, Wait: deleteInterval})
		if s.finish.Err() != nil {
			if page, err = s.inbox.Next(ctx, s.consumer, inbox.Step{Shard: s.shard, Ack: read}); err == nil && len(page) == 0 {
				return nil
			}
		}
		if err != nil {
			return err
		}
		for _, m := range page {
			s.take(ctx, m)
		}
		if read = inbox.Refs(page); len(page) > 0 && len(s.round.read) > 0 && time.Since(s.round.began) > deleteInterval {
			s.deleteRound(ctx)
		}
	}
}

func (s *service) take(ctx context.Context, m inbox.Message) {
	f, intact := messages.ParseFrame(m.Body)
	if m.Ref.Number > s.before.Place {
		if !intact {
			s.journal.Add(journal.Event{Kind: journal.Corrupt, Tag: f.Tag})
		}
		s.journal.Add(journal.Event{Kind: journal.Read, Tag: f.Tag, Place: m.Ref.Number})
	}
	if !s.KeepAll && f.ReplyAt == 0 { // one whose reply is held back would keep its whole round on the disk
		s.round.read = append(s.round.read, m.Ref)
	}
	earlier := s.before.Views[f.Stream]
	answered := earlier != nil && len(history.Runs{{f.Reply, f.Reply}}.Without(earlier.Replied)) == 0
	if intact && f.ReplyBytes > 0 && !answered {
		s.reply(ctx, m.Stream, f)
	}
}

// answers are replies to one stream that are saved together.
type answers struct {
	round *round // or nil, if the reply is held back
	saved chan struct{}

	mu     sync.Mutex
	frames []messages.Frame // nil once they are being saved
}

func (a *answers) join(r *round, f messages.Frame) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.round != r || f.ReplyAt > 0 || f.ReplyBytes > scenario.SmallLimit || a.frames == nil || len(a.frames) == mostAnswers {
		return false
	}
	a.frames = append(a.frames, f)
	return true
}

func (a *answers) take() (frames []messages.Frame) {
	a.mu.Lock()
	defer a.mu.Unlock()
	frames, a.frames = a.frames, nil
	return frames
}

// reply saves replies side by side, but one stream's in order. Those that wait for an earlier
// one share the next commit, or a busy stream would get only one for each of the inbox's beats.
func (s *service) reply(ctx context.Context, to inbox.StreamID, f messages.Frame) {
	previous, replies := s.replying[to], &s.round.replies
	if previous != nil && previous.join(s.round, f) {
		return
	}
	next := &answers{round: s.round, saved: make(chan struct{}), frames: []messages.Frame{f}}
	if s.replying[to] = next; f.ReplyAt > 0 {
		next.round, replies = nil, new(sync.WaitGroup)
	}
	replies.Add(1)
	s.tasks.Go(func() error {
		defer replies.Done()
		defer close(next.saved)
		if previous != nil {
			<-previous.saved
		}
		if f.ReplyAt > 0 && !traffic.Sleep(s.finish, time.Until(s.zero().Add(f.ReplyAt))) {
			return nil
		}
		return s.post(ctx, to, next.take())
	})
}

func (s *service) post(ctx context.Context, to inbox.StreamID, frames []messages.Frame) error {
	began, replies := time.Now(), make([]inbox.Outgoing, len(frames))
	for i, f := range frames {
		replies[i] = inbox.Outgoing{Stream: to, Body: f.Answer(time.Since(s.zero())), Key: strconv.Itoa(int(f.Number)), Erase: !s.KeepAll}
	}
	results, err := s.inbox.ReplyAll(ctx, replies)
	for i, result := range results {
		if result.Err != nil && !errors.Is(result.Err, inbox.ErrConflict) { // an earlier life's answer holds another time
			return result.Err
		}
		s.commits.Add(time.Since(began))
		s.journal.Add(journal.Event{Kind: journal.Posted, Tag: frames[i].Tag})
	}
	return err
}

// deleteRound frees the disk of what is read and answered, so that a long run fits on it. It leaves the last message to the next round.
func (s *service) deleteRound(ctx context.Context) {
	ended, last := s.round, len(s.round.read)-1
	next := &round{began: time.Now(), read: []inbox.Ref{ended.read[last]}}
	s.round = next
	next.replies.Add(1) // so that deletions keep their order
	s.tasks.Go(func() error {
		defer next.replies.Done()
		ended.replies.Wait()
		if err := s.journal.Sync(); err != nil {
			return err
		}
		for refs := range slices.Chunk(ended.read[:last], inbox.MaxPage) {
			if _, err := s.inbox.Next(ctx, s.consumer, inbox.Step{Shard: s.shard, Ack: refs, Delete: true, Limit: 1}); err != nil {
				return err
			}
		}
		return nil
	})
}
