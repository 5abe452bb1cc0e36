package circuittest

import (
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/testkit"
)

// The packet that carries the reset is lost, and the link closes at once unless it waits for that.
func TestAResetOutlivesTheLossOfItsPacket(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*client.Client, *client.User, *client.Conn){
		"the client closes": func(c *client.Client, _ *client.User, _ *client.Conn) { c.Close() },
		"the user closes":   func(_ *client.Client, u *client.User, _ *client.Conn) { u.Close() },
		"a later packet shows the loss": func(_ *client.Client, _ *client.User, other *client.Conn) {
			time.Sleep(5 * time.Millisecond)
			_, _ = other.Write(make([]byte, 20_000))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Simulate(t, withEntries(2), func(t *testing.T, n *Network) {
				socket, _ := n.Socket(100)
				c, ended := n.Client(socket), make(chan error, 1)
				user := testkit.Must(c.NewUser(""))
				session := user.NewSession()
				other := dial(t, session, n.Host(echoStream))
				conn := dial(t, session, n.Host(func(c net.Conn) {
					_, err := io.Copy(struct{ io.Writer }{c}, struct{ io.Reader }{c})
					ended <- err
				}))
				echo(t, conn, 300, nil)
				time.Sleep(5 * time.Second)
				lost := false
				n.watch(socket.LocalAddr()).meddle(func(_ netip.AddrPort, outbound bool, _ int) bool {
					passes := lost || !outbound
					lost = lost || outbound
					return passes
				})
				conn.Abort()
				began := time.Now()
				if end(c, user, other); time.Since(began) > time.Second {
					t.Errorf("closing took %v", time.Since(began))
				}
				select {
				case err := <-ended:
					if err == nil {
						t.Error("the destination saw a clean end")
					}
				case <-time.After(5 * time.Second):
					t.Error("the destination has seen no end")
				}
			})
		})
	}
}

// dialWatched returns a connection to an echo, and how that ends. It has been idle for a while.
func (n *Network) dialWatched(t *testing.T, session *client.Session) (*client.Conn, <-chan error) {
	ended := make(chan error, 1)
	conn := dial(t, session, n.Host(func(c net.Conn) {
		_, err := io.Copy(struct{ io.Writer }{c}, struct{ io.Reader }{c})
		ended <- err
	}))
	echo(t, conn, 300, nil)
	time.Sleep(5 * time.Second)
	return conn, ended
}

func awaitReset(t *testing.T, ended <-chan error, patience time.Duration) {
	t.Helper()
	select {
	case err := <-ended:
		if err == nil {
			t.Error("the destination saw a clean end")
		}
	case <-time.After(patience):
		t.Errorf("after %v the destination has seen no end", patience)
	}
}

func TestAResetOutlivesTheRelaysThatCarryIt(t *testing.T) {
	t.Parallel()
	entry := func(p path.Path) []keys.ID { return []keys.ID{p.Entry.ID} }
	exit := func(p path.Path) []keys.ID { return []keys.ID{p.Exit.ID} }
	middles := func(p path.Path) (ids []keys.ID) {
		for _, l := range p.Legs {
			ids = append(ids, l.Middle.ID)
		}
		return ids
	}
	const outage = 2 * time.Minute
	cutOff := func(node *Node) { node.Cut(); time.AfterFunc(outage, node.Heal) }
	for name, c := range map[string]struct {
		relays   func(path.Path) []keys.ID
		fail     func(*Node)
		patience time.Duration
	}{
		"the entry dies":        {entry, (*Node).Cut, 5 * time.Second},
		"the entry restarts":    {entry, (*Node).Restart, 5 * time.Second},
		"every middle dies":     {middles, (*Node).Cut, 10 * time.Second},
		"every middle restarts": {middles, (*Node).Restart, 10 * time.Second},
		"the exit is cut off":   {exit, cutOff, outage + time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Simulate(t, append(withEntries(4), Standard(20, 1)[2:]...), func(t *testing.T, n *Network) {
				session, _ := n.newSession()
				conn, ended := n.dialWatched(t, session)
				for _, id := range c.relays(conn.Path()) {
					c.fail(n.Node(id))
				}
				_, _ = conn.Write(make([]byte, 3000))
				if conn.Abort(); conn.Err() == nil || conn.CloseWrite() == nil {
					t.Error("an aborted connection seems open to its user")
				}
				awaitReset(t, ended, c.patience)
			})
		})
	}
}

func TestAnAbortedCircuitIsGoneOnceItsExitHasAnswered(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(2), func(t *testing.T, n *Network) {
		session, _ := n.newSession()
		conn, ended := n.dialWatched(t, session)
		conn.Abort()
		awaitReset(t, ended, time.Second)
		time.Sleep(time.Second)
		for i, node := range n.Nodes {
			if s := node.Stats(); s.EntryCircuits+s.MiddleLegs > 0 {
				t.Errorf("relay %d still has %d circuits and %d legs", i, s.EntryCircuits, s.MiddleLegs)
			}
		}
	})
}

// An exit of an earlier release is as silent as this one, for a while.
func TestAnUnansweredResetShowsNoOtherEntryAndEndsAtTheLease(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(2), func(t *testing.T, n *Network) {
		socket, _ := n.Socket(100)
		conn, _ := n.dialWatched(t, n.Session(n.Client(socket)))
		w := n.watch(socket.LocalAddr())
		n.Node(conn.Path().Exit.ID).Cut()
		conn.Abort()
		time.Sleep(onion.Lease + time.Second)
		if tried, kept := w.forget(), n.Node(conn.Path().Entry.ID).Stats().EntryCircuits; len(tried) != 1 || kept != 0 {
			t.Errorf("the user has sent to %d entries, and its own still has %d circuits", len(tried), kept)
		}
	})
}

// The build gets through, and nothing comes back from the exit.
func TestADialThatRunsOutOfTimeResetsItsDestination(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		socket, _ := n.Socket(100)
		session := n.Session(n.Client(socket))
		n.dialWatched(t, session)
		n.watch(socket.LocalAddr()).meddle(func(_ netip.AddrPort, outbound bool, size int) bool { return outbound || size < 100 })
		ended := make(chan error, 1)
		conn := testkit.Must(session.Dial(t.Context(), n.Host(func(c net.Conn) {
			_, err := io.Copy(io.Discard, c)
			ended <- err
		})))
		if conn.Established(t.Context()) == nil {
			t.Fatal("the dial has succeeded")
		}
		awaitReset(t, ended, 10*time.Second)
	})
}

// On a late consensus a dial holds its data back until the exit has answered, but the exit connects at once.
func TestADialThatHoldsItsDataBackStillResetsItsDestination(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		doc := n.Directory.Current()
		time.Sleep(time.Until(doc.Start.Add(doc.Length + directory.Lead(doc.Length) + time.Second)))
		session, _ := n.warmSession(t)
		accepted, ended := make(chan struct{}), make(chan error, 1)
		conn := testkit.Must(session.Dial(t.Context(), n.Host(func(c net.Conn) {
			close(accepted)
			got, err := io.ReadAll(c)
			if len(got) > 0 {
				t.Errorf("the destination got %q", got)
			}
			ended <- err
		})))
		testkit.Must(io.WriteString(conn, "pay"))
		<-accepted
		conn.Abort()
		awaitReset(t, ended, 5*time.Second)
		if conn.MayDeliver() {
			t.Error("the reset counts as data that has left")
		}
	})
}

// After a refusal for load, a dial has one leg and holds its data back.
func TestADialAfterARefusalForLoadResetsItsDestination(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(100, 1))
	specs[1].Sockets = 1
	Simulate(t, specs, func(t *testing.T, n *Network) {
		session, _ := n.newSession()
		time.AfterFunc(time.Second, n.dialHosted(t).Abort)
		refused, _ := n.dialWatched(t, session)
		refused.Abort()
		time.Sleep(time.Second)
		accepted, ended := make(chan struct{}), make(chan error, 1)
		conn := testkit.Must(session.Dial(t.Context(), n.Host(func(c net.Conn) {
			close(accepted)
			_, err := io.Copy(io.Discard, c)
			ended <- err
		})))
		<-accepted
		conn.Abort()
		awaitReset(t, ended, 5*time.Second)
	})
}

// An exit of an earlier release answers no reset for seconds, and a dead one never.
func TestUnansweredResetsDoNotPileUpAtTheEntry(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(1), func(t *testing.T, n *Network) {
		session, _ := n.newSession()
		address := n.Host(echoStream)
		var conns []*client.Conn
		for range 200 {
			conns = append(conns, dial(t, session, address))
			echo(t, conns[len(conns)-1], 10, nil)
		}
		path := conns[0].Path()
		n.Node(path.Exit.ID).Cut()
		for _, conn := range conns {
			conn.Abort()
		}
		defer testkit.Must(session.Dial(t.Context(), address)).Abort()
		time.Sleep(time.Second)
		if kept := n.Node(path.Entry.ID).Stats().EntryCircuits; kept > 130 || kept < 128 {
			t.Errorf("the entry has %d circuits", kept)
		}
	})
}

// The middles' queues are full, so they drop Joins, and notices of legs that have ended. The client holds those legs for sound.
func TestResetsReachAnExitThatWasSilentUnderHundredsOfThem(t *testing.T) {
	t.Parallel()
	specs := withEntries(2)
	for i := range specs {
		if !isExit(specs[i]) {
			specs[i].Memory = 32 << 20
		}
	}
	Simulate(t, specs, func(t *testing.T, n *Network) {
		var open atomic.Int32
		address := n.Host(func(c net.Conn) {
			open.Add(1)
			defer open.Add(-1)
			echoStream(c)
		})
		socket, _ := n.Socket(100)
		session, w := n.Session(n.Client(socket)), n.watch(socket.LocalAddr())
		conns := make([]*client.Conn, 500)
		for i := range conns {
			conns[i] = dial(t, session, address)
			echo(t, conns[i], 10, nil)
		}
		exit := n.Node(conns[0].Path().Exit.ID)
		exit.Cut()
		for _, conn := range conns {
			conn.Abort()
		}
		time.Sleep(53 * time.Second)
		exit.Heal()
		time.Sleep(time.Minute)
		if tried := w.forget(); open.Load() > 0 || len(tried) != 1 {
			t.Errorf("%d destinations have seen no end, and the user has sent to %d entries", open.Load(), len(tried))
		}
	})
}

// They queue for their new legs, and one that has none meanwhile has still not been answered.
func TestHundredsOfUnansweredResetsEndAtTheirLease(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(1), func(t *testing.T, n *Network) {
		session, _ := n.newSession()
		address := n.Host(echoStream)
		conns := make([]*client.Conn, 300)
		for i := range conns {
			conns[i] = dial(t, session, address)
			echo(t, conns[i], 10, nil)
		}
		path := conns[0].Path()
		n.Node(path.Exit.ID).Cut()
		for _, conn := range conns {
			conn.Abort()
		}
		time.Sleep(onion.Lease + 5*time.Second)
		if kept := n.Node(path.Entry.ID).Stats().EntryCircuits; kept != 0 {
			t.Errorf("the entry still has %d circuits", kept)
		}
	})
}
