package memnet

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/udp"
	"lanternpost/lab/netem"
	"lanternpost/lab/scenario"
)

const oneWay = 20 * time.Millisecond

// pair is two hosts. The near one has the narrow link.
type pair struct {
	t         *testing.T
	near, far *Host
	link      *netem.Duplex
}

func withPair(t *testing.T, seed uint64, mbit float64, test func(pair)) {
	synctest.Test(t, func(t *testing.T) {
		topology := netem.NewTopology(&scenario.Scenario{
			Hosts: []scenario.Host{{Mbit: mbit}, {Mbit: scenario.MaxMbit}}, Delays: []scenario.Delay{{OneWay: oneWay}},
		}, seed)
		n := New(topology, 0)
		p := pair{t, n.AddHost(0, n.NewAddr().Addr()), n.AddHost(1, n.NewAddr().Addr()), &topology.Link(0).Duplex}
		defer p.near.Kill()
		defer p.far.Kill()
		test(p)
	})
}

func (p pair) connect() (near *Conn, far net.Conn) {
	listener := p.far.ListenTCP(80)
	defer listener.Close()
	near = testkit.Must(p.near.Dial(p.t.Context(), listener.Addr().String()))
	return near, testkit.Must(listener.Accept())
}

// upload sends for ever, and returns a function that measures its rate in Mbit/s.
func (p pair) upload(prepare func(near, far *Conn)) func(time.Duration) float64 {
	near, far := p.connect()
	if prepare != nil {
		prepare(near, far.(*Conn))
	}
	var arrived atomic.Int64
	go func() {
		for buffer, err := make([]byte, 32<<10), error(nil); err == nil; {
			_, err = near.Write(buffer)
		}
	}()
	go func() {
		for buffer := make([]byte, 32<<10); ; {
			n, err := far.Read(buffer)
			if err != nil {
				return
			}
			arrived.Add(int64(n))
		}
	}()
	return func(period time.Duration) float64 {
		before := arrived.Load()
		time.Sleep(period)
		return float64(arrived.Load()-before) * 8 / 1e6 / period.Seconds()
	}
}

func (p pair) wantNear(what string, got, want, tolerance float64) {
	p.t.Helper()
	if math.Abs(got/want-1) > tolerance {
		p.t.Errorf("%s is %.2f, want %.2f", what, got, want)
	}
}

func TestTCPDeliversEveryByteOverARoughLine(t *testing.T) {
	for seed := range uint64(30) {
		withPair(t, seed, 5, func(p pair) {
			for _, line := range []*netem.Line{p.link.Up, p.link.Down} {
				line.Change(func(c *netem.Conditions) {
					c.LossPercent, c.ReorderPercent, c.Jitter, c.MTU = 8, 10, 5*time.Millisecond, 1280
				})
			}
			near, far := p.connect()
			near.SetReceiveWindow(3000 + int(seed)*2000)
			sent := testkit.Random(200_000)
			go func() {
				_, _ = io.Copy(far, far)
				_ = far.Close()
			}()
			go func() {
				_, _ = near.Write(sent)
				_ = near.CloseWrite()
			}()
			time.Sleep(5 * time.Second) // so that the window closes
			if got, err := io.ReadAll(near); err != nil || !bytes.Equal(got, sent) {
				t.Errorf("seed %d: %d bytes came back, %v", seed, len(got), err)
			}
		})
	}
}

func TestTCPFlowsFillALineAndShareIt(t *testing.T) {
	const payload = 10 * 1448.0 / 1500
	withPair(t, 1, 10, func(p pair) {
		first := p.upload(nil)
		first(2 * time.Second)
		p.wantNear("one flow's rate", first(10*time.Second), payload, 0.02)
		p.upload(nil)
		first(20 * time.Second)
		p.wantNear("its rate beside another", first(30*time.Second), payload/2, 0.2)
		if counters := p.link.Up.TakeCounters(); counters.BufferDrops == 0 || counters.BufferDrops > counters.Packets/100 {
			t.Errorf("the flows should overflow the buffer, but seldom: %+v", counters)
		}
	})
}

func TestTCPUnderRandomLossKeepsToTheSquareRootLaw(t *testing.T) {
	withPair(t, 1, 100, func(p pair) {
		const loss = 0.01
		p.link.Up.SetLoss(100 * loss)
		law := 1448 * 8 / 1e6 / (2 * oneWay).Seconds() * math.Sqrt(1.5/loss)
		p.wantNear("the rate", p.upload(nil)(time.Minute), law, 0.25)
	})
}

func TestTCPKeepsToItsPacingAndItsWindow(t *testing.T) {
	withPair(t, 1, 100, func(p pair) {
		paced := p.upload(func(near, _ *Conn) { near.SetPacingRate(250_000) })
		p.wantNear("the paced rate", paced(10*time.Second), 2, 0.05)
		clamped := p.upload(func(_, far *Conn) { far.SetReceiveWindow(20 * 1448) })
		p.wantNear("the clamped rate", clamped(10*time.Second), 20*1448*8/1e6/(2*oneWay).Seconds(), 0.1)
	})
}

func TestTCPEndings(t *testing.T) {
	withPair(t, 1, 10, func(p pair) {
		if _, err := p.near.Dial(p.t.Context(), netip.AddrPortFrom(p.far.Addr(), 1).String()); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a closed port gave %v", err)
		}
		near, far := p.connect()
		_ = far.SetReadDeadline(time.Now().Add(time.Second))
		if _, err := io.ReadAll(far); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a deadline gave %v", err)
		}
		_ = far.SetReadDeadline(time.Time{})
		_ = near.SetLinger(0)
		p.near.Kill()
		if _, err := io.ReadAll(far); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a death without linger gave %v", err)
		}
	})
}

func TestASlowProcessorOverflowsItsSocketAndStampsArrivals(t *testing.T) {
	withPair(t, 1, 1000, func(p pair) {
		p.far.Change(func(m *Machine) { *m = Machine{PacketCost: time.Millisecond, SocketBuffer: 50} })
		from, to, began := p.near.ListenUDP(1), p.far.ListenUDP(1), time.Now()
		for range 200 {
			from.Write([]udp.Datagram{{Addr: to.LocalAddr(), Data: []byte("x")}})
		}
		_ = to.SetReadDeadline(began.Add(time.Second))
		batch, read, lateness := []udp.Datagram{{Data: make([]byte, 10)}}, 0, time.Duration(0)
		for _, err := to.Read(batch); err == nil; _, err = to.Read(batch) {
			read, lateness = read+1, time.Since(batch[0].Arrived)
		}
		if drops := p.far.Counters().SocketDrops; read != 51 || drops != 149 || lateness.Round(time.Millisecond) != 50*time.Millisecond {
			t.Errorf("%d were read, the last %v late, and %d dropped", read, lateness, drops)
		}
	})
}

func TestAPausedHostReadsAndSendsOnlyOnceResumed(t *testing.T) {
	withPair(t, 1, 1000, func(p pair) {
		near, far, began := p.near.ListenUDP(1), p.far.ListenUDP(1), time.Now()
		p.near.SetPaused(true)
		time.AfterFunc(time.Second, func() { p.near.SetPaused(false) })
		near.Write([]udp.Datagram{{Addr: far.LocalAddr()}})
		far.Write([]udp.Datagram{{Addr: near.LocalAddr()}})
		for i, socket := range []*Socket{near, far} {
			testkit.Must(socket.Read(make([]udp.Datagram, 1)))
			if got := time.Since(began).Round(time.Millisecond); got != time.Second+time.Duration(i)*oneWay {
				t.Errorf("socket %d read after %v", i, got)
			}
		}
	})
}
