package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// headStart is how long a shard has to answer before the next is asked too.
const headStart = 250 * time.Millisecond

// ErrIncomplete comes with the error of a shard that could not be read, while others had nothing.
// A caller that waits for messages may go on waiting.
var ErrIncomplete = errors.New("the shards that answer have no message, but not all answer")

// answer is what one read of a shard has found.
type answer struct {
	from int
	page []Entry
	err  error
}

// firstPage asks the shards in turn from one on, and returns the first page that has a message. It watches
// those that are empty until all have answered, so one that hangs holds up no other's messages.
func (store *Store) firstPage(ctx context.Context, first int, c consumer, step Step) ([]Entry, error) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, latest := make(chan answer), map[int]error{}
	for asked := 0; len(latest) < store.count; {
		var impatient <-chan time.Time
		if asked < store.count {
			shard := (first + asked) % store.count
			watchers.Go(func() { store.watch(ctx, shard, c, step, answers) })
			asked, impatient = asked+1, time.After(headStart)
		}
		select {
		case a := <-answers:
			if latest[a.from] = a.err; len(a.page) > 0 || errors.Is(a.err, ErrLargePage) {
				return a.page, a.err
			}
		case <-impatient:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	failures := slices.Collect(maps.Values(latest))
	err := cmp.Or(failures...)
	if err != nil && slices.Contains(failures, nil) {
		err = fmt.Errorf("%w: %w", ErrIncomplete, err)
	}
	return nil, err
}

// watch reads a shard whenever the store may have more, until it has a page or an error.
func (store *Store) watch(ctx context.Context, shard int, c consumer, step Step, answers chan<- answer) {
	for ctx.Err() == nil {
		grown := store.Grown(shard + 1)
		page, err := store.nextIn(ctx, shard, c, step)
		select {
		case answers <- answer{shard, page, err}:
		case <-ctx.Done():
		}
		if len(page) > 0 || err != nil {
			return
		}
		select {
		case <-grown:
		case <-ctx.Done():
		}
	}
}

// Grown returns a channel that is closed when Next may have more to return from a shard, or with 0 from any.
func (store *Store) Grown(shard int) <-chan struct{} {
	return store.grown[max(0, min(shard, store.count))].next() // Next refuses any other
}

func (c *common) hasGrown(shard int) {
	c.grown[0].raise()
	c.grown[1+shard].raise()
}

// signal wakes those who wait for it.
type signal struct {
	mu     sync.Mutex
	raised chan struct{} // made on demand
}

// next returns a channel that is closed when the signal is next raised.
func (s *signal) next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.raised == nil {
		s.raised = make(chan struct{})
	}
	return s.raised
}

func (s *signal) raise() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.raised != nil {
		close(s.raised)
		s.raised = nil
	}
}
