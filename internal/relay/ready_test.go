package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

type pipeConn struct {
	TCPConn
	pipe net.Conn
}

func (c pipeConn) Read(p []byte) (int, error)        { return c.pipe.Read(p) }
func (c pipeConn) Close() error                      { return c.pipe.Close() }
func (c pipeConn) SetReadDeadline(t time.Time) error { return c.pipe.SetReadDeadline(t) }

// keeping returns a relay that keeps a connection to an inbox whose handshake takes so long, and the inbox's ends.
func keeping(t *testing.T, handshake time.Duration) (*Relay, chan net.Conn) {
	r, accepted := new(Relay), make(chan net.Conn, 100)
	r.config.Dial = func(context.Context, string) (TCPConn, error) {
		time.Sleep(handshake)
		near, far := net.Pipe()
		accepted <- far
		return pipeConn{pipe: near}, nil
	}
	r.workers.Go(func() { r.keepOneReady(t.Context(), "inbox") })
	t.Cleanup(r.workers.Wait)
	time.Sleep(2 * time.Second)
	return r, accepted
}

func TestAReadyConnectionIsUsedOnceAndReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, accepted := keeping(t, distant)
		conn := r.ready.take("inbox")
		if conn == nil || r.ready.take("inbox") != nil {
			t.Fatal("it was not taken exactly once")
		}
		time.Sleep(time.Minute)
		go func() { _, _ = (<-accepted).Write([]byte("x")) }()
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			t.Errorf("the one that was taken ended: %v", err)
		}
		if _, err := (<-accepted).Read(make([]byte, 1)); !errors.Is(err, io.EOF) || r.ready.take("inbox") == nil {
			t.Errorf("its successor was not closed and replaced when it was old: %v", err)
		}
	})
}

func TestAReadyConnectionThatEndedIsNotUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, accepted := keeping(t, distant)
		_ = (<-accepted).Close()
		if time.Sleep(failedPause / 3); r.ready.take("inbox") != nil || len(accepted) > 0 {
			t.Error("it was used, or the inbox was called again at once")
		}
	})
}

func TestNoConnectionIsKeptToANearInbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, accepted := keeping(t, distant/2)
		if time.Sleep(10 * time.Minute); r.ready.take("inbox") != nil || len(accepted) != 1 {
			t.Errorf("it was called %d times", len(accepted))
		}
	})
}

func TestAConnectionIsReadyEvenWhileItIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, accepted := keeping(t, 4*distant)
		for range 5 * time.Minute / distant {
			if _, ready := r.ready.byAddress.Load("inbox"); !ready {
				t.Fatalf("none was ready after %d connections", len(accepted))
			}
			time.Sleep(distant)
		}
		if calls := len(accepted); calls < int(5*time.Minute/readyLife) || calls > int(10*time.Minute/readyLife) {
			t.Errorf("the inbox was called %d times", calls)
		}
	})
}
