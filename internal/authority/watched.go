package authority

import (
	"context"
	"sync"
	"time"
)

// watched is a value whose changes can be waited for. The zero watched is ready for use.
type watched[T any] struct {
	mu      sync.Mutex
	current T
	changed chan struct{}
}

func (w *watched[T]) set(value T) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.changed != nil {
		close(w.changed)
	}
	w.current, w.changed = value, nil
}

// watch returns the value, and a channel that closes at the next set.
func (w *watched[T]) watch() (T, <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.changed == nil {
		w.changed = make(chan struct{})
	}
	return w.current, w.changed
}

func (w *watched[T]) value() T {
	value, _ := w.watch()
	return value
}

// pause waits for d or for wake, and reports whether ctx goes on.
func pause(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-time.After(d):
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
