package conversation

import (
	"context"
	"sync"
)

// filesAtOnce travel together, since a small download costs mostly round trips.
const filesAtOnce = 500

// job moves one file.
type job struct {
	// move runs beside other jobs' moves.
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
