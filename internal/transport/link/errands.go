package link

import (
	"sync"

	"lanternpost/internal/base/clock"
)

// errands are tasks that goroutines have left for whoever next holds the lock. Thousands that each took
// it in turn would leave it idle for a wake-up each.
type errands struct {
	mu      sync.Mutex
	waiting []func()
	fetched bool // a goroutine is on its way to the lock

	running []func() // under the Endpoint's lock
}

// Post has a task run under the lock, which the caller must not hold. It may return before that.
func (e *Endpoint) Post(task func()) {
	q := &e.errands
	q.mu.Lock()
	fetched := q.fetched
	q.waiting, q.fetched = append(q.waiting, task), true
	q.mu.Unlock()
	if !fetched {
		e.Lock()
		defer e.Unlock()
		q.run(true)
	}
}

// run does all that wait. The one who was on its way to the lock says that it has arrived.
func (q *errands) run(arrived bool) {
	q.mu.Lock()
	q.running, q.waiting, q.fetched = q.waiting, q.running[:0], q.fetched && !arrived
	q.mu.Unlock()
	for _, task := range q.running {
		task()
	}
	clear(q.running)
}

type laterTask struct {
	run func()
	at  clock.Time
}

// Later is a timer for now: the task runs once the caller, who holds the lock, has finished.
func (e *Endpoint) Later(task func()) { e.later.Push(laterTask{task, e.now}) }

func (e *Endpoint) nextLater() clock.Time {
	if e.later.Len() == 0 {
		return clock.Never
	}
	return e.later.At(0).at
}
