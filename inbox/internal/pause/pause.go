// Package pause waits between the steps of the inbox's work in the background.
package pause

import (
	"context"
	"time"
)

// For waits for a time, or until ctx ends. It reports whether the work goes on.
func For(ctx context.Context, length time.Duration) bool {
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// ToBeat returns the time until the clock next shows a multiple of a period, which is from a half to one and a half of those.
// Waking an idle process costs more than a heartbeat does, so all that send one, on every machine, do best to wake together.
func ToBeat(period time.Duration) time.Duration {
	now := time.Now()
	return now.Round(period).Add(period).Sub(now)
}
