package accept

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// lingering ends Accept before it has freed its port, as a real listener does.
type lingering struct {
	net.Listener
	closing chan struct{}
	freed   atomic.Bool
}

func (l *lingering) Accept() (net.Conn, error) {
	<-l.closing
	return nil, net.ErrClosed
}

func (l *lingering) Close() error {
	close(l.closing)
	time.Sleep(time.Second)
	l.freed.Store(true)
	return nil
}

func TestThePortIsFreeOnceServeHasReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		listener := &lingering{closing: make(chan struct{})}
		if err := Serve(ctx, listener, nil); err != nil || !listener.freed.Load() {
			t.Errorf("it returned %v, or too soon", err)
		}
		time.Sleep(time.Minute)
	})
}
