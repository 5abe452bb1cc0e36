package testkit

import (
	"context"
	"errors"
	"testing"
)

// Daemon runs until stop is called or the test ends. The last to start is then the first to stop, so a
// service never outlives its inbox. The test's own context would end them in any order.
// The test fails if the daemon ends by itself, or stops with an error other than its context's.
func Daemon(t testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(t.Context()))
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := run(ctx); ctx.Err() == nil || err != nil && !errors.Is(err, context.Canceled) {
			t.Errorf("a daemon ended: %v", err)
		}
	}()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	return stop
}
