// Package clock gives single-threaded code its time and its timers.
package clock

import (
	"math"
	"time"
)

// Time is the time since some start of the caller's.
type Time = time.Duration

// Never is later than any deadline.
const Never = Time(math.MaxInt64)

// lazyGrid lines up deadlines that can wait, so that they share a wake-up.
const lazyGrid = 10 * time.Millisecond

// Lazy rounds a deadline up to the next shared wake-up.
func Lazy(t Time) Time {
	if t == Never {
		return t
	}
	return (t + lazyGrid - 1) / lazyGrid * lazyGrid
}

// Waker is what a Timer wakes. It may be woken early, so it checks its own
// deadlines and sets its timer again.
type Waker interface{ Wake(now Time) }

// Timer is embedded in its Waker. The zero value is stopped.
type Timer struct {
	waker Waker
	due   Time
	place int // in the heap, plus one
}

// Timers is a set of running timers.
type Timers struct{ heap []running }

// running repeats a timer's deadline, so that ordering thousands of them does not
// touch each one's memory. For the same reason the heap is wide.
type running struct {
	due   Time
	timer *Timer
}

const children = 4

// WakeBy makes t wake w no later than due.
func (s *Timers) WakeBy(t *Timer, w Waker, due Time) {
	if due == Never || t.place != 0 && due >= t.due {
		return
	}
	if t.place == 0 {
		s.heap = append(s.heap, running{})
		t.waker, t.place = w, len(s.heap)
	}
	t.due = due
	s.settle(t.place-1, running{due, t})
}

// Stop stops t if it runs.
func (s *Timers) Stop(t *Timer) {
	if t.place == 0 {
		return
	}
	hole, end := t.place-1, len(s.heap)-1
	last := s.heap[end]
	s.heap[end], s.heap, t.place = running{}, s.heap[:end], 0
	if hole < end {
		s.settle(hole, last)
	}
}

// settle moves a hole up or down the heap to where r belongs, and fills it.
func (s *Timers) settle(hole int, r running) {
	for hole > 0 && s.heap[(hole-1)/children].due > r.due {
		hole = s.fill(hole, (hole-1)/children)
	}
	for first := hole*children + 1; first < len(s.heap); first = hole*children + 1 {
		least := first
		for i := first + 1; i < min(first+children, len(s.heap)); i++ {
			if s.heap[i].due < s.heap[least].due {
				least = i
			}
		}
		if s.heap[least].due >= r.due {
			break
		}
		hole = s.fill(hole, least)
	}
	s.heap[hole], r.timer.place = r, hole+1
}

func (s *Timers) fill(hole, from int) (newHole int) {
	s.heap[hole] = s.heap[from]
	s.heap[hole].timer.place = hole + 1
	return from
}

// Next returns the earliest deadline.
func (s *Timers) Next() Time {
	if len(s.heap) == 0 {
		return Never
	}
	return s.heap[0].due
}

// FireUpTo wakes the timers that were due by a time no later than now. One that is set for
// the past waits for the next call at worst, so a Waker cannot spin here.
func (s *Timers) FireUpTo(due, now Time) {
	for left := len(s.heap); left > 0 && s.Next() <= due; left-- {
		t := s.heap[0].timer
		s.Stop(t)
		t.waker.Wake(now)
	}
}
