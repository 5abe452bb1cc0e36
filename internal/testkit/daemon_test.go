package testkit

import (
	"context"
	"testing"
)

func TestADaemonOutlivesThoseThatStartedAfterIt(t *testing.T) {
	first := make(chan context.Context, 1)
	Daemon(t, func(ctx context.Context) error { first <- ctx; <-ctx.Done(); return nil })
	earlier := <-first
	t.Cleanup(func() { // where a later daemon would be stopped
		if earlier.Err() != nil {
			t.Error("it was stopped before its turn")
		}
	})
}
