package message

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// errSlept is why a stream that has just woken is not connected.
var errSlept = errors.New("the stream gave up its connection to sleep")

// Sleep lets a device's radio rest. While it is set, a stream with nothing to send gives up its
// connection, and makes no other. The zero value is awake.
type Sleep struct {
	asleep atomic.Bool

	mu      sync.Mutex
	streams map[*Stream]bool
}

// Set puts the streams to sleep, or wakes them.
func (z *Sleep) Set(asleep bool) {
	if z.asleep.Swap(asleep) == asleep {
		return
	}
	z.mu.Lock()
	streams := slices.Collect(maps.Keys(z.streams))
	z.mu.Unlock()
	for _, s := range streams {
		s.mu.Lock()
		s.doze()
		s.announce()
		s.wakeWriter()
		s.mu.Unlock()
	}
}

// IsSet reports whether the streams are to sleep. A nil Sleep never is.
func (z *Sleep) IsSet() bool { return z != nil && z.asleep.Load() }

func (z *Sleep) add(s *Stream) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.streams == nil {
		z.streams = map[*Stream]bool{}
	}
	z.streams[s] = true
	context.AfterFunc(s.ctx, func() {
		z.mu.Lock()
		defer z.mu.Unlock()
		delete(z.streams, s)
	})
}

// sleepy is called with the lock held. It reports whether the stream should do without a connection.
func (s *Stream) sleepy() bool { return s.route.Sleep.IsSet() && s.idle() }

// idle is called with the lock held. It reports whether the stream's user waits for nothing but replies.
func (s *Stream) idle() bool {
	return len(s.queue) == 0 && !s.keepDue() && !s.askingAgain && s.polls == 0
}

// doze is called with the lock held. It closes the connection and the spare circuits that sleep makes needless.
func (s *Stream) doze() {
	if !s.sleepy() {
		return
	}
	if s.awake != nil {
		s.fallAsleep()
	}
	if s.carrier != nil {
		go s.carrier.raw.Close() // outside the lock, since it may wait for a write
	}
}

// keepingContext is called with the lock held. What it returns lasts until the stream sleeps or ends.
func (s *Stream) keepingContext() context.Context {
	if s.awake == nil || s.awake.Err() != nil {
		s.awake, s.fallAsleep = context.WithCancel(s.ctx)
	}
	return s.awake
}

// awaitWaking returns once the stream needs a connection. What it returns lasts for as long as it does.
func (s *Stream) awaitWaking(ctx context.Context) (awake context.Context, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sleepy() {
		s.trouble = errSlept
	}
	err := s.await(ctx, func() bool { return !s.sleepy() })
	s.listing = true
	return s.keepingContext(), err
}

// listed is the route's Listed, which it gives up if the stream falls asleep meanwhile.
func (s *Stream) listed(ctx context.Context) (prekeys [][]byte, now time.Time, _ error) {
	awake, err := s.awaitWaking(ctx)
	if err != nil || s.route.Listed == nil {
		return nil, now, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(awake, cancel)()
	if prekeys, now, err = s.route.Listed(ctx); err != nil && awake.Err() != nil {
		err = errSlept
	}
	return prekeys, now, err
}
