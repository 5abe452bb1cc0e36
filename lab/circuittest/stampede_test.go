package circuittest

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/udp"
)

// Each user has one circuit at a time, writes as much as a cold stream's first flight, and obeys RetryAfter.
func TestAnEntryFullOfNewcomersGoesOnServingSome(t *testing.T) {
	t.Parallel()
	const users, firstFlight, period = 200, 3000, 10 * time.Second
	specs := Standard(100, 1)
	specs[0].Mbit = 4
	Simulate(t, specs, func(t *testing.T, n *Network) {
		address, began := n.Host(echoStream), time.Now()
		var served [8]atomic.Int32
		var crowd sync.WaitGroup
		for range users {
			s, _ := n.newSession()
			crowd.Go(func() {
				for ; time.Since(began) < 4*period; time.Sleep(rand.N(time.Second)) {
					conn := testkit.Must(s.Dial(t.Context(), address))
					_ = conn.SetDeadline(time.Now().Add(2 * period))
					_, _ = conn.Write(make([]byte, firstFlight))
					_, err := io.ReadFull(conn, make([]byte, firstFlight))
					if err == nil {
						served[time.Since(began)/period].Add(1)
					}
					conn.Abort()
					if refusal, ok := errors.AsType[*reason.Error](err); ok {
						time.Sleep(refusal.RetryAfter)
					}
				}
			})
		}
		crowd.Wait()
		counts := []int32{served[0].Load(), served[1].Load(), served[2].Load(), served[3].Load()}
		if t.Log("served in each 10 s:", counts); counts[0] == 0 || slices.Min(counts[1:]) < 100 {
			t.Fail()
		}
	})
}

func TestAGatewaysBusyCircuitsComeBackFirstAfterItsEntrysRestart(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(100, 1)), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		address, conns := n.Host(echoStream), make([]*client.Connection, 600)
		for i := range conns {
			conns[i] = connect(t, s, address)
		}
		for _, conn := range conns {
			echo(t, conn, 10, nil)
		}
		time.Sleep(time.Minute)
		n.Nodes[0].Restart()
		began := time.Now()
		_ = conns[len(conns)-1].SetDeadline(time.Time{})
		if echo(t, conns[len(conns)-1], 300, nil); time.Since(began) > 1500*time.Millisecond {
			t.Errorf("the one busy circuit waited %v", time.Since(began))
		}
		legsUp := func() (all, least int) {
			least = 4
			for _, conn := range conns {
				up := len(slices.DeleteFunc(conn.Legs(), func(l client.LegStats) bool { return !l.Up }))
				all, least = all+up, min(least, up)
			}
			return all, least
		}
		all, least := legsUp()
		for ; least == 0 && time.Since(began) < 5*time.Second; all, least = legsUp() {
			time.Sleep(20 * time.Millisecond)
		}
		if least == 0 || all > 2*len(conns) {
			t.Errorf("it took %v and %d legs to give each circuit one", time.Since(began), all)
		}
		time.Sleep(45 * time.Second)
		if all, _ = legsUp(); all != 4*len(conns) || n.Nodes[0].Stats().Refusals.Overloaded > 0 {
			t.Errorf("after %v there are %d legs", time.Since(began), all)
		}
	})
}

func TestIdleStreamsComeBackOneByOneAfterTheirInboxHangsUp(t *testing.T) {
	t.Parallel()
	Simulate(t, withSpares(), func(t *testing.T, n *Network) {
		var mu sync.Mutex
		var open []net.Conn
		address := n.hostInboxGreeting(func() bool { return true }, func(conn net.Conn) message.Additions {
			mu.Lock()
			defer mu.Unlock()
			open = append(open, conn)
			return message.Additions(nil).WithSpread(time.Minute) // as the process of a large crowd does
		})
		connections := func() []net.Conn {
			mu.Lock()
			defer mu.Unlock()
			return slices.Clone(open)
		}
		sources := make([]*source, 60)
		for i := range sources {
			sources[i] = n.newSource(t, address)
			sources[i].send(t, time.Minute)
		}
		time.Sleep(2 * time.Minute)
		for _, conn := range connections() {
			_ = conn.Close()
		}
		time.Sleep(2 * time.Second)
		if !sources[0].send(t, time.Second) {
			t.Error("a stream with something to send waited its turn")
		}
		if back := len(connections()) - len(sources); back > len(sources)/3 {
			t.Errorf("%d streams were back within three seconds", back)
		}
		time.Sleep(time.Minute)
		for _, s := range sources {
			if !s.connected() || len(s.circuits()) != 1 || !s.keptFirstCircuit() {
				t.Fatalf("connected %v, after %d circuits to %d exits", s.connected(), len(s.circuits()), s.exitsShown())
			}
		}
	})
}

// faulty is a socket whose reads fail while it is told to.
type faulty struct {
	udp.Socket
	fails *atomic.Bool
}

func (f faulty) Read(batch []udp.Datagram) (int, error) {
	if f.fails.Load() {
		return 0, errors.New("no buffer space available")
	}
	return f.Socket.Read(batch)
}

func TestAClientOutlivesErrorsInReadingItsSocket(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		var fails atomic.Bool
		socket, _ := n.Socket(100)
		conn := dial(t, n.Session(n.Client(faulty{socket, &fails})), n.Host(echoStream))
		echo(t, conn, 300, nil)
		fails.Store(true)
		time.AfterFunc(5*time.Second, func() { fails.Store(false) })
		for range 3 {
			echo(t, conn, 300, nil)
		}
	})
}

func TestAnEntryWithNoRoomForALinkIsCalledOverloaded(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[0].Absent = true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		entry := n.newPuppet(n.listen(n.Nodes[0].Listed.Addr), n.Nodes[0].identity)
		entry.do(func() {
			entry.onCell = func(l *link.Link, _ *cell.Cell) { time.AfterFunc(0, func() { entry.do(l.Close) }) }
		})
		s, _ := n.newSession()
		if err := dial(t, s, "localhost:1").Established(t.Context()); !errors.Is(err, reason.Overloaded) {
			t.Error(err)
		}
	})
}
