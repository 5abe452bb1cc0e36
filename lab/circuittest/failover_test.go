package circuittest

import (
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
	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
	"lanternpost/lab/netem"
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

func TestUsersOwnOutageMovesNothing(t *testing.T) {
	t.Parallel()
	Simulate(t, withSpares(), func(t *testing.T, n *Network) {
		s, line := n.newSession()
		address := n.Host(echoStream)
		conn := dial(t, s, address)
		_ = conn.SetDeadline(time.Time{})
		first := conn.Path()
		for outage := 300 * time.Millisecond; outage < 25*time.Second; outage += outage / 4 {
			echo(t, conn, 300, nil)
			line.Set(netem.Settings{Mbit: 200, CutIn: true, CutOut: true})
			time.AfterFunc(outage, func() { line.Set(netem.Settings{Mbit: 200}) })
			echo(t, conn, 300, nil)
			time.Sleep(3 * time.Second)
			if conn.Path().Entry.ID != first.Entry.ID || dial(t, s, address).Path().Entry.ID != first.Entry.ID {
				t.Fatalf("an outage of %v moved the user to a spare", outage)
			}
		}
	})
}

// The exit's links stay up, and its packets wait longer and longer, as behind a deep buffer.
func TestSlowExitIsNotGivenUp(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		conn := connect(t, s, n.Host(echoStream))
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
	if _, err := io.ReadAll(dial(t, s, address)); !errors.Is(err, reason.NotAllowed) {
		t.Fatalf("the first exit said %v", err)
	}
	echo(t, dial(t, s, address), 10, nil)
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
		if !s.send(t, time.Minute) || !s.keptFirstCircuit() {
			t.Errorf("the stream took %d circuits", len(s.circuits()))
		}
	})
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
		}))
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

func TestProgramThatStartsWithADeadEntryHasAReceiptInThreeSeconds(t *testing.T) {
	t.Parallel()
	Simulate(t, withSpares(), func(t *testing.T, n *Network) {
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		s.send(t, time.Minute)
		n.Node(s.user.KeptEntries()[0]).Cut()
		for run := range 3 {
			s.stop()
			s.start(t)
			if !s.send(t, 3*time.Second) {
				t.Fatalf("run %d had no receipt", run)
			}
		}
	})
}

func TestACircuitOutlivesAnyNumberOfItsEntriesFailures(t *testing.T) {
	t.Parallel()
	Simulate(t, withSpares(), func(t *testing.T, n *Network) {
		conn := n.dialHosted(t)
		_ = conn.SetDeadline(time.Time{})
		used := map[keys.ID]bool{}
		for round := range 12 {
			entry, began := n.Node(conn.Path().Entry.ID), time.Now()
			used[entry.Listed.ID] = true
			entry.Cut()
			if echo(t, conn, 300, nil); time.Since(began) > 2500*time.Millisecond {
				t.Errorf("failure %d cost %v", round, time.Since(began))
			}
			time.Sleep(time.Duration(round%3) * 40 * time.Second)
			if round%2 == 0 {
				entry.Heal()
			} else {
				entry.Restart()
			}
			time.Sleep(20 * time.Second)
		}
		if len(used) != 2 || conn.EntriesLeft() != 0 {
			t.Errorf("the circuit used %d entries", len(used))
		}
	})
}

func TestNoSilenceShorterThanTheLeaseEndsACircuit(t *testing.T) {
	t.Parallel()
	for name, silent := range map[string]func(*Network) []*Node{
		"the entry":    func(n *Network) []*Node { return n.Nodes[:1] },
		"the exit":     func(n *Network) []*Node { return n.Nodes[1:2] },
		"every middle": func(n *Network) []*Node { return n.Nodes[2:] },
		"every relay":  func(n *Network) []*Node { return n.Nodes },
	} {
		for _, length := range []time.Duration{2 * time.Second, 20 * time.Second, onion.Lease - 40*time.Second} {
			t.Run(name+" for "+length.String(), func(t *testing.T) {
				Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
					plain, s := n.dialHosted(t), n.newSource(t, n.hostInbox(new(atomic.Bool)))
					_ = plain.SetDeadline(time.Time{})
					s.send(t, time.Minute)
					time.Sleep(2 * time.Second)
					for _, node := range silent(n) {
						node.Cut()
						time.AfterFunc(length, node.Heal)
					}
					began, saved := time.Now(), make(chan bool)
					go func() { saved <- s.send(t, onion.Lease) }()
					echo(t, plain, 300, nil)
					if !<-saved || s.circuits()[0].Fate() != client.Open {
						t.Errorf("the stream's first circuit is %v", s.circuits()[0].Fate())
					}
					if late := time.Since(began) - length; late > min(length/2+time.Second, 30*time.Second) {
						t.Errorf("the answers came %v after the silence", late)
					}
				})
			})
		}
	}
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
		if !s.send(t, 1500*time.Millisecond) || !s.connected() || len(s.circuits()) != 1 {
			t.Errorf("connected %v, after %d circuits", s.connected(), len(s.circuits()))
		}
	})
}

// The relay's line carries a third of what comes, until its buffer of three seconds is full.
func TestARelayBehindASuddenQueueEndsNoCircuit(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"entry", "exit"} {
		Simulate(t, withSpares(), func(t *testing.T, n *Network) {
			conn := n.dialHosted(t)
			first, began := conn.Path(), time.Now()
			slow := n.Node(map[string]keys.ID{"entry": first.Entry.ID, "exit": first.Exit.ID}[end])
			n.Wire.Filter(func(p memnet.Packet) bool {
				if p.To == slow.Listed.Addr {
					time.AfterFunc(min(2*time.Since(began), 3*time.Second), func() { n.Wire.Inject(p) })
				}
				return p.To != slow.Listed.Addr
			})
			var moved atomic.Bool
			go func() {
				for ; t.Context().Err() == nil && !moved.Load(); time.Sleep(10 * time.Millisecond) {
					moved.Store(conn.Path().Entry.ID != first.Entry.ID)
				}
			}()
			for range 5 {
				echo(t, conn, 300, nil)
				time.Sleep(300 * time.Millisecond)
			}
			n.Wire.Filter(nil)
			if conn.EntriesLeft() > 0 || end == "exit" && moved.Load() {
				t.Errorf("a slow %s moved the circuit", end)
			}
		})
	}
}

func TestADeadExitCostsAMessageLittleAndNobodyTheirEntry(t *testing.T) {
	t.Parallel()
	Simulate(t, withManyExits(), func(t *testing.T, n *Network) {
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		s.send(t, time.Minute)
		entry := s.circuits()[0].Path().Entry.ID
		for round := range 15 {
			time.Sleep(10 * time.Second)
			if exit := n.Node(*s.lastExit.Load()); round%3 == 0 {
				exit.Restart()
			} else {
				exit.Cut()
			}
			if !s.send(t, 2500*time.Millisecond) {
				t.Fatalf("round %d: a live exit was not found in time", round)
			}
		}
		for _, conn := range s.circuits() {
			if conn.Path().Entry.ID != entry {
				t.Fatal("a dead exit moved the user to its second entry")
			}
		}
	})
}

func TestAnIdleStreamGetsOverADeathByItself(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*Node){"cut": (*Node).Cut, "restart": (*Node).Restart} {
		for phase := range 5 {
			Simulate(t, withSpares(), func(t *testing.T, n *Network) {
				s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
				s.send(t, time.Minute)
				for _, end := range []string{"entry", "exit"} {
					time.Sleep(5*time.Second + time.Duration(phase)*5170*time.Millisecond)
					p := s.circuits()[len(s.circuits())-1].Path()
					fault(n.Node(map[string]keys.ID{"entry": p.Entry.ID, "exit": p.Exit.ID}[end]))
					time.Sleep(client.DefaultKeepAlive + 3*time.Second)
					if !s.connected() || !s.send(t, 400*time.Millisecond) {
						t.Errorf("%s of the %s: the stream has not recovered", name, end)
					}
				}
			})
		}
	}
}

// There is no standby here, so the stream must say that it is down.
func TestIdleStreamNeverBelievesInADeadPath(t *testing.T) {
	t.Parallel()
	for name, dead := range map[string][]int{"the entry": {0}, "the exit": {1}, "every middle": {2, 3, 4, 5}, "the inbox": nil} {
		Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
			var hangs atomic.Bool
			s := n.newSource(t, n.hostInbox(&hangs))
			s.send(t, time.Minute)
			time.Sleep(time.Minute)
			before := s.send(t, time.Second) && s.connected()
			hangs.Store(dead == nil)
			for _, node := range dead {
				n.Nodes[node].Cut()
			}
			time.Sleep(client.DefaultKeepAlive + 5*time.Second)
			for range 400 {
				if !before || s.connected() {
					t.Fatalf("%s: connected %v before, and %v after", name, before, s.connected())
				}
				time.Sleep(time.Second)
			}
		})
	}
}

// The middle puts its word that the exit is gone in place of every cell that comes back.
func TestOneMiddleCannotCondemnAnExit(t *testing.T) {
	t.Parallel()
	Simulate(t, append(withPuppetMiddle(), Spec{Side: consensus.Exit, Mbit: 20}), func(t *testing.T, n *Network) {
		var lies atomic.Int32
		n.playMiddle(n.Nodes[5], func(c *cell.Cell, forward bool) bool {
			if !forward && c.Kind == cell.Data {
				c.Kind, c.Resize(1)[0] = cell.Notice, byte(reason.ExitSilent)
				lies.Add(1)
			}
			return true
		})
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		for range 10 {
			s.send(t, time.Minute)
			time.Sleep(5 * time.Second)
		}
		if lies.Load() == 0 || len(s.circuits()) > 1 {
			t.Errorf("%d lies cost %d circuits", lies.Load(), len(s.circuits()))
		}
	})
}

func TestStreamWaitsForAnOverloadedInboxButNotForEver(t *testing.T) {
	t.Parallel()
	for delay, circuits := range map[time.Duration]int{25 * time.Second: 1, time.Hour: 2} {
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
			if len(s.circuits()) != circuits || !s.send(t, time.Second) {
				t.Errorf("an answer that took %v cost %d circuits", delay, len(s.circuits()))
			}
		})
	}
}

// Ends lend the middle what they can spare, so a user's other entries are middles too, and likely ones here.
func TestNoRelayIsEverInTwoPlacesOfACircuit(t *testing.T) {
	t.Parallel()
	specs := spread(append(Standard(20, 1), Spec{Side: consensus.Entry, Tier: 3, Mbit: 20}, Spec{Side: consensus.Entry, Tier: 2, Mbit: 20}))
	Simulate(t, specs, func(t *testing.T, n *Network) {
		n.handTo(n.Directory, n.edited(2, time.Now(), func(r *consensus.Relay) {
			if r.Side == consensus.Entry {
				r.MiddleWeight = 2_000_000_000
			}
		}))
		s, middles := n.newSource(t, n.hostInbox(new(atomic.Bool))), map[*client.Conn][]keys.ID{}
		for round := range 3 {
			if !s.send(t, time.Minute) {
				t.Fatalf("no receipt after %d entries had died", round)
			}
			var p path.Path
			for _, conn := range s.circuits() {
				p = conn.Path()
				for _, leg := range p.Legs {
					middles[conn] = append(middles[conn], leg.Middle.ID)
				}
				if slices.Contains(middles[conn], p.Entry.ID) {
					t.Fatal("one relay was told a circuit's exit as a middle, and has its client's address as the entry")
				}
			}
			if round == 1 && len(s.circuits()) > 1 {
				t.Error("the circuit could not move to the second entry")
			}
			n.Node(p.Entry.ID).Cut()
		}
	})
}

// The exit is cut off again and again, for so short a time that either circuit may win the race.
func TestRacesWithEarlyDataLoseNothingAndSaveARoundTrip(t *testing.T) {
	t.Parallel()
	const runs = 9 // The median counts, since one successor in ten has a link more or fewer to open.
	var afterDeath [2][]time.Duration
	for run := range 2 * runs {
		early := run % 2
		specs := withManyExits()
		for i := range specs {
			specs[i].Delay = 30 * time.Millisecond
		}
		Simulate(t, specs, func(t *testing.T, n *Network) {
			s := n.newSource(t, n.hostInboxBehind(func(conn net.Conn) net.Conn { return conn }))
			if early == 1 {
				s.useEarlyData(t)
			}
			s.send(t, time.Minute)
			time.Sleep(3 * time.Second)
			n.Node(*s.lastExit.Load()).Cut()
			began := time.Now()
			s.send(t, time.Minute)
			afterDeath[early] = append(afterDeath[early], time.Since(began))
			for gap := 600 * time.Millisecond; run < 2 && gap < 2*time.Second; gap += 50 * time.Millisecond {
				time.Sleep(35 * time.Second)
				exit := n.Node(*s.lastExit.Load())
				exit.Cut()
				time.AfterFunc(gap, exit.Heal)
				if longest := s.chat(t, 2*time.Second, 300*time.Millisecond, time.Minute, func() {}); longest > 4*time.Second {
					status, _ := s.stream.Status()
					t.Fatalf("after a gap of %v a message waited %v, and the stream is %+v", gap, longest, status)
				}
			}
		})
	}
	slices.Sort(afterDeath[0])
	slices.Sort(afterDeath[1])
	if afterDeath[1][runs/2] > afterDeath[0][runs/2]-200*time.Millisecond {
		t.Errorf("a dead exit cost %v with early data, and %v without", afterDeath[1], afterDeath[0])
	}
}

// A successor's handshake would get through as chat, and its transfer would then starve like this one.
func TestAStarvedTransferKeepsItsCircuit(t *testing.T) {
	t.Parallel()
	specs := withPlayedEntry()
	specs[6].Side = consensus.Exit // so that there is no other entry
	Simulate(t, specs, func(t *testing.T, n *Network) {
		var starves atomic.Bool
		n.playEntry(n.Nodes[0], func(_ *playedCircuit, c *cell.Cell, _ bool) bool { return !starves.Load() || c.Len() < 1000 })
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		s.send(t, time.Minute)
		starves.Store(true)
		time.AfterFunc(3*time.Minute, func() { starves.Store(false) })
		delivery, err := s.stream.Send(t.Context(), make([]byte, 64<<10))
		if err != nil || delivery.Wait(t.Context()) != nil || len(s.circuits()) != 1 {
			t.Errorf("the transfer took %d circuits: %v", len(s.circuits()), err)
		}
	})
}

// The client has nothing unacknowledged here, so it waits for the inbox, and not for the exit.
func TestADeadExitIsNoticedWhileOnlyTheInboxOwesAnAnswer(t *testing.T) {
	t.Parallel()
	Simulate(t, withSpares(), func(t *testing.T, n *Network) {
		var hangs atomic.Bool
		s := n.newSource(t, n.hostInbox(&hangs))
		s.send(t, time.Minute)
		hangs.Store(true)
		s.send(t, time.Second)
		n.Node(*s.lastExit.Load()).Cut()
		hangs.Store(false)
		if time.Sleep(6 * time.Second); s.keptFirstCircuit() || !s.send(t, time.Second) {
			t.Error("the stream still waits on the dead exit")
		}
	})
}

func TestMiddlesAreHeardWhenOnlyAcknowledgementsAreStuck(t *testing.T) {
	t.Parallel()
	Simulate(t, withSpares(), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		conn := connect(t, s, n.Host(func(c net.Conn) { _, _ = io.Copy(c, rand.NewChaCha8([32]byte{})) }))
		var deserted atomic.Bool
		conn.OnDeserted(func() { deserted.Store(true) })
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		time.Sleep(time.Second)
		n.Node(conn.Path().Exit.ID).Cut()
		if time.Sleep(2 * time.Second); !deserted.Load() {
			t.Error("a download has not noticed its exit's death")
		}
		conn.Abort()
	})
}

// The destination never writes, so no data ever shows that the frames which went missing were only acknowledgements.
func TestLostAcknowledgementsLeaveNothingOwed(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[0].Absent = true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		var lossy atomic.Bool
		n.playEntry(n.Nodes[0], func(_ *playedCircuit, _ *cell.Cell, forward bool) bool { return forward || !lossy.Load() })
		s, _ := n.newSession()
		conn := dial(t, s, n.Host(func(c net.Conn) { _, _ = io.Copy(io.Discard, c) }))
		time.Sleep(time.Second)
		for i := range 8 {
			lossy.Store(i < 7)
			_, _ = conn.Write([]byte{1})
			time.Sleep(300 * time.Millisecond)
		}
		if time.Sleep(2 * onion.Lease); conn.Fate() != client.Open {
			t.Error(conn.Err())
		}
	})
}
