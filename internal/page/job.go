package page

import (
	"context"
	"sync"
	"time"
)

// A job that has failed is tried again after a pause that doubles between these.
const firstPause, longestPause = time.Second, time.Minute

// job runs one kind of the conversation's calls whenever it is woken, and again until that succeeds.
type job struct {
	name  string
	woken chan struct{}
	once  bool // it is not tried again by itself

	mu        sync.Mutex // no run begins while it is held
	interrupt context.CancelFunc
}

func newJob(name string) *job {
	return &job{name: name, woken: make(chan struct{}, 1), interrupt: func() {}}
}

func (j *job) wake() {
	select {
	case j.woken <- struct{}{}:
	default:
	}
}

// suspend interrupts the job, and starts it again after do.
func (j *job) suspend(do func() error) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	defer j.wake()
	j.interrupt()
	return do()
}

// restart leaves a suspended job alone, since that starts again anyway.
func (j *job) restart() {
	if j.mu.TryLock() {
		defer j.mu.Unlock()
		j.interrupt()
		j.wake()
	}
}

func (j *job) run(life context.Context, work func(context.Context) error, report func(name string, err error)) {
	var retry <-chan time.Time
	for pause := firstPause; ; {
		select {
		case <-life.Done():
			return
		case <-j.woken:
		case <-retry:
		}
		ctx, cancel := context.WithCancel(life)
		j.mu.Lock()
		j.interrupt = cancel
		j.mu.Unlock()
		began := time.Now()
		err := work(ctx)
		if time.Since(began) >= longestPause { // following replies ends only with an error, however well it has gone
			pause = firstPause
		}
		if ctx.Err() != nil { // whoever has interrupted it wakes it again
			err = nil
		}
		if err != nil && !j.once {
			retry, pause = time.After(pause), min(2*pause, longestPause)
		} else {
			retry, pause = nil, firstPause
		}
		cancel()
		report(j.name, err)
	}
}
