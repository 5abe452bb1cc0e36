package circuittest

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/message"
	"lanternpost/internal/transport/cell"
)

func (s *source) attach(t *testing.T, size int, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	return s.stream.Attach(ctx, message.Attachment{Name: "file", Content: bytes.NewReader(randomBytes(size)), Size: int64(size)})
}

// Each user holds one of the exit's places for its stream, and wants a second for a file.
func TestUsersWithFilesDoNotDeadlockAFullExit(t *testing.T) {
	t.Parallel()
	const users = 4
	specs := spread(Standard(20, 1))
	specs[1].Sockets = users
	Simulate(t, specs, func(t *testing.T, n *Network) {
		inbox := n.hostInboxBehind(func(conn net.Conn) net.Conn { return conn })
		var sources []*source
		for range users {
			s := n.newSource(t, inbox)
			if sources = append(sources, s); !s.send(t, time.Minute) {
				t.Fatal("a message had no receipt")
			}
		}
		var attaching sync.WaitGroup
		for _, s := range sources {
			attaching.Go(func() {
				if err := s.attach(t, 600_000, 30*time.Second); err != nil {
					t.Error(err)
				}
				if !s.send(t, 2*time.Second) || s.circuits()[0].Fate() != client.Open {
					t.Error("the stream has lost its circuit")
				}
			})
		}
		attaching.Wait()
	})
}

func TestAMessageTakesItsCircuitBackFromAFile(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(4, 1))
	specs[1].Sockets = 1
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s := n.newSource(t, n.hostInboxBehind(func(conn net.Conn) net.Conn { return conn }))
		s.send(t, time.Minute)
		attached := make(chan error)
		go func() { attached <- s.attach(t, 30<<20, 10*time.Minute) }()
		for range 4 {
			time.Sleep(15 * time.Second)
			if !s.send(t, 3*time.Second) {
				t.Error("a message waited for the file")
			}
		}
		if err := <-attached; err != nil || s.circuits()[0].Fate() != client.Open {
			t.Errorf("the file: %v; the circuit is %v", err, s.circuits()[0].Fate())
		}
	})
}

// The files have waited for so long that successors are sought for them.
func TestFilesThatHaveWaitedLongStillBorrow(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[1].Sockets, specs[1].Memory = 1, 400<<10
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s := n.newSource(t, n.hostInboxBehind(func(conn net.Conn) net.Conn { return conn }))
		s.send(t, time.Minute)
		defer n.besiege(t, 150*time.Second)()
		var attaching sync.WaitGroup
		for range message.MaxTransfers {
			attaching.Go(func() {
				if err := s.attach(t, 10_000, 2*time.Minute); err != nil {
					t.Error(err)
				}
			})
		}
		for began := time.Now(); time.Since(began) < 35*time.Second; { // a stream that is busy lends nothing
			s.send(t, time.Minute)
		}
		attaching.Wait()
	})
}

// The exit has one place, which the stream has kept after its term.
func TestAKeptCircuitOutlivesItsConnection(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"loan", "hang-up"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			specs := spread(Standard(20, 1))
			specs[1].Sockets = 1
			Simulate(t, specs, func(t *testing.T, n *Network) {
				var newest atomic.Pointer[net.Conn]
				s := n.newSource(t, n.hostInboxBehind(func(conn net.Conn) net.Conn { newest.Store(&conn); return conn }))
				s.chat(t, 13*time.Minute, 5*time.Second, time.Minute, func() {})
				for range 3 {
					if cause == "hang-up" {
						_ = (*newest.Load()).Close()
					} else if err := s.attach(t, 100_000, 30*time.Second); err != nil {
						t.Error(err)
					}
					if longest := s.chat(t, 45*time.Second, 2*time.Second, time.Minute, func() {}); longest > 2*time.Second || !s.keptFirstCircuit() {
						t.Fatalf("a message took %v, and the first circuit is %v", longest, s.circuits()[0].Fate())
					}
				}
			})
		})
	}
}

// The exit has one place, which the stream holds for over two terms.
func TestAStreamKeepsItsCircuitAfterItsTermWhileTheExitIsFull(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[1].Sockets = 1
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		if longest := s.chat(t, 25*time.Minute, 2*time.Second, time.Minute, func() {}); longest > time.Second || !s.keptFirstCircuit() {
			t.Errorf("a message took %v, and the first circuit is %v", longest, s.circuits()[0].Fate())
		}
	})
}

// besiege has a crowd use up a small exit's room for sealed refusals, so that only the middles pass on its word.
func (n *Network) besiege(t *testing.T, length time.Duration) (wait func()) {
	crowd, _ := n.newSession()
	address, until := n.Host(echoStream), time.Now().Add(length)
	var dialling sync.WaitGroup
	dialling.Go(func() {
		for ; time.Now().Before(until); time.Sleep(50 * time.Millisecond) {
			_, _ = crowd.Dial(t.Context(), address)
		}
	})
	time.Sleep(10 * time.Second)
	return dialling.Wait
}

func TestAStreamKeepsItsCircuitAfterItsTermWhileACrowdBesiegesTheExit(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[1].Sockets, specs[1].Memory = 1, 400<<10
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		s.send(t, time.Minute)
		time.Sleep(12 * time.Minute)
		defer n.besiege(t, 2*time.Minute)()
		if longest := s.chat(t, 100*time.Second, 2*time.Second, time.Minute, func() {}); longest > time.Second || !s.keptFirstCircuit() {
			t.Errorf("a message took %v, and the first circuit is %v", longest, s.circuits()[0].Fate())
		}
	})
}

// Only the exit's own word counts, or an entry could keep the stream on its exit.
func TestAnEntryCannotKeepAStreamOnItsCircuitByFeigningLoad(t *testing.T) {
	t.Parallel()
	if fate, after := chatThroughAFullEntry(t); after < shortestTerm || fate == client.Open {
		t.Errorf("after %v the first circuit is %v", after, fate)
	}
}

// chatThroughAFullEntry has the entry refuse every circuit but the first for load, and returns what becomes of that one.
func chatThroughAFullEntry(t *testing.T) (fate client.Fate, after time.Duration) {
	specs := spread(Standard(20, 1))
	specs[0].Absent = true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		var first *playedCircuit
		n.playEntry(n.Nodes[0], func(circuit *playedCircuit, _ *cell.Cell, _ bool) bool {
			if first = cmp.Or(first, circuit); circuit != first {
				circuit.sayLegsDown(reason.Overloaded)
			}
			return circuit == first
		})
		s, began := n.newSource(t, n.hostInbox(new(atomic.Bool))), time.Now()
		for time.Since(began) < 14*time.Minute && s.send(t, time.Minute) {
			time.Sleep(2 * time.Second)
		}
		fate, after = s.circuits()[0].Fate(), time.Since(began)
	})
	return fate, after
}
