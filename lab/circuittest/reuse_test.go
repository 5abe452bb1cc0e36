package circuittest

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/lab/memnet"
)

// nextConnection closes a connection, and opens the next as a stream would.
func nextConnection(t *testing.T, s *client.Session, last *client.Connection, address string) *client.Connection {
	last.Keep(t.Context())
	_ = last.Close()
	next := testkit.Must(s.Connect(last.Succession(t.Context()), address))
	t.Cleanup(func() { _ = next.Close() })
	return next
}

// Each destination repeats its own letter. Connections end at random points, from either side, with bytes on their way in both directions.
func TestNoByteCrossesFromOneConnectionOfACircuitToAnother(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		var addresses []string
		for letter := range byte(3) {
			addresses = append(addresses, n.Host(func(c net.Conn) {
				for buffer := make([]byte, 2000); ; {
					size, err := c.Read(buffer)
					for _, b := range buffer[:size] {
						if b%3 != letter {
							t.Errorf("destination %d was sent %d", letter, b)
							return
						} else if b >= 240 {
							return
						}
					}
					if _, _ = c.Write(buffer[:size]); err != nil {
						return
					}
				}
			}))
		}
		s, _ := n.newSession()
		random, conn := rand.New(rand.NewPCG(1, 1)), testkit.Must(s.Connect(t.Context(), addresses[0]))
		echoLetter := func(letter byte, size, awaited int) {
			sent := make([]byte, size)
			for i := range sent {
				sent[i] = letter
			}
			testkit.Must(conn.Write(sent))
			got := make([]byte, awaited)
			if _, err := io.ReadFull(conn, got); err != nil || string(got) != string(sent[:awaited]) {
				t.Fatalf("connection %d read %v: %v", letter, got, err)
			}
		}
		echoLetter(0, 1, 1)
		for letter := byte(1); letter < 120; letter++ {
			if conn = nextConnection(t, s, conn, addresses[letter%3]); conn.Fresh() {
				t.Fatalf("connection %d has a new circuit", letter)
			}
			size := 1 + random.IntN(2500)
			echoLetter(letter, size, random.IntN(size+1))
			if random.IntN(2) == 0 {
				testkit.Must(conn.Write([]byte{240 + letter%3}))
				if _, err := io.Copy(io.Discard, conn); err != nil && !errors.Is(err, reason.Reset) {
					t.Fatal(err)
				}
			}
			time.Sleep(time.Duration(random.Int64N(int64(300 * time.Millisecond))))
		}
	})
}

func TestAnExitRationsEachConnectionOfACircuit(t *testing.T) {
	t.Parallel()
	Simulate(t, Standard(100, 1), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		address := n.Host(func(net.Conn) {})
		conn, began, refused := testkit.Must(s.Connect(t.Context(), address)), time.Now(), 0
		for range 100 {
			if _, err := conn.Read(make([]byte, 1)); errors.Is(err, reason.Overloaded) {
				refused++
			}
			conn = nextConnection(t, s, conn, address)
		}
		if made := 100 - refused; float64(made) > 22+5*time.Since(began).Seconds() || conn.Fate() != client.Open {
			t.Errorf("%d connections in %v, and the circuit is %v", made, time.Since(began), conn.Fate())
		}
	})
}

func TestAStreamKeepsItsCircuitThroughAPauseOfItsExit(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{3 * time.Second, 40 * time.Second, onion.Lease - 40*time.Second} {
		t.Run(length.String(), func(t *testing.T) {
			Simulate(t, withSpares(), func(t *testing.T, n *Network) {
				s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
				s.send(t, time.Minute)
				exit := n.Node(*s.lastExit.Load())
				time.Sleep(2 * time.Second)
				entry, strayed := s.circuits()[0].Path().Entry.Addr, atomic.Bool{}
				n.Wire.Filter(func(p memnet.Packet) bool {
					strayed.CompareAndSwap(false, !n.isRelay(p.From) && n.isRelay(p.To) && p.To != entry)
					return true
				})
				exit.Cut()
				if !s.send(t, 2500*time.Millisecond) || s.keptFirstCircuit() {
					t.Error("the message waited for the paused exit")
				}
				time.Sleep(length)
				exit.Heal()
				time.Sleep(time.Minute)
				if strayed.Load() {
					t.Error("a fault of the exit showed the user to another entry")
				}
				// When the stream next needs a successor, that is the first circuit.
				n.Node(*s.lastExit.Load()).Cut()
				if !s.send(t, 2500*time.Millisecond) || !s.keptFirstCircuit() || len(s.circuits()) != 2 {
					t.Errorf("the first of %d circuits is %v", len(s.circuits()), s.circuits()[0].Fate())
				}
			})
		})
	}
}

func TestASpareCircuitEndsWithItsStreamOrItsTerm(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		spare := func(keeper context.Context) *client.Connection {
			conn := testkit.Must(s.Connect(t.Context(), n.Host(echoStream)))
			testkit.Must(0, conn.Established(t.Context()))
			conn.Keep(keeper)
			return conn
		}
		brief, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		short, long := spare(brief), spare(t.Context())
		_, _ = short.Close(), long.Close()
		if time.Sleep(2 * time.Minute); short.Fate() != client.Closed || long.Fate() != client.Open {
			t.Errorf("after the first one's stream has ended they are %v and %v", short.Fate(), long.Fate())
		}
		if time.Sleep(path.TermLife + onion.Renewal); long.Fate() != client.Closed {
			t.Errorf("after its term it is %v", long.Fate())
		}
	})
}

// The exit refuses connections that come too fast. It could say so of any, and must not hold a stream that way.
func TestARefusalOfConnectionsHoldsAStreamOnlyForItsTerm(t *testing.T) {
	t.Parallel()
	Simulate(t, Standard(100, 1), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		address := n.Host(func(net.Conn) {})
		conn := testkit.Must(s.Connect(t.Context(), address))
		time.Sleep(2 * path.TermLife)
		for range 100 {
			_, err := conn.Read(make([]byte, 1))
			refused := errors.Is(err, reason.Overloaded)
			if conn = nextConnection(t, s, conn, address); conn.Expired() == refused {
				t.Fatalf("after %v the next connection's term is over: %v", err, !refused)
			} else if refused {
				return
			}
		}
		t.Error("no connection was refused")
	})
}

func TestAnExitChecksEachDestinationOfACircuit(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		allowed, reached := n.Host(echoStream), atomic.Bool{}
		forbidden := n.Host(func(net.Conn) { reached.Store(true) })
		s, _ := n.ownSession(t, n.Directory.Current(), 0)
		conn := testkit.Must(s.Connect(t.Context(), allowed))
		testkit.Must(0, conn.Established(t.Context()))
		narrower := n.edited(2, time.Now(), func(*consensus.Relay) {})
		narrower.Destinations = []string{allowed}
		n.handTo(n.Directory, narrower) // which the client does not learn
		conn = nextConnection(t, s, conn, forbidden)
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, reason.NotAllowed) || conn.Fresh() || reached.Load() {
			t.Errorf("got %v, and the destination was reached: %v", err, reached.Load())
		}
		_ = conn.Close()
		n.awaitEmpty(t)
	})
}

// Each exit says in turn that it cannot reach the inbox. Once the budget for that is spent, the stream stays on one circuit.
func TestALongOutageOfTheInboxCostsFewCircuitsAndLeavesNoneOver(t *testing.T) {
	t.Parallel()
	Simulate(t, withManyExits(), func(t *testing.T, n *Network) {
		s := n.newSource(t, message.Address{Key: keys.Generate().ID(), HostPort: "127.0.0.1:1"})
		s.send(t, 3*time.Minute)
		open := slices.DeleteFunc(s.circuits(), func(c *client.Conn) bool { return c.Fate() != client.Open })
		if len(s.circuits()) > 10 || int(s.connections.Load()) <= len(s.circuits()) || len(open) != 1 {
			t.Errorf("%d tries took %d circuits, of which %d are open", s.connections.Load(), len(s.circuits()), len(open))
		}
		s.stop()
		n.awaitEmpty(t)
	})
}

// No successor can win here. The hang-up comes after a long wait, and before the exit has acknowledged anything.
func TestAHangUpDuringAPauseOfAllExitsCostsNoCircuit(t *testing.T) {
	t.Parallel()
	Simulate(t, withSpares(), func(t *testing.T, n *Network) {
		var open atomic.Pointer[net.Conn]
		s := n.newSource(t, n.hostInboxBehind(func(conn net.Conn) net.Conn { open.Store(&conn); return conn }))
		s.send(t, time.Minute)
		time.Sleep(2 * time.Second)
		first, held := s.circuits()[0].Path().Exit.Addr, atomic.Bool{}
		held.Store(true)
		s.mutesSuccessors.Store(true) // One may have drawn the same exit, which comes back.
		n.Wire.Filter(func(p memnet.Packet) bool {
			isExit := func(node *Node) bool { return node.Side == consensus.Exit && node.Listed.Addr == p.From }
			return !slices.ContainsFunc(n.Nodes, isExit) || p.From == first && !held.Load()
		})
		_ = (*open.Load()).Close()
		time.AfterFunc(15*time.Second, func() { held.Store(false) })
		if !s.send(t, 22*time.Second) || !s.keptFirstCircuit() {
			t.Error("the stream did not come back on its first circuit")
		}
	})
}

func TestAConnectionThatWasGivenUpAndNeverMadeEstablishesNoCircuit(t *testing.T) {
	t.Parallel()
	Simulate(t, Standard(20, 1), func(t *testing.T, n *Network) {
		session, _ := n.newSession()
		first := testkit.Must(session.Connect(t.Context(), "127.0.0.1:1"))
		first.Abort()
		conn := testkit.Must(session.Connect(first.Succession(t.Context()), "127.0.0.1:1")) // for which the exit keeps trying
		established := make(chan error, 1)
		go func() { established <- conn.Established(t.Context()) }()
		conn.Keep(t.Context())
		time.Sleep(3 * time.Second)
		_ = conn.Close()
		if err := <-established; !errors.Is(err, reason.Unreachable) {
			t.Errorf("got %v", err)
		}
	})
}

// The destination is out of reach for a while, so the term tries another exit.
func TestACircuitThatHasConnectedOutlivesAConnectionThatItsExitCannotMake(t *testing.T) {
	t.Parallel()
	Simulate(t, withManyExits(), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		address := n.Host(echoStream)
		conn := testkit.Must(s.Connect(t.Context(), address))
		testkit.Must(conn.Write([]byte{1}))
		testkit.Must(conn.Read(make([]byte, 1)))
		first := conn.Conn
		conn = nextConnection(t, s, conn, "127.0.0.1:1")
		if _, err := conn.Read(make([]byte, 1)); conn.Conn != first || !errors.Is(err, reason.Unreachable) {
			t.Fatalf("the second connection has a new circuit, or has ended with %v", err)
		}
		if conn = nextConnection(t, s, conn, address); conn.Path().Exit.ID == first.Path().Exit.ID {
			t.Error("the term has kept its exit")
		}
		time.Sleep(time.Minute)
		if fate := first.Fate(); fate != client.Open {
			t.Errorf("the first circuit is %v", fate)
		}
		time.Sleep(2 * path.TermLife)
		if fate := first.Fate(); fate != client.Closed {
			t.Errorf("after its term the first circuit is %v", fate)
		}
	})
}
