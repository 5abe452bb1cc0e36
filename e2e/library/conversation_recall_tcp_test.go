package library_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// bufferingConn keeps what is written while its line is down, as the system does. Only a reset empties it.
type bufferingConn struct {
	net.Conn
	down          *atomic.Bool
	holds, resets atomic.Bool
	closed        chan struct{}
	closing       sync.Once
}

func (c *bufferingConn) Write(p []byte) (int, error) {
	if c.down.Load() {
		c.holds.Store(true)
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *bufferingConn) SetLinger(seconds int) error {
	c.resets.Store(seconds == 0)
	return nil
}

func (c *bufferingConn) Close() error {
	c.closing.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

func TestATunnelKeepsNothingOfALetterForADroppedKey(t *testing.T) {
	t.Parallel()
	p, phone := newSealedPost(t), new(radio)
	var conns sync.Map
	phone.noUDP.Store(true)
	p.client = newClient(t, func(cfg *lanternpost.Config) {
		phone.attach(cfg)
		dial := cfg.Dial
		cfg.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err == nil {
				conn = &bufferingConn{Conn: conn, down: &phone.noTCP, closed: make(chan struct{})}
				conns.Store(conn, nil)
			}
			return conn, err
		}
	})
	p.flushOffline(func() { phone.noTCP.Store(true) }, func() {})
	emptied := 0
	for each := range conns.Range {
		if conn := each.(*bufferingConn); conn.holds.Load() {
			select {
			case <-conn.closed:
				emptied++
			case <-testkit.Context(t).Done():
				t.Error("a connection still holds what it will send once the line returns")
			}
			if !conn.resets.Load() {
				t.Error("the system goes on sending what a closed connection holds")
			}
		}
	}
	if emptied == 0 {
		t.Error("no connection was emptied")
	}
}
