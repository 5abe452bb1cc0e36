package circuittest

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/circuit/onion"
	"lanternpost/lab/memnet"
	"lanternpost/lab/netem"
)

// spread gives relays distances, so that simulated time passes on every trip.
func spread(specs []Spec) []Spec {
	for i := range specs {
		specs[i].Delay = time.Duration(5+2*(i%10)) * time.Millisecond
	}
	return specs
}

// dialHosted returns a circuit that has carried a message to an echo and back.
func (n *Network) dialHosted(t *testing.T) *client.Conn {
	t.Helper()
	s, _ := n.newSession()
	conn := dial(t, s, n.Host(echoStream))
	echo(t, conn, 300, nil)
	return conn
}

func TestCircuitIsToldAtTheLeaseThatItsPathIsGone(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		dead func(*Network) []*Node
		want reason.Code
	}{
		"the entry":    {func(n *Network) []*Node { return n.Nodes[:1] }, reason.EntryLost},
		"the exit":     {func(n *Network) []*Node { return n.Nodes[1:2] }, reason.ExitLost},
		"every middle": {func(n *Network) []*Node { return n.Nodes[2:] }, reason.PathLost},
	} {
		for state, pending := range map[string]string{"busy": "hello", "idle": ""} {
			t.Run(name+", "+state, func(t *testing.T) {
				Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
					conn := n.dialHosted(t)
					time.Sleep(5 * time.Second)
					for _, node := range test.dead(n) {
						node.Cut()
					}
					limit := onion.Lease + time.Second
					if pending == "" {
						limit += onion.Renewal // an idle circuit finds out when it renews its lease
					}
					_ = conn.SetDeadline(time.Now().Add(limit))
					_, _ = io.WriteString(conn, pending)
					if _, err := io.ReadAll(conn); !errors.Is(err, test.want) {
						t.Errorf("got %v, want %v", err, test.want)
					}
				})
			})
		}
	}
}

func TestClosingTheClientEndsACircuitThatWaitsToRetry(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		n.Nodes[1].Drain(t.Context())
		socket, _ := n.Socket(100)
		c := n.Client(socket)
		conn := dial(t, n.Session(c), n.Host(echoStream))
		time.Sleep(5 * time.Second)
		if n.Nodes[1].Stats().Refusals.Draining == 0 || conn.Err() != nil {
			t.Fatalf("the circuit is not being refused: %v", conn.Err())
		}
		c.Close()
		if err := conn.Err(); !errors.Is(err, reason.Closed) {
			t.Errorf("got %v, want %v", err, reason.Closed)
		}
	})
}

func TestEarlyDataIsNotDeliveredAgainByARestartedExit(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	Simulate(t, specs, func(t *testing.T, n *Network) {
		exit, requests := n.Nodes[1], atomic.Int32{}
		s, _ := n.newSession()
		echo(t, dial(t, s, n.Host(echoStream)), 10, nil) // opens the links
		n.Wire.Filter(func(p memnet.Packet) bool { return p.From != exit.Listed.Addr })
		conn := dial(t, s, n.Host(func(c net.Conn) {
			if _, err := io.ReadFull(c, make([]byte, 3)); err == nil {
				requests.Add(1)
			}
		}))
		_, _ = io.WriteString(conn, "pay")
		time.Sleep(500 * time.Millisecond)
		if requests.Load() != 1 {
			t.Fatal("the request did not ride with the build")
		}
		n.Wire.Filter(nil)
		exit.Restart()
		_, err := io.ReadAll(conn)
		if requests.Load() != 1 || !errors.Is(err, reason.ExitLost) {
			t.Errorf("the destination got the request %d times, and the client %v", requests.Load(), err)
		}
	})
}

func TestSlowReaderGetsTheWholeAnswer(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(50, 1)), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		answer := randomBytes(2060 * fullSegment) // a little more than the client buffers
		var sentAll atomic.Bool
		conn := dial(t, s, n.Host(func(c net.Conn) {
			_, _ = io.Copy(io.Discard, c)
			_, _ = c.Write(answer)
			sentAll.Store(true)
		}))
		_ = conn.SetDeadline(time.Time{})
		_ = conn.CloseWrite()
		var got bytes.Buffer
		for err := error(nil); err == nil; {
			if !sentAll.Load() || got.Len() < 15*fullSegment {
				time.Sleep(40 * time.Second)
			}
			_, err = io.CopyN(&got, conn, fullSegment)
			if err != nil && (!errors.Is(err, io.EOF) || !bytes.Equal(got.Bytes(), answer)) {
				t.Errorf("got %d of %d bytes, then %v", got.Len(), len(answer), err)
			}
		}
	})
}

func TestCloseDeliversOverASlowLink(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		s, line := n.newSession()
		received := make(chan int64, 1)
		conn := dial(t, s, n.Host(func(c net.Conn) {
			total, _ := io.Copy(io.Discard, c)
			received <- total
		}))
		line.Set(netem.Settings{Mbit: 0.02})
		_ = conn.SetDeadline(time.Time{})
		written, err := conn.Write(randomBytes(150_000))
		_ = conn.Close()
		if got := <-received; err != nil || got != int64(written) {
			t.Errorf("the destination got %d of %d bytes, %v", got, written, err)
		}
	})
}

func TestIdleCircuitOutlastsItsLeases(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		conn := n.dialHosted(t)
		_ = conn.SetDeadline(time.Time{})
		time.Sleep(30 * time.Minute)
		echo(t, conn, 100_000, nil)
	})
}

func TestRelaysForgetAClientThatVanishes(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		s, line := n.newSession()
		for _, size := range []int{1, 5_000_000} {
			conn := dial(t, s, n.Host(echoStream))
			go func() { _, _ = conn.Write(randomBytes(size)) }()
		}
		time.Sleep(time.Second)
		line.Set(netem.Settings{Mbit: 200, CutIn: true, CutOut: true})
		time.Sleep(10 * time.Minute)
		n.awaitEmpty(t)
		time.Sleep(15 * time.Minute)
		for i, node := range n.Nodes {
			if links := node.Stats().Links; links > 0 {
				t.Errorf("relay %d keeps %d links", i, links)
			}
		}
	})
}
