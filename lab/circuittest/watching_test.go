package circuittest

import (
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

// idleSource has sent one message, and pings as seldom as any may.
func (n *Network) idleSource(t *testing.T, hangs *atomic.Bool) *source {
	s := n.newSource(t, n.hostInbox(hangs))
	s.stop()
	s.keepAlive, s.dialled = client.MaxKeepAlive, nil
	s.start(t)
	s.send(t, time.Minute)
	time.Sleep(10 * time.Second)
	return s
}

func TestAnIdleStreamIsPastAFailedExitInSevenSeconds(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*Network, path.Path){
		"it dies":     func(n *Network, p path.Path) { n.Node(p.Exit.ID).Cut() },
		"it restarts": func(n *Network, p path.Path) { n.Node(p.Exit.ID).Restart() },
		"it dies with the two fastest middles": func(n *Network, p path.Path) {
			for _, r := range []consensus.Relay{p.Exit, p.Legs[2].Middle, p.Legs[3].Middle} {
				n.Node(r.ID).Cut()
			}
		},
	} {
		Simulate(t, withSpares(), func(t *testing.T, n *Network) {
			s := n.idleSource(t, new(atomic.Bool))
			fail(n, s.circuits()[0].Path())
			if time.Sleep(7 * time.Second); s.lastCircuit.Load() == s.circuits()[0] || !s.connected() {
				t.Errorf("%s: the stream is still on its first circuit", name)
			}
		})
	}
}

// A middle of 1 Mbit/s has legs to 20 quiet exits, which is more than it can afford to ask every 3 s.
func TestWatchingCostsAMiddleLittleAndAUserNothing(t *testing.T) {
	t.Parallel()
	const exits, period, mbit = 20, 20 * time.Second, 1
	specs := append([]Spec{{Side: consensus.Entry, Mbit: 100}, {Mbit: mbit}}, slices.Repeat([]Spec{{Side: consensus.Exit, Mbit: 100}}, exits)...)
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		socket, _ := n.Socket(100)
		user, address := testkit.Must(n.Client(socket).NewUser("")), n.Host(echoStream)
		for _, exit := range n.Nodes[2:] {
			p := path.Path{Entry: n.Nodes[0].Listed, Exit: exit.Listed, Legs: []path.Leg{{Middle: n.Nodes[1].Listed, Share: 1000}}}
			echo(t, testkit.Must(user.DialPath(t.Context(), p, address)), 10, nil)
		}
		time.Sleep(4 * time.Second)
		var middles, users atomic.Int32
		n.Wire.Filter(func(p memnet.Packet) bool {
			if p.From == n.Nodes[1].Listed.Addr || p.To == n.Nodes[1].Listed.Addr {
				middles.Add(1)
			} else if p.From == socket.LocalAddr() || p.To == socket.LocalAddr() {
				users.Add(1)
			}
			return true
		})
		time.Sleep(period)
		atPeak := 2 * 0.7 * mbit * 1e6 / 8 / cell.MaxBody * period.Seconds() // full packets, in and out
		if part := float64(middles.Load()) / atPeak; part == 0 || part > 0.02 || users.Load() > 0 {
			t.Errorf("the middle had %.1f%% of its packets at peak, and the user %d", 100*part, users.Load())
		}
	})
}

func TestAnExitProbesAQuietInboxOnceForAllItsStreams(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(100, 1)), func(t *testing.T, n *Network) {
		var accepted atomic.Int32
		address := n.Host(func(conn net.Conn) { accepted.Add(1); echoStream(conn) })
		session, _ := n.newSession()
		var open []*client.Connection
		for range 20 {
			open = append(open, connect(t, session, address))
		}
		during := func(period time.Duration, each func()) int32 {
			before := accepted.Load()
			for range period / time.Second {
				each()
				time.Sleep(time.Second)
			}
			return accepted.Load() - before
		}
		time.Sleep(time.Second)
		busy := during(10*time.Second, func() { echo(t, open[0], 10, nil) })
		quiet := during(30*time.Second, func() {})
		for _, conn := range open {
			_ = conn.Close()
		}
		time.Sleep(time.Second)
		if unused := during(30*time.Second, func() {}); busy > 0 || quiet < 9 || quiet > 10 || unused > 0 {
			t.Errorf("there were %d probes while it talked, %d while it was quiet, and %d once it had no stream", busy, quiet, unused)
		}
	})
}

func TestWakingTestsAnOpenStream(t *testing.T) {
	t.Parallel()
	Simulate(t, withSpares(), func(t *testing.T, n *Network) {
		hangs := new(atomic.Bool)
		s := n.idleSource(t, hangs)
		hangs.Store(true)
		if s.sleep.Test(); !s.connected() {
			t.Error("the test itself has put the stream in doubt")
		}
		if time.Sleep(5 * time.Second); s.connected() {
			t.Error("the stream has not found that its inbox hangs")
		}
	})
}

func TestAUserMayHaveAConnectionResetAtADeadExit(t *testing.T) {
	t.Parallel()
	for silence, want := range map[time.Duration]error{15 * time.Second: nil, 26 * time.Second: reason.ExitLost} {
		for _, written := range []string{"", "hello"} {
			Simulate(t, withSpares(), func(t *testing.T, n *Network) {
				socket, _ := n.Socket(100)
				c := client.New(client.Config{Socket: socket, Directory: n.Directory, ResetAtDeadExit: true})
				defer c.Close()
				session, address := n.Session(c), n.Host(echoStream)
				conn := dial(t, session, address)
				echo(t, conn, 10, nil)
				time.Sleep(5 * time.Second)
				exit := n.Node(conn.Path().Exit.ID)
				exit.Cut()
				_, _ = conn.Write([]byte(written))
				time.Sleep(silence)
				if want == nil {
					exit.Heal()
					time.Sleep(time.Minute)
				}
				if err := conn.Err(); !errors.Is(err, want) {
					t.Errorf("after %v of silence and %q: %v, want %v", silence, written, err, want)
				}
				echo(t, dial(t, session, address), 10, nil)
			})
		}
	}
}

func TestAnExitCountsItsProbesOfAnInbox(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(100, 1)), func(t *testing.T, n *Network) {
		const prekey = 1500
		var probes atomic.Uint64
		session, _ := n.newSession()
		connect(t, session, n.Host(func(conn net.Conn) {
			if _, err := conn.Read(make([]byte, 1)); err == nil {
				probes.Add(1)
				_, _ = conn.Write(make([]byte, prekey))
			}
		}))
		time.Sleep(10 * time.Second)
		before, probed := n.Nodes[1].Stats().BytesIn, probes.Load()
		time.Sleep(time.Minute)
		if counted, probed := n.Nodes[1].Stats().BytesIn-before, probes.Load()-probed; probed == 0 || counted < probed*prekey {
			t.Errorf("it counted %d bytes in, with %d probes", counted, probed)
		}
	})
}
