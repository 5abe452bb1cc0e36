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
