package circuittest

import (
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
	"lanternpost/lab/netem"
)

func TestADialThatFailsNamesItsCause(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		heldUp, middlesDie, epochTurns bool
		want                           reason.Code
	}{
		"its build lies in a queue":     {heldUp: true, want: reason.Overloaded},
		"it is refused after its epoch": {heldUp: true, epochTurns: true, want: reason.Overloaded},
		"its middles are dead":          {middlesDie: true, want: reason.PathLost},
	} {
		t.Run(name, func(t *testing.T) {
			specs := spread(Standard(20, 1))
			specs[0].Absent = test.heldUp
			Simulate(t, specs, func(t *testing.T, n *Network) {
				var entry *playedEntry
				if test.heldUp {
					entry = n.playEntry(n.Nodes[0], func(_ *playedCircuit, c *cell.Cell, _ bool) bool { return c.Kind != cell.Joined })
				}
				if test.middlesDie {
					for _, node := range n.Nodes[2:] {
						node.Cut()
					}
				}
				s, _ := n.newSession()
				conn := dial(t, s, n.Host(echoStream))
				_, _ = conn.Write([]byte("early"))
				if time.Sleep(3 * time.Second); test.epochTurns {
					n.handTo(n.Directory, n.edited(2, time.Now(), func(*consensus.Relay) {}))
					entry.do(func() {
						for _, label := range entry.circuits[0].labels {
							entry.sendTo(entry.circuits[0].client, cell.LegDown, append([]byte{label}, onion.Verdict{Code: reason.Overloaded}.Encode()...)...)
						}
					})
				}
				if err := conn.Established(t.Context()); !errors.Is(err, test.want) {
					t.Errorf("got %v, want %v", err, test.want)
				}
			})
		})
	}
}

func TestADialThatWasRefusedForLoadSaysSoThoughItsEntryThenFallsBehind(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[0].Absent = true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		entry := n.playEntry(n.Nodes[0], func(circuit *playedCircuit, _ *cell.Cell, _ bool) bool {
			circuit.sayLegsDown(reason.Overloaded)
			return false
		})
		s, _ := n.newSession()
		conn := dial(t, s, n.Host(echoStream))
		time.Sleep(3 * time.Second)
		entry.line.Set(netem.Settings{Mbit: 20, CutIn: true})
		if err := conn.Established(t.Context()); !errors.Is(err, reason.Overloaded) {
			t.Errorf("the dial was told: %v", err)
		}
	})
}

func wantCause(t *testing.T, err error, code reason.Code, words string) {
	t.Helper()
	if !errors.Is(err, code) || !strings.Contains(err.Error(), words) {
		t.Errorf("got %q, want reason %d and %q", err, code, words)
	}
}

// The exit's answer never comes, and no relay has refused anything.
func TestAnUnansweredDialSaysWhatItHasSeen(t *testing.T) {
	t.Parallel()
	for _, lossy := range []bool{false, true} {
		specs := spread(Standard(20, 1))
		specs[0].Absent = true
		Simulate(t, specs, func(t *testing.T, n *Network) {
			n.playEntry(n.Nodes[0], func(_ *playedCircuit, c *cell.Cell, _ bool) bool { return c.Kind != cell.Joined })
			socket, _ := n.Socket(100)
			var sent, received atomic.Int32
			n.Wire.Filter(func(p memnet.Packet) bool {
				lost := p.From == socket.LocalAddr() && sent.Add(1)%3 == 0 || p.To == socket.LocalAddr() && received.Add(1)%3 == 0
				return !lossy || !lost
			})
			if err := dial(t, n.Session(n.Client(socket)), n.Host(echoStream)).Established(t.Context()); lossy {
				wantCause(t, err, reason.Silent, "too many packets are lost") // for EntryLost, a stream would stay with an entry that feigns this
			} else {
				wantCause(t, err, reason.Overloaded, "overloaded, or its line loses")
			}
		})
	}
}

// For all of a dial's 15 s, nothing comes from an entry that is 20 s behind, just as from a dead one.
func TestADialThroughASilentEntryNamesEachPossibleCause(t *testing.T) {
	t.Parallel()
	for cause, delay := range map[string]time.Duration{"overloaded": 20 * time.Second, "down": 0} {
		Simulate(t, withEntries(4), func(t *testing.T, n *Network) {
			socket, _ := n.Socket(100)
			n.Wire.Filter(func(p memnet.Packet) bool {
				if p.From == socket.LocalAddr() && delay > 0 {
					p.Data = slices.Clone(p.Data)
					time.AfterFunc(delay, func() { n.Wire.Inject(p) })
				}
				return p.From != socket.LocalAddr()
			})
			wantCause(t, dial(t, n.Session(n.Client(socket)), n.Host(echoStream)).Established(t.Context()), reason.EntryLost, cause)
		})
	}
}

// Only a goodbye on a new link means that the relay is full.
func TestARelayThatForgetsANewLinkIsNotCalledOverloaded(t *testing.T) {
	t.Parallel()
	for name, places := range map[string][]int{"entry": {0}, "middles": {2, 3, 4, 5}} {
		t.Run(name, func(t *testing.T) {
			Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
				answers := make([]atomic.Int32, len(n.Nodes))
				n.Wire.Filter(func(p memnet.Packet) bool { // only the handshake's answer gets out
					i := slices.IndexFunc(n.Nodes, func(node *Node) bool { return node.Listed.Addr == p.From })
					return !slices.Contains(places, i) || answers[i].Add(1) == 1
				})
				s, _ := n.newSession()
				conn := dial(t, s, n.Host(echoStream))
				time.Sleep(100 * time.Millisecond)
				for _, i := range places {
					n.Nodes[i].Restart()
				}
				n.Wire.Filter(nil)
				for range 1000 {
					if why, ok := errors.AsType[*reason.Error](conn.Problem()); ok && why.Code == reason.Overloaded && why.Text == "" {
						t.Fatalf("the dial was told: %v", why)
					}
					time.Sleep(10 * time.Millisecond)
				}
				echo(t, conn, 100, nil)
			})
		})
	}
}

// The exit has forgotten why the connection ended, but it does answer.
func TestAnEndDuringALongOutageIsNotCalledASilentExit(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		s, line := n.newSession()
		conn := dial(t, s, n.Host(func(conn net.Conn) {
			time.Sleep(6 * time.Second)
			_ = conn.(interface{ SetLinger(int) error }).SetLinger(0)
		}))
		_ = conn.SetDeadline(time.Time{})
		time.Sleep(5 * time.Second)
		line.Set(netem.Settings{Mbit: 100, CutIn: true, CutOut: true})
		time.Sleep(20 * time.Second)
		n.Nodes[1].Restart()
		time.Sleep(20 * time.Second)
		line.Set(netem.Settings{Mbit: 100})
		_, err := io.ReadAll(conn)
		wantCause(t, err, reason.ExitLost, "the connection ended while")
	})
}
