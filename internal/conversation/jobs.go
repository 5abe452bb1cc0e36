package conversation

import (
	"context"
	"slices"
	"sync"
)

// A small download costs mostly round trips, so this many travel at once. A larger one fills the line, and goes alone.
const filesAtOnce = 500

// job moves one file.
type job struct {
	alone bool
	// move runs beside other jobs' moves, unless alone is set.
	move func(context.Context) error
	// finish is given move's outcome. It runs on the caller's goroutine, after that of every earlier job.
	finish func(error) error
}

// runJobs stops at the first error from a finish, and returns it.
func runJobs(ctx context.Context, jobs []job) (err error) {
	for len(jobs) > 0 && err == nil {
		together := len(jobs)
		if alone := slices.IndexFunc(jobs, func(j job) bool { return j.alone }); alone >= 0 {
			together = max(alone, 1)
		}
		err, jobs = runTogether(ctx, jobs[:together]), jobs[together:]
	}
	return err
}

func runTogether(ctx context.Context, jobs []job) error {
	ctx, cancel := context.WithCancel(ctx)
	var moving sync.WaitGroup
	defer moving.Wait()
	defer cancel()
	places, outcomes := make(chan struct{}, filesAtOnce), make([]chan error, len(jobs))
	for i := range outcomes {
		outcomes[i] = make(chan error, 1)
	}
	moving.Go(func() {
		for i, job := range jobs {
			select {
			case places <- struct{}{}:
				moving.Go(func() { outcomes[i] <- job.move(ctx); <-places })
			case <-ctx.Done():
				outcomes[i] <- ctx.Err()
			}
		}
	})
	for i, job := range jobs {
		if err := job.finish(<-outcomes[i]); err != nil {
			return err
		}
	}
	return nil
}
