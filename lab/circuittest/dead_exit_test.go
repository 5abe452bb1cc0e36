package circuittest

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
)

func TestAStreamComesBackWithItsOnlyExit(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{19 * time.Second, 22 * time.Second, 35 * time.Second, 3 * time.Minute} {
		Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
			s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
			s.send(t, time.Minute)
			n.Nodes[1].Cut()
			time.AfterFunc(away, n.Nodes[1].Restart)
			if !s.send(t, away+20*time.Second) {
				t.Errorf("the exit was away for %v, and the message is not saved 20 s later", away)
			}
			circuits := len(s.circuits())
			if longest := s.chat(t, time.Minute, time.Second, time.Minute, func() {}); longest > time.Second || len(s.circuits()) != circuits {
				t.Errorf("a later message took %v, and the stream %d more circuits", longest, len(s.circuits())-circuits)
			}
		})
	}
}

// Nothing reaches the exit, which goes on sending within its window until it forgets the circuit. Its last word is lost.
func TestDataFromAnExitThatHearsNothingDoesNotPutOffTheEnd(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[0].Absent = true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		cutAt := time.Now().Add(10 * time.Second)
		n.playEntry(n.Nodes[0], func(_ *playedCircuit, _ *cell.Cell, forward bool) bool {
			return time.Since(cutAt) < 0 || !forward && time.Since(cutAt) < onion.Hold-30*time.Second
		})
		s, _ := n.newSession()
		conn := dial(t, s, n.Host(func(conn net.Conn) {
			for _, err := conn.Write(make([]byte, 1<<20)); err == nil; _, err = conn.Write([]byte("x")) {
				select {
				case <-time.After(220 * time.Second):
				case <-t.Context().Done():
					return
				}
			}
		}))
		_ = conn.SetDeadline(cutAt.Add(onion.Hold + 5*time.Second))
		time.AfterFunc(time.Until(cutAt), func() { _, _ = conn.Write([]byte("hello")) })
		if _, err := io.Copy(io.Discard, conn); !errors.Is(err, reason.PathLost) {
			t.Errorf("after %v: %v", time.Since(cutAt), err)
		}
	})
}

// withStandbys returns a source that has had three middles replaced, so that those are no witnesses against its exit.
func (n *Network) withStandbys(t *testing.T) *source {
	s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
	s.send(t, time.Minute)
	for _, leg := range s.circuits()[0].Path().Legs[:3] {
		n.Node(leg.Middle.ID).Cut()
		s.chat(t, 30*time.Second, time.Second, time.Minute, func() {})
	}
	time.Sleep(5 * time.Second)
	return s
}

func TestAnIdleStreamLeavesADeadExitAfterThreeMiddlesHaveCrashed(t *testing.T) {
	t.Parallel()
	Simulate(t, withSpares(), func(t *testing.T, n *Network) {
		s := n.withStandbys(t)
		n.Node(s.circuits()[0].Path().Exit.ID).Cut()
		died := time.Now()
		for time.Since(died) < 5*time.Minute && (s.exitsShown() < 2 || !s.connected()) {
			time.Sleep(time.Second)
		}
		if took := time.Since(died); took > client.DefaultKeepAlive+5*time.Second {
			t.Errorf("the stream took %v to get over its exit's death", took)
		}
	})
}

// The successor may begin at a dead entry, and must not then move back to the one that has been tried.
func TestASenderLeavesADeadExitThoughItsMiddlesAreStandbysAndEntriesAreDead(t *testing.T) {
	t.Parallel()
	for alive, limit := range map[int]time.Duration{5: 10 * time.Second, 2: 20 * time.Second} {
		specs := append(withSpares(), slices.Repeat([]Spec{{Side: consensus.Entry, Mbit: 20}}, 2)...)
		Simulate(t, spread(specs), func(t *testing.T, n *Network) {
			s := n.withStandbys(t)
			p, spared := s.circuits()[0].Path(), 1
			for _, node := range n.Nodes {
				if node.Side == consensus.Entry && node.Listed.ID != p.Entry.ID {
					if spared++; spared > alive {
						node.Cut()
					}
				}
			}
			n.Node(p.Exit.ID).Cut()
			began := time.Now()
			if s.send(t, 10*time.Minute); time.Since(began) > limit {
				t.Errorf("with %d entries alive, the message took %v", alive, time.Since(began))
			}
		})
	}
}

// The entry calls all middles silent but its accomplice, which calls the exit silent.
func TestAnEntryAndOneMiddleGetNoDraw(t *testing.T) {
	t.Parallel()
	specs := withManyEntries()
	specs[5].Absent = true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		var lies atomic.Int32
		n.playMiddle(n.Nodes[5], func(c *cell.Cell, forward bool) bool {
			if !forward && c.Kind != cell.Created {
				c.Kind, c.Resize(1)[0] = cell.Notice, byte(reason.ExitSilent)
				lies.Add(1)
			}
			return true
		})
		n.playEntry(n.Nodes[0], func(circuit *playedCircuit, c *cell.Cell, forward bool) bool {
			slot := slices.IndexFunc(circuit.legs[:3], func(leg linkEnd) bool { return leg.id == c.Circuit })
			if !forward && slot >= 0 {
				circuit.entry.sendTo(circuit.client, cell.LegDown, append([]byte{circuit.labels[slot]}, onion.Verdict{Code: reason.Silent}.Encode()...)...)
			}
			return forward || slot < 0
		})
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		longest := s.chat(t, shortestTerm, 40*time.Second, time.Minute, func() {})
		if lies.Load() == 0 || len(s.circuits()) < 2 || s.exitsShown() != 1 || longest > 5*time.Second {
			t.Errorf("after %d lies, %d circuits had %d exits, and a message waited %v", lies.Load(), len(s.circuits()), s.exitsShown(), longest)
		}
	})
}
