package inbox

import (
	"container/list"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// When every seat is taken, a newcomer gets that of a stranger who has had it for
	// strangerTenure, or else that of a known stream that has been idle for idleTenure.
	strangerTenure = 10 * time.Second
	idleTenure     = time.Minute
	// One seat in leavingPart is for connections that are being told that there is none.
	leavingPart = 16
	// With roomySeats, an idle connection from each distant exit of a large network takes under a quarter of them.
	roomySeats = 10_000
)

// occupant is a connection, as seats sees it. Its methods must not block.
type occupant interface {
	// dismiss tells the source that the inbox is crowded.
	dismiss()
	hangUp()
}

// seats bounds the open connections, and decides who gives way when they are all taken.
type seats struct {
	max, maxLeaving int

	crowd atomic.Int64 // of known streams, as one last came or was active; a session may read it under its own lock

	mu        sync.Mutex
	strangers list.List // in order of arrival
	known     list.List // least recently active first
	leaving   list.List
}

type seat struct {
	occupant
	since     time.Time
	queue     *list.List // nil once it has left
	element   *list.Element
	busyUntil atomic.Int64 // in Unix nanoseconds
}

// busyFor notes that a transfer is under way, so the seat is not idle for a while.
func (s *seat) busyFor(d time.Duration) {
	s.busyUntil.Store(max(s.busyUntil.Load(), time.Now().Add(d).UnixNano()))
}

// rest ends what busyFor has allowed for data on its way to the source.
func (s *seat) rest() {
	s.busyUntil.Store(min(s.busyUntil.Load(), time.Now().Add(idleTenure).UnixNano()))
}

func newSeats(connections int) *seats {
	leaving := max(1, connections/leavingPart)
	return &seats{max: max(1, connections-leaving), maxLeaving: leaving}
}

func (s *seat) move(to *list.List, now time.Time) {
	if s.queue != nil {
		s.queue.Remove(s.element)
	}
	s.queue, s.since = to, now
	if to != nil {
		s.element = to.PushBack(s)
	}
}

// take seats a new connection, or dismisses it.
func (s *seats) take(place *seat, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	place.move(&s.strangers, now)
	if s.strangers.Len()+s.known.Len() <= s.max {
		return
	}
	loser := place
	if stranger := first(&s.strangers); now.Sub(stranger.since) >= strangerTenure {
		loser = stranger
	} else if idle := s.idlest(now); idle != nil {
		loser = idle
	}
	loser.move(&s.leaving, now)
	loser.dismiss()
	if s.leaving.Len() > s.maxLeaving {
		oldest := first(&s.leaving)
		oldest.move(nil, now)
		oldest.hangUp()
	}
}

// idlest returns the known stream's seat that has been idle for longest, if that is long enough.
func (s *seats) idlest(now time.Time) *seat {
	for place := first(&s.known); place != nil && now.Sub(place.since) >= idleTenure; place = first(&s.known) {
		if place.busyUntil.Load() <= now.UnixNano() {
			return place
		}
		place.move(&s.known, now)
	}
	return nil
}

func first(queue *list.List) *seat {
	if queue.Len() == 0 {
		return nil
	}
	return queue.Front().Value.(*seat)
}

// active notes that a known stream has used its seat.
func (s *seats) active(place *seat, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if place.queue == &s.known {
		place.since = now
		s.known.MoveToBack(place.element)
	} else if place.queue == &s.strangers {
		place.move(&s.known, now)
	}
	s.crowd.Store(int64(s.known.Len()))
}

func (s *seats) leave(place *seat) {
	s.mu.Lock()
	defer s.mu.Unlock()
	place.move(nil, time.Time{})
}

func (s *seats) taken() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.strangers.Len() + s.known.Len() + s.leaving.Len()
}

// refillTime is how long all that are seated would take to come back, without crowding out those who send.
func (s *seats) refillTime() time.Duration {
	const coreTimeForOne = 2 * time.Millisecond // about four handshakes' worth
	return time.Duration(s.crowd.Load()) * coreTimeForOne / time.Duration(runtime.NumCPU())
}
