package library_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// bufferingConn keeps what is written while its line is down, as the system does. Only a reset empties it.
type bufferingConn struct {
	net.Conn
	down          *atomic.Bool
	held          *atomic.Int64 // bytes, by all
	holds, resets atomic.Bool
	closed        chan struct{}
	closing       sync.Once
}

func (c *bufferingConn) Write(p []byte) (int, error) {
	if c.down.Load() {
		c.holds.Store(true)
		c.held.Add(int64(len(p)))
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
	expectEmptiedTunnels(t, func(p *post, cut func(), _ func() bool) { p.flushOffline(cut, func() {}) })
}

// Nothing would watch for a key that is dropped afterwards.
func TestATunnelKeepsNothingOfASealedLetterWhoseCallIsCancelled(t *testing.T) {
	t.Parallel()
	expectEmptiedTunnels(t, func(p *post, cut func(), isHeld func() bool) {
		talk := p.open()
		queue(talk, "first")
		testkit.Must(0, talk.Flush(testkit.Context(t)))
		cut()
		queue(talk, strings.Repeat("secret", 1000))
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			for ctx.Err() == nil && !isHeld() {
				time.Sleep(time.Millisecond)
			}
			cancel()
		}()
		if talk.Flush(ctx) == nil {
			t.Fatal("it was sent")
		}
	})
}

func TestCancellingASealedLetterCostsAnotherConversationInItsTunnelNothing(t *testing.T) {
	t.Parallel()
	phone, ctx := new(radio), testkit.Context(t)
	phone.noUDP.Store(true)
	cancelled := newSealedPost(t)
	cancelled.client = newClient(t, phone.attach)
	other := *cancelled
	other.cfg.Path += "2"
	brief, cancel := context.WithCancel(ctx)
	cancelled.cfg.OnProgress = func(progress lanternpost.Progress) {
		if progress.Done > 0 {
			cancel()
		}
	}
	path := filepath.Join(t.TempDir(), "big")
	testkit.Must(0, os.WriteFile(path, testkit.Random(4<<20), 0o600))
	upload := func() lanternpost.Letter {
		return lanternpost.Letter{Key: testkit.NewKey(), Files: []lanternpost.Enclosure{{Path: path}}}
	}
	talk, sent := other.open(), make(chan error, 1)
	go func() { sent <- talk.Send(ctx, upload(), nil) }()
	if cancelled.open().Send(brief, upload(), nil) == nil {
		t.Error("the cancelled letter was saved")
	}
	if err := <-sent; err != nil {
		t.Error(err)
	} else if held := other.held(); len(held) != 1 {
		t.Errorf("the other conversation has %d files", len(held))
	}
}

// expectEmptiedTunnels has send write a letter to a tunnel whose line it has cut.
func expectEmptiedTunnels(t *testing.T, send func(p *post, cut func(), isHeld func() bool)) {
	p, phone := newSealedPost(t), new(radio)
	var conns sync.Map
	var held atomic.Int64
	phone.noUDP.Store(true)
	p.client = newClient(t, func(cfg *lanternpost.Config) {
		phone.attach(cfg)
		dial := cfg.Dial
		cfg.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err == nil {
				conn = &bufferingConn{Conn: conn, down: &phone.noTCP, held: &held, closed: make(chan struct{})}
				conns.Store(conn, nil)
			}
			return conn, err
		}
	})
	send(p, func() { phone.noTCP.Store(true) }, func() bool { return held.Load() > 6000 })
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
