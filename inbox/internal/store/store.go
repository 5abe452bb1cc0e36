// Package store is an inbox's durable state: what makes a message count once,
// and what the service reads. The rules are written once, over any kv.DB.
package store

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

const (
	maxGroup = 4096 // operations in one commit
	// A commit takes about groupBytes of small operations, and then as much of
	// those over bulkSize, since all wait for the one sync.
	groupBytes = 1 << 20
	bulkSize   = 32 << 10

	// While sources write at the same time, they share a commit every gatherFor, unless they
	// fill a quarter of one. A commit costs far more CPU than a message does.
	gatherFor = 5 * time.Millisecond

	commitTimeout = 10 * time.Second
)

// Errors that the service may meet.
var (
	ErrNotFound = errors.New("no such stream, message, reply or attachment")
	ErrConflict = errors.New("this key was used for a different reply")
	ErrClosed   = errors.New("the inbox is closed")
	ErrInvalid  = errors.New("bad request")
)

// Limits are an operator's bounds on the store.
type Limits struct {
	Quota     int64         // bytes that one stream may hold
	Capacity  int64         // bytes that all streams may hold
	Reserve   int64         // bytes to leave free on the disk
	Retention time.Duration // how long a message or a reply is kept
	Burst     int           // the most new streams that are admitted at once without work
}

// Options are all required.
type Options struct {
	Limits
	Clocks
	Logger *slog.Logger
	// OnEvent hears what sources do, through any process. It must not block.
	OnEvent func(Event)
	// OnReply hears that a stream may have a new reply, or with the zero ID that
	// anything may have changed. It must not block.
	OnReply func(message.StreamID)
}

// Store is safe for concurrent use. Nothing that it returns can be undone by a crash.
type Store struct {
	Options
	db      kv.DB
	groups  grouper
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	stopped chan struct{} // closed when no more operations will finish
	fresh   bool
	deleted atomic.Bool // since the last Reclaim, something was deleted
	short   atomic.Bool // and something was refused for want of disk

	reclaiming  sync.Mutex
	nextReclaim time.Duration // by Uptime

	// Owned by the commit loop.
	head      Cursor // as last seen
	unbroken  bool   // the store cannot have been restored since the last commit
	failing   bool
	clock     steadyClock
	admission admission

	mu    sync.Mutex
	grown chan struct{} // closed when the log may have grown; made on demand
}

type operation struct {
	expect []key
	bytes  int
	source message.StreamID // zero for the service
	apply  func(*txn)
	done   chan error
}

// Open starts a store on db, which it closes when it is closed or fails to open.
func Open(ctx context.Context, db kv.DB, options Options) (*Store, error) {
	s := &Store{
		Options: options,
		db:      db,
		groups:  newGrouper(),
		stopped: make(chan struct{}),
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.running.Go(s.commitLoop)
	s.running.Go(func() { db.Listen(s.ctx, s.heard) })
	fresh, err := transact(ctx, s, operation{}, func(t *txn) (bool, error) { return t.before.Version == 0, nil })
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.fresh = fresh
	s.deleted.Store(!s.fresh) // the last process may have ended before it could reclaim
	return s, nil
}

// Fresh reports whether Open found the database empty.
func (s *Store) Fresh() bool { return s.fresh }

// Close stops the store. No other call may be in progress.
func (s *Store) Close() error {
	s.stop()
	s.running.Wait()
	return s.db.Close()
}

// transact runs apply in the next commit, and returns once that is durable. An
// error from apply does not undo its writes.
func transact[T any](ctx context.Context, s *Store, op operation, apply func(*txn) (T, error)) (none T, _ error) {
	var result T
	var refusal error
	op.apply = func(t *txn) { result, refusal = apply(t) }
	op.done = make(chan error, 1)
	queue := s.groups.queueFor(&op)
	for {
		select {
		case queue <- &op:
			queue = nil
		case err := <-op.done:
			if err != nil {
				return none, err
			}
			return result, refusal
		case <-ctx.Done():
			return none, context.Cause(ctx)
		case <-s.stopped:
			return none, ErrClosed
		}
	}
}

// update is transact, for a change without a result.
func (s *Store) update(ctx context.Context, op operation, apply func(*txn) error) error {
	_, err := transact(ctx, s, op, func(t *txn) (any, error) { return nil, apply(t) })
	return err
}

// commitLoop lets a crowd share one sync. A lone message waits for no timer.
func (s *Store) commitLoop() {
	defer close(s.stopped)
	for s.ctx.Err() == nil {
		group := s.groups.next(s.ctx.Done())
		if len(group) == 0 {
			continue
		}
		applied, err := s.commit(group)
		for !applied && err == nil {
			applied, err = s.commit(group)
		}
		if err != nil && s.ctx.Err() == nil && !s.failing {
			s.Logger.Error("the store failed; nothing is acknowledged until it recovers", "error", err)
		} else if err == nil && s.failing {
			s.Logger.Info("the store has recovered")
		}
		s.failing = err != nil
		for _, op := range group {
			op.done <- err
		}
	}
}

// commit applies a group in one transaction. If the store is of an older format, it
// makes one step of the upgrade instead.
func (s *Store) commit(group []*operation) (applied bool, _ error) {
	ctx, cancel := context.WithTimeout(s.ctx, commitTimeout)
	defer cancel()
	free, err := s.db.Free()
	if err != nil {
		return false, err
	}
	expect := [][]byte{in(tableHeader)}
	for _, op := range group {
		for _, k := range op.expect {
			expect = append(expect, k)
		}
	}
	var t *txn
	err = s.db.Update(ctx, expect, func(tx kv.Tx) error {
		t = begin(ctx, tx, s.Limits, free)
		if t.err != nil {
			return t.err
		}
		s.unbroken = s.unbroken && !tx.Interrupted() && t.Head >= s.head
		if t.Upgrading {
			t.upgrade(s.Now())
			return t.finish()
		}
		t.earliest, t.now = s.clock.read(t.Clock, s.Now(), s.Uptime())
		if !s.unbroken {
			s.restart(t)
		}
		for _, op := range group {
			op.apply(t)
		}
		applied = true
		return t.finish()
	})
	if err != nil {
		return false, err
	}
	if t.deleted {
		s.deleted.Store(true)
	}
	if t.short {
		s.short.Store(true)
	}
	if applied {
		s.head, s.unbroken = t.Head, true
	}
	for _, topic := range t.topics {
		s.heard(topic)
	}
	return applied, nil
}

// restart begins the first transaction since a moment at which the store could have
// been replaced by an old copy, or by an empty one.
func (s *Store) restart(t *txn) {
	if t.Head < s.head {
		s.Logger.Error("the store has gone back in time, and has lost messages that were acknowledged")
	}
	t.endTerm(s.Now())
	if t.Clock.Time == 0 {
		t.Clock = s.clock.record()
		t.Seeds = [2][16]byte{randomID(), randomID()}
	}
	t.topics = append(t.topics, topicUnknown)
}

// Grown returns a channel that is closed when there may be more to read.
func (s *Store) Grown() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.grown == nil {
		s.grown = make(chan struct{})
	}
	return s.grown
}
