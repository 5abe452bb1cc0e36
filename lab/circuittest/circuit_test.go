package circuittest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
	"lanternpost/lab/memnet"
	"lanternpost/lab/netem"
)

func dial(t *testing.T, s *client.Session, address string) *client.Conn {
	t.Helper()
	return openWith(t, s.Dial, address)
}

// connect opens a circuit as a stream does.
func connect(t *testing.T, s *client.Session, address string) *client.Connection {
	t.Helper()
	return openWith(t, s.Connect, address)
}

func openWith[C net.Conn](t *testing.T, dial func(context.Context, string) (C, error), address string) C {
	t.Helper()
	conn, err := dial(t.Context(), address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(90 * time.Second))
	return conn
}

func (n *Network) newSession() (*client.Session, *netem.Link) {
	socket, link := n.Socket(200)
	return n.Session(n.Client(socket)), link
}

func (n *Network) dialEcho(t *testing.T) (*client.Conn, *netem.Link) {
	s, link := n.newSession()
	return dial(t, s, n.echoAddress()), link
}

func (n *Network) echoAddress() string {
	if n.kernel.tcp {
		return n.Serve(Echo)
	}
	return n.Host(echoStream)
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return b
}

// echo checks that size bytes come back, and calls midway after a third of them.
func echo(t *testing.T, conn net.Conn, size int, midway func()) {
	t.Helper()
	sent, got := randomBytes(size), make([]byte, size)
	go func() { _, _ = conn.Write(sent) }()
	_, err := io.ReadFull(conn, got[:size/3])
	if err == nil && midway != nil {
		midway()
	}
	if err == nil {
		_, err = io.ReadFull(conn, got[size/3:])
	}
	if err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("%d bytes did not come back as sent: %v", size, err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(60 * time.Second); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never true: " + what)
		}
	}
}

func (n *Network) awaitEmpty(t *testing.T) {
	t.Helper()
	eventually(t, "relays hold no circuit and no cell", func() bool {
		for _, node := range n.Nodes {
			if s := node.Stats(); s.EntryCircuits+s.MiddleLegs+s.ExitCircuits+s.CellBytes+s.ReorderBytes > 0 {
				return false
			}
		}
		return true
	})
}

func TestStreamsOfEverySizeComeBackAndLeaveNothing(t *testing.T) {
	t.Parallel()
	Simulate(t, Standard(40, 1), func(t *testing.T, n *Network) {
		conn, _ := n.dialEcho(t)
		for _, size := range []int{1, 100, 1130, 1131, 4096, 100_000, 3_000_000, 7} {
			echo(t, conn, size, nil)
		}
		for slot, leg := range conn.Legs() {
			if !leg.Up || leg.CellsSent < 100 || leg.CellsReceived < 100 {
				t.Errorf("leg %d did not carry its part: %+v", slot, leg)
			}
		}
		if err := conn.CloseWrite(); err != nil {
			t.Fatal(err)
		}
		if rest, err := io.ReadAll(conn); err != nil || len(rest) > 0 {
			t.Fatalf("after CloseWrite: %d bytes, %v", len(rest), err)
		}
		_ = conn.Close()
		n.awaitEmpty(t)
	})
}

func TestStreamSurvivesFaults(t *testing.T) {
	t.Parallel()
	middle := func(n *Network, c *client.Conn, slot int) *Node { return n.Node(c.Path().Legs[slot].Middle.ID) }
	for name, fault := range map[string]func(*Network, *client.Conn, *netem.Link){
		"one middle dies": func(n *Network, c *client.Conn, _ *netem.Link) { middle(n, c, 3).Cut() },
		"all middles die": func(n *Network, c *client.Conn, _ *netem.Link) {
			for slot := range 4 {
				middle(n, c, slot).Cut()
			}
		},
		"a middle restarts": func(n *Network, c *client.Conn, _ *netem.Link) { middle(n, c, 2).Restart() },
		"a middle goes deaf": func(n *Network, c *client.Conn, _ *netem.Link) {
			middle(n, c, 1).Link.Set(netem.Settings{Mbit: 20, CutIn: true})
		},
		"a middle drains": func(n *Network, c *client.Conn, _ *netem.Link) {
			middle(n, c, 0).Drain(context.Background())
		},
		"the entry restarts": func(n *Network, _ *client.Conn, _ *netem.Link) { n.Nodes[0].Restart() },
		"the exit is cut off for 5 s": func(n *Network, _ *client.Conn, _ *netem.Link) {
			n.Nodes[1].Cut()
			time.AfterFunc(5*time.Second, n.Nodes[1].Heal)
		},
		"the client has a gap in coverage": func(_ *Network, _ *client.Conn, link *netem.Link) {
			link.Set(netem.Settings{Mbit: 200, CutIn: true, CutOut: true})
			time.AfterFunc(2*time.Second, func() { link.Set(netem.Settings{Mbit: 200}) })
		},
		"every link loses and reorders": func(n *Network, _ *client.Conn, link *netem.Link) {
			link.Set(netem.Settings{Mbit: 200, LossPercent: 3, ReorderPercent: 5})
			for _, node := range n.Nodes {
				node.Link.Set(netem.Settings{Mbit: node.Mbit, LossPercent: 3, ReorderPercent: 5})
			}
		},
		"the entry is throttled": func(n *Network, _ *client.Conn, _ *netem.Link) {
			n.Nodes[0].Link.Set(netem.Settings{Mbit: 5})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			specs := Standard(20, 2)
			for i := range specs {
				specs[i].Delay = time.Duration(5+2*i) * time.Millisecond
			}
			Simulate(t, specs, func(t *testing.T, n *Network) {
				conn, link := n.dialEcho(t)
				exit := conn.Path().Exit.ID
				echo(t, conn, 1_500_000, func() { fault(n, conn, link) })
				eventually(t, "four legs are up", func() bool {
					echo(t, conn, 30_000, nil)
					up := 0
					for _, leg := range conn.Legs() {
						if leg.Up && n.Node(leg.Middle).Stats().MiddleLegs > 0 {
							up++
						}
					}
					return up == 4
				})
				if conn.Path().Exit.ID != exit {
					t.Error("the exit changed")
				}
			})
		})
	}
}

func TestEveryEndingHasItsReason(t *testing.T) {
	t.Parallel()
	wait := func(conn *client.Conn) error {
		_, _ = conn.Write([]byte("hello"))
		_, err := io.ReadAll(conn)
		return err
	}
	for name, test := range map[string]struct {
		want reason.Code
		run  func(*testing.T, *Network, *client.Session) error
	}{
		"a destination outside the consensus": {reason.NotAllowed, func(t *testing.T, _ *Network, s *client.Session) error {
			_, err := s.Dial(t.Context(), "127.0.0.2:1")
			return err
		}},
		"the same, asked of the exit": {reason.NotAllowed, func(t *testing.T, n *Network, s *client.Session) error {
			socket, _ := n.Socket(100)
			user, _ := n.Client(socket).NewUser("")
			conn, err := user.DialPath(t.Context(), dial(t, s, n.Host(echoStream)).Path(), "127.0.0.2:1")
			if err != nil {
				t.Fatal(err)
			}
			return conn.Established(t.Context())
		}},
		"nobody listens": {reason.Unreachable, func(t *testing.T, _ *Network, s *client.Session) error {
			return wait(dial(t, s, "127.0.0.1:1"))
		}},
		"the destination resets": {reason.Reset, func(t *testing.T, n *Network, s *client.Session) error {
			return wait(dial(t, s, n.Host(func(c net.Conn) {
				_, _ = c.Read(make([]byte, 1))
				_ = c.(*memnet.Conn).SetLinger(0)
			})))
		}},
		"the exit restarts": {reason.ExitLost, func(t *testing.T, n *Network, s *client.Session) error {
			conn := dial(t, s, n.Host(echoStream))
			echo(t, conn, 10, n.Nodes[1].Restart)
			return wait(conn)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Simulate(t, Standard(20, 1), func(t *testing.T, n *Network) {
				s, _ := n.newSession()
				if err := test.run(t, n, s); !errors.Is(err, test.want) {
					t.Errorf("got %v, want %v", err, test.want)
				}
			})
		})
	}
}

func TestCloseDeliversAndAbortResets(t *testing.T) {
	t.Parallel()
	n := Start(t, Standard(20, 1))
	s, _ := n.newSession()
	type outcome struct {
		data []byte
		err  error
	}
	outcomes := make(chan outcome)
	address := n.Serve(func(c *net.TCPConn) {
		data, err := io.ReadAll(c)
		outcomes <- outcome{data, err}
	})
	sent := randomBytes(400_000)
	conn := dial(t, s, address)
	_, _ = conn.Write(sent)
	_ = conn.Close()
	if o := <-outcomes; o.err != nil || !bytes.Equal(o.data, sent) {
		t.Errorf("after Close the destination has %d bytes, %v", len(o.data), o.err)
	}
	conn = dial(t, s, address)
	_, _ = conn.Write(sent)
	if err := conn.Established(t.Context()); err != nil {
		t.Fatal(err)
	}
	conn.Abort()
	if o := <-outcomes; o.err == nil {
		t.Error("an aborted stream looked whole to the destination")
	}
	n.awaitEmpty(t)
}

func TestADrillCountsNoMoreThanTheLinkCarries(t *testing.T) {
	t.Parallel()
	Simulate(t, slices.Repeat([]Spec{{Side: consensus.Exit, Mbit: 20, Delay: 10 * time.Millisecond}}, 2), func(t *testing.T, n *Network) {
		node, prober := n.Nodes[0], n.newProber(t)
		node.Link.Set(netem.Settings{Mbit: 4}) // it claims five times this
		if mbit := callDrill(t, prober, n.Nodes, 20_000, time.Second)[0]; mbit <= 0 || mbit > 4.8 {
			t.Errorf("measured %.2f Mbit/s on a link of 4", mbit)
		}
		node.Cut()
		if _, err := prober.Reach(t.Context(), node.Listed.ID, node.Listed.Addr); err == nil {
			t.Error("reached a relay that is cut off")
		}
	})
}
