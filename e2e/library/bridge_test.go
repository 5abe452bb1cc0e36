package library_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/bridge/forwarder"
	"lanternpost/internal/transport/frame"
)

// front is a pluggable transport that is running already, and leads to a bridge of its own.
type front struct {
	address string
	hangs   atomic.Bool
	open    atomic.Int64

	pause                  atomic.Int64 // after each frame
	largestUp, largestDown atomic.Int64
}

// pass copies frames of up to largest bytes, or if that is 0, all of them.
func (f *front) pass(to, from net.Conn, largest *atomic.Int64) {
	for frames := frame.NewReader(from); ; time.Sleep(time.Duration(f.pause.Load())) {
		kind, body, err := frame.Read(frames)
		if limit := largest.Load(); err == nil && !f.hangs.Load() && (limit == 0 || int64(len(body)) <= limit) {
			_, err = to.Write(frame.Append(nil, kind, body))
		}
		if err != nil {
			return
		}
	}
}

func newFront(t *testing.T) *front {
	bridge := &forwarder.Forwarder{IsEntry: func(addr netip.AddrPort) bool { return addr.Addr().IsLoopback() }, Max: 100}
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	testkit.Daemon(t, func(ctx context.Context) error { return bridge.ServePlain(ctx, listener) })
	f := new(front)
	f.address = "socks5://" + testkit.Serve(t, func(conn *net.TCPConn) {
		f.open.Add(1)
		defer f.open.Add(-1)
		_, _ = io.WriteString(conn, "\x05\x00"+"\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00")
		_, _ = io.CopyN(io.Discard, conn, 3+10)
		if far, err := net.Dial("tcp", listener.Addr().String()); err == nil {
			defer far.Close()
			go f.pass(conn, far, &f.largestDown)
			f.pass(far, conn, &f.largestUp)
		}
	})
	return f
}

func bridgedClient(t *testing.T, first, second string) *lanternpost.Client {
	l := new(leaks)
	t.Cleanup(func() {
		if l.count.Load() > 0 {
			t.Errorf("%d datagrams or connections went around the bridges", l.count.Load())
		}
	})
	return newClient(t, func(cfg *lanternpost.Config) {
		l.watch(cfg, "")
		cfg.Bridges = []string{"first 192.0.2.1:443", "second 192.0.2.2:443"}
		cfg.Transports = map[string]string{"first": first, "second": second}
	})
}

func TestAConnectionOutlivesAHangingBridge(t *testing.T) {
	t.Parallel()
	first, second := newFront(t), newFront(t)
	second.hangs.Store(true)
	c := bridgedClient(t, first.address, second.address)
	conn := dialEcho(t, c)
	testkit.CheckEcho(t, conn, 1<<20)
	first.hangs.Store(true)
	second.hangs.Store(false)
	testkit.CheckEcho(t, conn, 1<<20)
	if status := c.Status(); !status.Tunnelled || second.open.Load() == 0 {
		t.Errorf("%+v", status)
	}
}

func TestAConnectionOutlivesABridgeThatDropsLargePackets(t *testing.T) {
	t.Parallel()
	for _, direction := range []string{"up", "down"} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			first := newFront(t)
			conn := dialEcho(t, bridgedClient(t, first.address, newFront(t).address))
			testkit.CheckEcho(t, conn, 100)
			map[string]*atomic.Int64{"up": &first.largestUp, "down": &first.largestDown}[direction].Store(600)
			testkit.CheckEcho(t, conn, 1<<20)
		})
	}
}

// Five packets a second are too many to pass for a bridge that chokes, and too few to carry this in time.
// Its limit is in real time, so other tests do not run beside it.
func TestAConnectionLeavesABridgeThatTrickles(t *testing.T) {
	slow := newFront(t)
	conn := dialEcho(t, bridgedClient(t, slow.address, newFront(t).address))
	testkit.CheckEcho(t, conn, 100)
	slow.pause.Store(int64(200 * time.Millisecond))
	defer time.AfterFunc(30*time.Second, func() { _ = conn.Close() }).Stop()
	testkit.CheckEcho(t, conn, 1<<20)
}

func TestASleepingClientLeavesItsBridge(t *testing.T) {
	t.Parallel()
	f := newFront(t)
	c := bridgedClient(t, f.address, f.address)
	_ = dialEcho(t, c).Close()
	c.Sleep()
	testkit.Eventually(t, "the connection's end", func() bool { return f.open.Load() == 0 })
	c.Wake()
	dialEcho(t, c)
}

func TestBridgesThatFailAreNamedAndNotPassedBy(t *testing.T) {
	t.Parallel()
	dead := "socks5://" + testkit.UnusedAddress()
	c := bridgedClient(t, dead, dead)
	testkit.Eventually(t, "the cause", func() bool { return errors.Is(c.Status().Problem, lanternpost.ErrBridge) })
	if status := c.Status(); status.State != lanternpost.Starting || strings.Contains(status.Problem.Error(), ".0.") {
		t.Errorf("%+v", status)
	}
}

func TestBridgesThatCannotWorkAreRefused(t *testing.T) {
	for want, change := range map[string]func(*lanternpost.Config){
		"names no entries":         func(cfg *lanternpost.Config) { cfg.Entries, cfg.AskAuthorities = nil, true },
		"bridge 2: it is not like": func(cfg *lanternpost.Config) { cfg.Bridges = append(cfg.Bridges, "") },
		"takes 1 to 16":            func(cfg *lanternpost.Config) { cfg.Bridges = make([]string, 17) },
	} {
		cfg := sharedNetwork(t).Config
		cfg.Bridges = []string{"wss://localhost/secret"}
		change(&cfg)
		if _, err := lanternpost.New(cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
