package bridge

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"lanternpost/internal/transport/bridge/wire"
)

const (
	// The first bridge has headStart to itself, so that the network sees no other while it works.
	// Each later one has laterStart, unless it fails sooner.
	headStart, laterStart = time.Second, 250 * time.Millisecond
	// A bridge's tries get more time, for slow transports, and come less often.
	firstTimeout, longestTimeout = 5 * time.Second, 40 * time.Second
	firstPause, longestPause     = 250 * time.Millisecond, 8 * time.Second
	// A search is given up once links have sent nothing for this long.
	unwanted = 30 * time.Second
)

// search tries every bridge again and again, each in its own time, until one greets.
type search struct {
	ctx     context.Context
	cancel  context.CancelFunc
	waiting chan wire.Datagram // the newest that were written meanwhile
	repeats repeats            // of those
}

// keep needs Socket.mu.
func (h *search) keep(d wire.Datagram) {
	if len(h.waiting) == cap(h.waiting) {
		<-h.waiting
	}
	h.waiting <- d
}

// wait reports whether the search goes on, after a time or once sooner has closed.
func (h *search) wait(d time.Duration, sooner <-chan struct{}) bool {
	select {
	case <-time.After(d):
	case <-sooner:
	case <-h.ctx.Done():
	}
	return h.ctx.Err() == nil
}

// outlasts reports whether the search goes on once all these tries have failed.
func (h *search) outlasts(tries []chan struct{}) bool {
	for _, failed := range tries {
		h.wait(longestTimeout, failed)
	}
	return h.ctx.Err() == nil
}

func doubled(d time.Duration, times int, most time.Duration) time.Duration {
	return min(d<<min(times, 8), most)
}

// pauseAfter is partly random, so that a restarted bridge's users do not all come at once.
func pauseAfter(failures int) time.Duration {
	if failures == 0 {
		return 0
	}
	half := doubled(firstPause, failures-1, longestPause) / 2
	return half + rand.N(half)
}

// beginSearch does nothing if one is under way. It needs mu.
func (s *Socket) beginSearch() {
	if s.search != nil || s.ctx.Err() != nil {
		return
	}
	h := &search{waiting: make(chan wire.Datagram, queueLength), repeats: repeats{}}
	h.ctx, h.cancel = context.WithCancel(s.ctx)
	s.search = h
	first, rounds, failed := s.next, s.rounds(), make([]chan struct{}, len(s.ways))
	disappointed := make([]bool, len(s.ways))
	for i, w := range s.ways {
		disappointed[i] = s.conn != nil && s.conn.way == i || errors.Is(w.problem, errNothingPasses) || errors.Is(w.problem, errHungUp)
	}
	s.workers.Go(func() {
		var lastFailed chan struct{}
		for i, pause := 0, pauseAfter(rounds); i < len(s.ways) && h.wait(pause, lastFailed); i++ {
			way := (first + i) % len(s.ways)
			if disappointed[way] && !h.outlasts(failed[:i]) { // it would greet again, and so end the try of a slower one
				return
			}
			failed[i] = make(chan struct{})
			s.workers.Go(func() { s.keepTrying(h, way, rounds, sync.OnceFunc(func() { close(failed[i]) })) })
			if lastFailed, pause = failed[i], laterStart; i == 0 {
				pause = headStart
			}
		}
	})
}

// endSearch needs mu.
func (s *Socket) endSearch() {
	if s.search != nil {
		s.search.cancel()
		s.search = nil
	}
}

func (s *Socket) keepTrying(h *search, way, rounds int, failed func()) {
	for tries := 0; h.wait(pauseAfter(tries), nil); tries++ {
		c, err := connect(h.ctx, s.ways[way].open, doubled(firstTimeout, rounds+tries, longestTimeout))
		if err == nil {
			c.way = way
			s.found(h, c)
			return
		}
		s.mu.Lock()
		if s.search == h {
			if s.ways[way].problem = err; time.Since(s.writtenAt) > unwanted {
				s.endSearch()
			}
		}
		s.mu.Unlock()
		s.changed()
		failed()
	}
}

// found adopts a connection, unless its search has ended.
func (s *Socket) found(h *search, c *connection) {
	s.mu.Lock()
	wanted, isFirst := s.search == h, s.route == 0
	if wanted {
		c.repeats = h.repeats.leave()
		s.adopt(c, h.waiting)
	}
	s.mu.Unlock()
	if !wanted {
		_ = c.stream.Close()
		return
	}
	s.changed()
	if !isFirst {
		s.moved()
	}
}
