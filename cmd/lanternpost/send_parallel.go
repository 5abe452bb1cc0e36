package main

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"lanternpost/internal/message"
)

// A small download costs mostly round trips, so this many travel at once. A larger one fills the line, and goes alone.
const filesAtOnce, smallFile = 500, message.SmallFile

// job moves one file.
type job struct {
	alone bool
	// move runs beside other jobs' moves, unless alone is set.
	move func(context.Context) error
	// finish is given move's outcome. It runs on the caller's goroutine, after that of every earlier job.
	finish func(error) error
}

// runJobs stops at the first error from a finish, and returns it.
func runJobs(ctx context.Context, jobs []job) error {
	ctx, cancel := context.WithCancel(ctx)
	var moving sync.WaitGroup
	defer moving.Wait()
	defer cancel()
	places, outcomes := semaphore.NewWeighted(filesAtOnce), make([]chan error, len(jobs))
	for i := range outcomes {
		outcomes[i] = make(chan error, 1)
	}
	moving.Go(func() {
		for i, job := range jobs {
			if err := places.Acquire(ctx, job.places()); err != nil {
				outcomes[i] <- err
				continue
			}
			moving.Go(func() {
				outcomes[i] <- job.move(ctx)
				if !job.alone {
					places.Release(job.places())
				}
			})
		}
	})
	for i, job := range jobs {
		if err := job.finish(<-outcomes[i]); err != nil {
			return err
		} else if job.alone { // only now, or the next would show its progress over this one's outcome
			places.Release(job.places())
		}
	}
	return nil
}

func (j job) places() int64 {
	if j.alone {
		return filesAtOnce
	}
	return 1
}
