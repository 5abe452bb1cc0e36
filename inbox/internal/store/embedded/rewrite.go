package embedded

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// rewrites are the compactions that one opening of Pebble has been asked for. Pebble 2.1.7 panics if it
// is about to start one that has been cancelled. So a caller that gives up leaves its own to go on, and
// those that are left are cancelled only once Pebble is closed.
type rewrites struct {
	open    context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func newRewrites() *rewrites {
	r := new(rewrites)
	r.open, r.cancel = context.WithCancel(context.Background())
	return r
}

// run compacts some keys. Pebble may be closed once it has returned.
func (r *rewrites) run(ctx context.Context, db *pebble.DB, first, end []byte) error {
	done, begun := make(chan error, 1), make(chan struct{})
	begin := sync.OnceFunc(func() { close(begun) })
	r.running.Go(func() {
		defer begin()
		done <- db.Compact(watched{r.open, begin}, first, end, false)
	})
	<-begun // up to its first wait, Compact needs an open database
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *rewrites) end() {
	r.cancel()
	r.running.Wait()
}

// watched is a context that tells when it is waited on.
type watched struct {
	context.Context
	tell func()
}

func (w watched) Done() <-chan struct{} {
	w.tell()
	return w.Context.Done()
}
