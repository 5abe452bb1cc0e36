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
	from *shard
	page []Entry
	err  error
}

// firstPage asks shards in turn, and returns the first page that has a message. It watches
// those that are empty until all have answered, so one that hangs holds up no other's messages.
func firstPage(ctx context.Context, shards []*shard, c consumer, limit int) ([]Entry, error) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, latest := make(chan answer), map[*shard]error{}
	for unasked := shards; len(latest) < len(shards); {
		var impatient <-chan time.Time
		if len(unasked) > 0 {
			s := unasked[0]
			watchers.Go(func() { s.watch(ctx, c, limit, answers) })
			unasked, impatient = unasked[1:], time.After(headStart)
		}
		select {
		case a := <-answers:
			if latest[a.from] = a.err; len(a.page) > 0 {
				return a.page, nil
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
func (s *shard) watch(ctx context.Context, c consumer, limit int, answers chan<- answer) {
	for ctx.Err() == nil {
		grown := s.grown.next()
		page, err := s.next(ctx, c, Step{Limit: limit})
		select {
		case answers <- answer{s, page, err}:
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

// Grown returns a channel that is closed when Next may have more to return.
func (store *Store) Grown() <-chan struct{} { return store.grown.next() }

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
