package circuittest

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/lab/memnet"
	"lanternpost/internal/lab/netem"
	"lanternpost/internal/transport/cell"
)

// withSpares has three entries and three exits.
func withSpares() []Spec {
	specs := Standard(20, 2)
	for range 2 {
		specs = append(specs, Spec{Side: consensus.Entry, Mbit: 20}, Spec{Side: consensus.Exit, Mbit: 20})
	}
	return spread(specs)
}

func TestCircuitOutlivesItsEntryOnTheSameMiddlesAndExit(t *testing.T) {
	t.Parallel()
	Simulate(t, withSpares(), func(t *testing.T, n *Network) {
		conn := n.dialHosted(t)
		first := conn.Path()
		for range 2 {
			dead := n.Node(conn.Path().Entry.ID)
			echo(t, conn, 500_000, dead.Cut)
			if p := conn.Path(); p.Entry.ID == dead.Listed.ID || p.Exit.ID != first.Exit.ID || !slices.Equal(p.Legs, first.Legs) {
				t.Fatal("the circuit should have changed its entry, and nothing else")
			}
		}
	})
}

func TestProgramThatStartsWithADeadEntryWaitsLongOnlyOnce(t *testing.T) {
	t.Parallel()
	Simulate(t, withSpares(), func(t *testing.T, n *Network) {
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		s.send(t, time.Minute)
		entry := n.Node(s.user.KeptEntries()[0])
		for run, limit := range []time.Duration{6 * time.Second, 3 * time.Second, 3 * time.Second} {
			s.stop()
			entry.Cut()
			s.start(t)
			if !s.send(t, limit) {
				t.Fatalf("run %d had no receipt in %v", run, limit)
			}
		}
	})
}

func TestUsersOwnOutageMovesNothing(t *testing.T) {
	t.Parallel()
	Simulate(t, withSpares(), func(t *testing.T, n *Network) {
		s, line := n.newSession()
		address := n.Host(echoStream)
		conn := dial(t, s, address, client.DialOptions{})
		_ = conn.SetDeadline(time.Time{})
		first := conn.Path()
		for outage := 300 * time.Millisecond; outage < 25*time.Second; outage += outage / 4 {
			echo(t, conn, 300, nil)
			line.Set(netem.Settings{Mbit: 200, CutIn: true, CutOut: true})
			time.AfterFunc(outage, func() { line.Set(netem.Settings{Mbit: 200}) })
			echo(t, conn, 300, nil)
			time.Sleep(3 * time.Second)
			if conn.Path().Entry.ID != first.Entry.ID || dial(t, s, address, client.DialOptions{}).Path().Entry.ID != first.Entry.ID {
				t.Fatalf("an outage of %v moved the user to a spare", outage)
			}
		}
	})
}

func TestStreamKeepsItsCircuitThroughTheUsersOutage(t *testing.T) {
	t.Parallel()
	Simulate(t, withSpares(), func(t *testing.T, n *Network) {
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		s.send(t, time.Minute)
		s.line.Set(netem.Settings{Mbit: 100, CutIn: true, CutOut: true})
		if s.send(t, 25*time.Second) || !s.user.Offline() {
			t.Fatal("the user is not offline")
		}
		s.line.Set(netem.Settings{Mbit: 100})
		if !s.send(t, 1500*time.Millisecond) || s.user.Offline() || s.dials.Load() != 1 {
			t.Errorf("offline %v, after %d circuits", s.user.Offline(), s.dials.Load())
		}
	})
}

// The relay's line carries a third of what comes, until its buffer of three seconds is full.
func TestRelayBehindASuddenQueueIsNotTakenForDead(t *testing.T) {
	t.Skip("the client still expects middles to watch its exit and to vouch for it")
	t.Parallel()
	for _, end := range []string{"entry", "exit"} {
		Simulate(t, withSpares(), func(t *testing.T, n *Network) {
			s, _ := n.newSession()
			address := n.Host(echoStream)
			conn := dial(t, s, address, client.DialOptions{Impatient: true})
			echo(t, conn, 300, nil)
			first := conn.Path()
			slow := n.Node(map[string]keys.ID{"entry": first.Entry.ID, "exit": first.Exit.ID}[end])
			other, began := n.puppetTo(slow, n.Node(first.Legs[0].Middle.ID).identity), time.Now()
			time.Sleep(time.Second)
			n.Wire.Filter(func(p memnet.Packet) bool {
				if p.To == slow.Listed.Addr {
					time.AfterFunc(min(2*(time.Since(began)-time.Second), 3*time.Second), func() { n.Wire.Inject(p) })
				}
				return p.To != slow.Listed.Addr
			})
			for range 200 {
				other.do(func() { other.send(cell.Watch, 0, 0, 0) })
				time.Sleep(5 * time.Millisecond)
			}
			echo(t, conn, 300, nil)
			n.Wire.Filter(nil)
			if conn.Path().Entry.ID != first.Entry.ID {
				t.Errorf("a slow %s moved the circuit", end)
			}
		})
	}
}

func TestIdleCircuitLearnsOfADeath(t *testing.T) {
	t.Skip("the client still expects middles to watch its exit and to vouch for it")
	t.Parallel()
	const keepAlive = 10 * time.Second
	for name, fault := range map[string]func(*Node){"cut": (*Node).Cut, "restart": (*Node).Restart} {
		for phase := range 5 {
			Simulate(t, withSpares(), func(t *testing.T, n *Network) {
				socket, _ := n.Socket(100)
				c := client.New(client.Config{Socket: socket, Directory: n.Directory, KeepAlive: keepAlive})
				t.Cleanup(c.Close)
				conn := dial(t, n.Session(c), n.Host(echoStream), client.DialOptions{Impatient: true})
				echo(t, conn, 300, nil)
				time.Sleep(5*time.Second + time.Duration(phase)*2170*time.Millisecond)

				entry := n.Node(conn.Path().Entry.ID)
				fault(entry)
				time.Sleep(keepAlive + 2*time.Second)
				if now := n.Node(conn.Path().Entry.ID); now.Stats().EntryCircuits != 1 || now == entry && name == "cut" {
					t.Errorf("%s: the entry was not replaced", name)
				}

				fault(n.Node(conn.Path().Exit.ID))
				began := time.Now()
				if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, reason.ExitLost) || time.Since(began) > 2400*time.Millisecond {
					t.Errorf("%s: after %v: %v", name, time.Since(began), err)
				}
			})
		}
	}
}

func TestDeadExitsCostNobodyTheirEntry(t *testing.T) {
	t.Parallel()
	specs := withPlayedEntry()
	specs[0].Absent, specs[0].Mbit = false, 20
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		for range 15 {
			if !s.send(t, time.Minute) {
				t.Fatal("a live exit was not found")
			}
			n.Node(*s.lastExit.Load()).Cut()
			time.Sleep(10 * time.Second)
		}
		if err := s.user.Warning(); err != nil {
			t.Error(err)
		}
	})
}

// The exit's links stay up, and its packets wait longer and longer, as behind a deep buffer.
func TestSlowExitIsNotGivenUp(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		conn := dial(t, s, n.Host(echoStream), client.DialOptions{Impatient: true})
		_ = conn.SetDeadline(time.Time{})
		began := time.Now()
		n.Wire.Filter(func(p memnet.Packet) bool {
			if p.From == n.Nodes[1].Listed.Addr {
				time.AfterFunc(min(time.Since(began)/4, 2500*time.Millisecond), func() { n.Wire.Inject(p) })
			}
			return p.From != n.Nodes[1].Listed.Addr
		})
		chatTrips(t, conn, 10)
		n.Wire.Filter(nil)
	})
}

func TestOneMiddleCannotCondemnAnExit(t *testing.T) {
	t.Parallel()
	Simulate(t, withPuppetMiddle(), func(t *testing.T, n *Network) {
		var lies atomic.Int32
		n.playMiddle(n.Nodes[5], func(c *cell.Cell, forward bool) bool {
			if !forward && c.Kind == cell.Data {
				c.Kind, c.Resize(1)[0] = cell.Notice, byte(reason.ExitSilent)
				lies.Add(1)
			}
			return true
		})
		s, _ := n.newSession()
		chatTrips(t, dial(t, s, n.Host(echoStream), client.DialOptions{Impatient: true}), 10)
		if lies.Load() == 0 {
			t.Error("the middle never spoke")
		}
	})
}

func TestOneMiddleCannotKeepADeadExitAlive(t *testing.T) {
	t.Parallel()
	Simulate(t, withPuppetMiddle(), func(t *testing.T, n *Network) {
		n.playMiddle(n.Nodes[5], func(c *cell.Cell, forward bool) bool {
			if !forward && c.Kind == cell.Data {
				c.Kind, c.Resize(1)[0] = cell.Notice, byte(reason.ExitSlow)
			}
			return true
		})
		s, _ := n.newSession()
		conn := dial(t, s, n.Host(echoStream), client.DialOptions{Impatient: true})
		chatTrips(t, conn, 3)
		n.Nodes[1].Cut()
		began := time.Now()
		_, _ = io.WriteString(conn, "hello")
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, reason.ExitLost) || time.Since(began) > 9*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestExitThatAnswersOneMiddleIsShownOneMore(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 10)), func(t *testing.T, n *Network) {
		conn := n.dialHosted(t)
		_ = conn.SetDeadline(time.Time{})
		exit, kept := n.Nodes[1].Listed.Addr, conn.Path().Legs[3].Middle.Addr
		n.Wire.Filter(func(p memnet.Packet) bool { return p.From != exit || p.To == kept })
		shown := map[keys.ID]bool{}
		for began := time.Now(); time.Since(began) < 7*time.Minute; time.Sleep(2 * time.Second) {
			for _, leg := range conn.Legs() {
				shown[leg.Middle] = true
			}
			echo(t, conn, 50, nil)
		}
		n.Wire.Filter(nil)
		if len(shown) > 5 {
			t.Errorf("the exit was shown %d middles", len(shown))
		}
	})
}

func TestExitThatCannotReachTheDestinationIsAvoided(t *testing.T) {
	t.Parallel()
	specs := append(Standard(20, 1), Spec{Side: consensus.Exit, Mbit: 20})
	specs[1].PublicOnly, specs[1].Mbit = true, 2_000_000
	n := Start(t, specs)
	s, _ := n.newSession()
	address := n.Serve(Echo)
	if _, err := io.ReadAll(dial(t, s, address, client.DialOptions{})); !errors.Is(err, reason.NotAllowed) {
		t.Fatalf("the first exit said %v", err)
	}
	echo(t, dial(t, s, address, client.DialOptions{}), 10, nil)
}

// A new circuit would meet the same queue, and add to it.
func TestStreamKeepsItsCircuitOnASlowPath(t *testing.T) {
	t.Parallel()
	Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
		var slowUntil atomic.Pointer[time.Time]
		slowUntil.Store(new(time.Now()))
		n.playEntry(n.Nodes[0], func(_ *playedCircuit, c *cell.Cell, _ bool) bool {
			return c.Kind != cell.Data || time.Now().After(*slowUntil.Load())
		})
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		s.send(t, time.Minute)
		slowUntil.Store(new(time.Now().Add(20 * time.Second)))
		if !s.send(t, time.Minute) || s.dials.Load() != 1 {
			t.Errorf("the stream took %d circuits", s.dials.Load())
		}
	})
}

// Pings get through, so only their counters show that the answer is on its way.
func TestStreamKeepsItsCircuitWhileTheAnswerIsLostAgainAndAgain(t *testing.T) {
	t.Parallel()
	Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
		var lossy atomic.Bool
		n.playEntry(n.Nodes[0], func(circuit *playedCircuit, c *cell.Cell, forward bool) bool {
			return !lossy.Load() || sabotages["it passes only short cells back"](circuit, c, forward)
		})
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		lossy.Store(true)
		time.AfterFunc(18*time.Second, func() { lossy.Store(false) })
		if !s.send(t, time.Minute) || s.dials.Load() != 1 {
			t.Errorf("the stream took %d circuits", s.dials.Load())
		}
	})
}

func TestStreamWaitsForAnOverloadedInboxButNotForEver(t *testing.T) {
	t.Parallel()
	for delay, circuits := range map[time.Duration]int32{25 * time.Second: 1, time.Hour: 2} {
		Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
			var answers atomic.Int32
			s := n.newSource(t, n.hostInboxThat(func() bool {
				if answers.Add(1) == 3 { // after the welcome and a receipt
					select {
					case <-time.After(delay):
					case <-t.Context().Done():
					}
				}
				return true
			}))
			s.send(t, time.Minute)
			for range 7 { // each is acknowledged by the exit
				s.send(t, 5*time.Second)
			}
			if s.dials.Load() != circuits || !s.send(t, time.Second) {
				t.Errorf("an answer that took %v cost %d circuits", delay, s.dials.Load())
			}
		})
	}
}

// jamEntry makes the entry's answers take a second, and has it forward nothing for 40 s.
func (n *Network) jamEntry() {
	entry := n.Nodes[0].Listed.Addr
	n.Wire.Filter(func(p memnet.Packet) bool {
		toMiddle := slices.ContainsFunc(n.Nodes[2:], func(m *Node) bool { return m.Listed.Addr == p.To })
		if p.From == entry && !toMiddle {
			time.AfterFunc(time.Second, func() { n.Wire.Inject(p) })
		}
		return p.From != entry
	})
	time.AfterFunc(40*time.Second, func() { n.Wire.Filter(nil) })
}

func TestCircuitOutlastsItsPatienceAtAnOverloadedEntry(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		conn := n.dialHosted(t)
		_ = conn.SetDeadline(time.Time{})
		time.Sleep(time.Second)
		n.jamEntry()
		echo(t, conn, 300, nil)
	})
}

func TestClosedCircuitWaitsAsLongToDeliverItsLastBytes(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		got := make(chan string, 1)
		s, _ := n.newSession()
		conn := dial(t, s, n.Host(func(c net.Conn) {
			text, _ := io.ReadAll(c)
			got <- string(text)
		}), client.DialOptions{})
		_, _ = io.WriteString(conn, "first ")
		time.Sleep(2 * time.Second)
		n.jamEntry()
		_, _ = io.WriteString(conn, "last")
		_ = conn.Close()
		if text := <-got; text != "first last" {
			t.Errorf("the destination read %q", text)
		}
	})
}

// There is no standby here, so the stream must say that it is down.
func TestIdleStreamNeverBelievesInADeadPath(t *testing.T) {
	t.Skip("the client still expects middles to watch its exit and to vouch for it")
	t.Parallel()
	for node, limit := range []time.Duration{client.DefaultKeepAlive + 5*time.Second, 2 * time.Second} {
		Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
			s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
			s.send(t, time.Minute)
			time.Sleep(time.Minute)
			connected := func() bool {
				status, _ := s.stream.Status()
				return status.Connected && !s.user.Offline()
			}
			before := connected()
			n.Nodes[node].Cut()
			time.Sleep(limit)
			for range 100 {
				if !before || connected() {
					t.Fatalf("node %d: connected %v before, and %v after", node, before, connected())
				}
				time.Sleep(time.Second)
			}
		})
	}
}
