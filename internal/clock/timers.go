// Package clock gives single-threaded code its time and its timers.
package clock

import (
	"container/heap"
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
type Timers struct{ running timerHeap }

// WakeBy makes t wake w no later than due.
func (s *Timers) WakeBy(t *Timer, w Waker, due Time) {
	switch {
	case due == Never:
	case t.place == 0:
		t.waker, t.due = w, due
		heap.Push(&s.running, t)
	case due < t.due:
		t.due = due
		heap.Fix(&s.running, t.place-1)
	}
}

// Stop stops t if it runs.
func (s *Timers) Stop(t *Timer) {
	if t.place != 0 {
		heap.Remove(&s.running, t.place-1)
	}
}

// Next returns the earliest deadline.
func (s *Timers) Next() Time {
	if len(s.running) == 0 {
		return Never
	}
	return s.running[0].due
}

// Fire wakes the timers that are due. One that is set for the past waits for the
// next call at worst, so a Waker cannot spin here.
func (s *Timers) Fire(now Time) {
	for left := len(s.running); left > 0 && s.Next() <= now; left-- {
		heap.Pop(&s.running).(*Timer).waker.Wake(now)
	}
}

type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].due < h[j].due }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (h *timerHeap) Push(x any) {
	t := x.(*Timer)
	*h = append(*h, t)
	t.place = len(*h)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.place = nil, (*h)[:last], 0
	return t
}
