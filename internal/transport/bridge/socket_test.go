package bridge

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/transport/bridge/wire"
	"lanternpost/internal/transport/frame"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/tunnel"
	"lanternpost/internal/transport/udp"
)

// A fault is how a bridge treats its callers. The first is none.
var faults = []string{"works", "refuses", "never accepts", "never greets", "passes nothing", "reads nothing", "hangs up", "is a web page"}

type fakeBridge struct {
	fault       atomic.Value
	calls, open atomic.Int64
}

func (b *fakeBridge) connect(ctx context.Context) (net.Conn, error) {
	b.calls.Add(1)
	switch b.fault.Load() {
	case "refuses":
		return nil, &net.OpError{Op: "dial", Addr: &net.TCPAddr{IP: net.IPv4(192, 0, 2, 7)}, Err: errors.New("refused")}
	case "never accepts":
		<-ctx.Done()
		return nil, ctx.Err()
	}
	near, far := net.Pipe()
	go b.serve(far)
	return near, nil
}

func (b *fakeBridge) serve(conn net.Conn) {
	b.open.Add(1)
	defer b.open.Add(-1)
	if wire.NewReader(conn).Greeting() != nil { // as behind a transport that has held back its first greeting
		return
	}
	switch b.fault.Load() {
	case "never greets":
	case "is a web page":
		_, _ = io.WriteString(conn, "<html>")
	default:
		_ = wire.Greet(conn)
	}
	for buffer := make([]byte, 1<<16); b.fault.Load() != "reads nothing"; {
		n, err := conn.Read(buffer)
		switch fault := b.fault.Load(); {
		case err != nil, fault == "hangs up", fault == "refuses":
			_ = conn.Close()
			return
		case fault == "works":
			_ = frame.Write(conn, buffer[:n])
		}
	}
}

func withBridges(t *testing.T, faults ...string) (*Socket, []*fakeBridge) {
	s := newSocket(func() {}, func() {})
	t.Cleanup(func() { _ = s.Close() })
	var bridges []*fakeBridge
	for i, fault := range faults {
		b := new(fakeBridge)
		b.fault.Store(fault)
		bridges, s.ways = append(bridges, b), append(s.ways, &way{number: i + 1, open: b.connect})
	}
	return s, bridges
}

var entry = netip.MustParseAddrPort("192.0.2.1:443")

// exchange sends and reports as a link would, until it is answered or limit has passed.
func exchange(s *Socket, limit time.Duration) (answered bool) {
	began := time.Now()
	for text := began.String(); time.Since(began) < limit; {
		s.Write([]udp.Datagram{{Addr: entry, Data: []byte(text)}})
		_ = s.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		for batch := []udp.Datagram{{Data: make([]byte, 100)}}; ; {
			if _, err := s.Read(batch); err != nil {
				break
			}
			answered = answered || string(batch[0].Data) == text && batch[0].Addr == entry
		}
		if answered {
			s.Report(entry, tunnel.Report{Traffic: tunnel.Traffic{Received: 1}})
			return true
		}
		s.Report(entry, tunnel.Report{Silence: time.Since(began)})
	}
	return false
}

func forEachFault(t *testing.T, test func(t *testing.T, fault string)) {
	for _, fault := range faults[1:] {
		t.Run(fault, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, fault) }) })
	}
}

func TestABadBridgeCostsSeconds(t *testing.T) {
	forEachFault(t, func(t *testing.T, fault string) {
		if s, _ := withBridges(t, fault, "works"); !exchange(s, 2500*time.Millisecond) || s.Problem() != nil {
			t.Errorf("from the start: %v", s.Problem())
		}
		for _, age := range []time.Duration{0, time.Minute} {
			s, bridges := withBridges(t, "works", "works")
			exchange(s, time.Second)
			time.Sleep(age)
			if !exchange(s, time.Second) || bridges[1].calls.Load() > 0 {
				t.Errorf("after %v, a working bridge gave %v, and its spare had %d calls", age, s.Problem(), bridges[1].calls.Load())
			}
			if bridges[0].fault.Store(fault); !exchange(s, 2500*time.Millisecond) {
				t.Errorf("after %v of use: %v", age, s.Problem())
			}
		}
	})
}

func TestAFailedBridgeIsNamedSparedAndComeBackTo(t *testing.T) {
	forEachFault(t, func(t *testing.T, fault string) {
		s, bridges := withBridges(t, fault)
		if exchange(s, 10*time.Minute) || !errors.Is(s.Problem(), ErrBridge) || strings.Contains(s.Problem().Error(), "192") {
			t.Errorf("the problem is %v", s.Problem())
		}
		if calls := bridges[0].calls.Load(); calls > 160 {
			t.Errorf("%d calls in ten minutes", calls)
		}
		if bridges[0].fault.Store("works"); !exchange(s, longestTimeout+longestPause+time.Second) || s.Problem() != nil {
			t.Errorf("once it works: %v", s.Problem())
		}
	})
}

func TestTheLastOfManyBridgesIsSoonReached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := withBridges(t, strings.Split(strings.Repeat("never accepts,", maxBridges-1)+"works", ",")...)
		if !exchange(s, 5*time.Second) {
			t.Error(s.Problem())
		}
	})
}

func TestAnIdleSocketLeavesTheRadioAlone(t *testing.T) {
	forEachFault(t, func(t *testing.T, fault string) {
		s, bridges := withBridges(t, fault)
		exchange(s, time.Minute)
		time.Sleep(2 * time.Minute)
		calls := bridges[0].calls.Load()
		if time.Sleep(time.Hour); bridges[0].calls.Load() != calls || bridges[0].open.Load() != 0 {
			t.Error("it went on calling, or kept a connection")
		}
	})
}

func TestNothingFromBeforeAMoveLeavesAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, bridges := withBridges(t, "works")
		exchange(s, time.Second)
		route := s.Report(entry, tunnel.Report{})
		if s.Reset(); exchange(s, time.Second) || bridges[0].open.Load() != 0 {
			t.Error("the socket spoke before Resume")
		}
		if s.Resume(); !exchange(s, time.Second) || s.Report(entry, tunnel.Report{}) == route {
			t.Error("the socket has no new route")
		}
	})
}

func TestASlowBridgeIsSentFewCopiesOfAHandshake(t *testing.T) {
	// Each takes the time to open, and is offered a copy every 1.2 s from its start until 24 s after that.
	for opening, want := range map[time.Duration][2]int64{4 * time.Second: {6, 8}, 400 * time.Millisecond: {20, 22}} {
		synctest.Test(t, func(t *testing.T) {
			s, bridges := withBridges(t, "works")
			s.ways[0].open = func(ctx context.Context) (net.Conn, error) {
				time.Sleep(opening)
				return bridges[0].connect(ctx)
			}
			var echoed atomic.Int64
			go func() {
				for _, err := s.Read(make([]udp.Datagram, 1)); err == nil; _, err = s.Read(make([]udp.Datagram, 1)) {
					echoed.Add(1)
				}
			}()
			for began := time.Now(); time.Since(began) < opening+24*time.Second; time.Sleep(1200 * time.Millisecond) {
				s.Write([]udp.Datagram{{Addr: entry, Data: []byte{link.Version << 4, 1, 2, 3}}})
			}
			if got := echoed.Load(); got < want[0] || got > want[1] {
				t.Errorf("a bridge that opens in %v got %d copies", opening, got)
			}
		})
	}
}
