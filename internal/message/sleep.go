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
	z.each(func(s *Stream) {
		s.doze()
		s.announce()
	})
}

// Test has each stream ping its inbox now, or dial if it is between two attempts.
func (z *Sleep) Test() {
	z.each(func(s *Stream) {
		if c := s.serving; c != nil {
			c.obey(c.monitor.hurry(c.see()), nil)
		} else {
			s.hurried.Store(true)
		}
	})
}

// each calls do with a stream's lock held, and then has the stream look again.
func (z *Sleep) each(do func(*Stream)) {
	z.mu.Lock()
	streams := slices.Collect(maps.Keys(z.streams))
	z.mu.Unlock()
	for _, s := range streams {
		s.mu.Lock()
		do(s)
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
func (ch *channel) sleepy() bool { return ch.route.Sleep.IsSet() && ch.cargo.load().idle }

// doze is called with the lock held. It closes the connection and the spare circuits that sleep makes needless.
func (ch *channel) doze() {
	if !ch.sleepy() {
		return
	}
	if ch.awake != nil {
		ch.fallAsleep()
	}
	if ch.carrier != nil {
		go ch.carrier.raw.Close() // outside the lock, since it may wait for a write
	}
}

// keepingContext is called with the lock held. What it returns lasts until the stream sleeps or ends.
func (ch *channel) keepingContext() context.Context {
	if ch.awake == nil || ch.awake.Err() != nil {
		ch.awake, ch.fallAsleep = context.WithCancel(ch.ctx)
	}
	return ch.awake
}

// awaitWaking returns once the stream needs a connection. What it returns lasts for as long as it does.
func (ch *channel) awaitWaking(ctx context.Context) (awake context.Context, _ error) {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if ch.sleepy() {
		ch.trouble = errSlept
	}
	err := ch.await(ctx, func() bool { return !ch.sleepy() })
	ch.listing = true
	return ch.keepingContext(), err
}

// listed is the route's Listed, which it gives up if the stream falls asleep meanwhile.
func (ch *channel) listed(ctx context.Context) (prekeys [][]byte, now time.Time, _ error) {
	awake, err := ch.awaitWaking(ctx)
	if err != nil || ch.route.Listed == nil {
		return nil, now, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(awake, cancel)()
	if prekeys, now, err = ch.route.Listed(ctx); err != nil && awake.Err() != nil {
		err = errSlept
	}
	return prekeys, now, err
}
