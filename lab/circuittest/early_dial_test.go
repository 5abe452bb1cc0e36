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
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

const payment = "pay"

// till is a destination that counts and echoes the payments that it gets.
type till struct {
	address  string
	payments atomic.Int32
}

func (n *Network) hostTill() *till {
	d := new(till)
	d.address = n.Host(func(c net.Conn) {
		got := make([]byte, len(payment))
		if _, err := io.ReadFull(c, got); err == nil {
			d.payments.Add(1)
			_, _ = c.Write(got)
			echoStream(c)
		}
	})
	return d
}

// pay dials with a payment as early data.
func (d *till) pay(t *testing.T, s *client.Session) *client.Conn {
	t.Helper()
	conn := dial(t, s, d.address)
	testkit.Must(io.WriteString(conn, payment))
	return conn
}

// wantPaidOnce gives late copies time to arrive too.
func (d *till) wantPaidOnce(t *testing.T, conn *client.Conn) {
	t.Helper()
	_, err := io.ReadFull(conn, make([]byte, len(payment)))
	time.Sleep(time.Minute)
	if err != nil || d.payments.Load() != 1 {
		t.Errorf("the destination got the payment %d times, and the client %v", d.payments.Load(), err)
	}
}

func withThreeExits() []Spec {
	return spread(append(Standard(20, 2), Spec{Side: consensus.Exit, Mbit: 20}, Spec{Side: consensus.Exit, Mbit: 20}))
}

// warmSession returns a session whose links are open, and its exit.
func (n *Network) warmSession(t *testing.T) (*client.Session, *Node) {
	t.Helper()
	s, _ := n.newSession()
	conn := dial(t, s, n.Host(echoStream))
	echo(t, conn, 10, nil)
	time.Sleep(5 * time.Second)
	return s, n.Node(conn.Path().Exit.ID)
}

func TestAnEarlyDialOutlastsItsExitsSilence(t *testing.T) {
	t.Parallel()
	for name, hears := range map[string]bool{"the exit is cut off": false, "only its answers are lost": true} {
		for _, silence := range []time.Duration{time.Second, 4 * time.Second, 9 * time.Second} {
			t.Run(name+" for "+silence.String(), func(t *testing.T) {
				Simulate(t, withThreeExits(), func(t *testing.T, n *Network) {
					s, exit := n.warmSession(t)
					d, at, until := n.hostTill(), exit.Listed.Addr, time.Now().Add(silence)
					n.Wire.Filter(func(p memnet.Packet) bool { return time.Now().After(until) || p.From != at && (hears || p.To != at) })
					conn := d.pay(t, s)
					d.wantPaidOnce(t, conn)
					if next := dial(t, s, d.address); conn.Path().Exit.ID != exit.Listed.ID || next.Path().Exit.ID != exit.Listed.ID {
						t.Error("the session has left an exit that answered")
					}
				})
			})
		}
	}
}

func TestADialLeavesADeadExitOnlyIfItHasSentNothing(t *testing.T) {
	t.Parallel()
	Simulate(t, withThreeExits(), func(t *testing.T, n *Network) {
		s, exit := n.warmSession(t)
		d, began := n.hostTill(), time.Now()
		exit.Cut()
		early, quiet := d.pay(t, s), dial(t, s, n.Host(echoStream))
		if err := quiet.Established(t.Context()); err != nil || time.Since(began) > 3*time.Second {
			t.Fatalf("a dial without data got %v after %v", err, time.Since(began))
		}
		echo(t, quiet, 100, nil)
		err := early.Established(t.Context())
		if !errors.Is(err, reason.ExitLost) || !early.MayDeliver() || d.payments.Load() != 0 || time.Since(began) > 16*time.Second {
			t.Errorf("a dial with data got %v after %v, and paid %d times", err, time.Since(began), d.payments.Load())
		}
	})
}

func (n *Network) beginEpochs(count int) {
	doc := n.edited(count, time.Now(), func(*consensus.Relay) {})
	doc.Parent = n.Directory.Current().Hash()
	n.handTo(n.Directory, doc)
}

// The entry restarts in the next epoch, so the dial has no leg left. Its exit has the build already, or will take it late, or will refuse it.
func TestAnEarlyDialOutlastsItsEpoch(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		arrives bool
		epochs  int
	}{"it has arrived": {true, 1}, "it arrived epochs ago": {true, 3}, "it comes late": {false, 1}, "it comes too late": {false, 3}} {
		t.Run(name, func(t *testing.T) {
			Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
				end := n.Directory.Current().Start.Add(n.Directory.Current().Length)
				time.Sleep(time.Until(end) - 10*time.Second)
				s, _ := n.warmSession(t)
				time.Sleep(time.Until(end) - 200*time.Millisecond)
				d, entry := n.hostTill(), n.Nodes[0].Listed.Addr
				n.Wire.Filter(func(p memnet.Packet) bool {
					toRelay := slices.ContainsFunc(n.Nodes, func(node *Node) bool { return node.Listed.Addr == p.To })
					return p.From != entry || test.arrives && toRelay
				})
				conn := d.pay(t, s)
				time.Sleep(500 * time.Millisecond)
				if arrived := d.payments.Load() == 1; arrived != test.arrives {
					t.Fatalf("the payment has arrived: %t", arrived)
				}
				n.beginEpochs(test.epochs)
				n.Nodes[0].Restart()
				n.Wire.Filter(nil)
				d.wantPaidOnce(t, conn)
			})
		})
	}
}

func TestAnEarlyDialOnAnOldConsensusIsDrawnAgain(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(append(Standard(20, 2), Spec{Side: consensus.Exit, Mbit: 20})), func(t *testing.T, n *Network) {
		d, demoted, other := n.hostTill(), n.Nodes[1], n.Nodes[10]
		s, tracker := n.ownSession(t, n.edited(-3, time.Now().Add(-72*time.Hour), withoutWeight(other)), 0)
		n.handTo(n.Directory, n.edited(2, time.Now(), withoutWeight(demoted)))
		conn := d.pay(t, s)
		time.Sleep(time.Second)
		n.handTo(tracker, n.Directory.Current())
		d.wantPaidOnce(t, conn)
		if demoted.Stats().Refusals.StaleEpoch > 0 || conn.Path().Exit.ID != other.Listed.ID {
			t.Error("the exit of the old consensus has seen the build")
		}
	})
}

// Its clock is slow, so it sends its data. The exit would take its hello, since honest ones name the last epoch too.
func TestAnEarlyDialThatMissedAnEpochsStartIsDrawnAgain(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		const missed = 5 * time.Minute
		d, length := n.hostTill(), n.Directory.Current().Length
		time.Sleep(4 * length)
		began := time.Now().Add(-missed)
		old, corrected := n.edited(2, began.Add(-length), func(*consensus.Relay) {}), time.Now().Add(time.Second)
		s, tracker := n.sessionWithClock(t, old, func() time.Time {
			if time.Now().Before(corrected) {
				return time.Now().Add(-2 * missed)
			}
			return time.Now()
		})
		conn := d.pay(t, s)
		next := n.edited(3, began, func(*consensus.Relay) {})
		next.Parent = old.Hash()
		n.handTo(n.Directory, next)
		time.Sleep(time.Second)
		n.handTo(tracker, next)
		time.Sleep(4 * time.Second)
		if d.payments.Load() != 1 || conn.Epoch() != next.Epoch {
			t.Errorf("%d payments have arrived, by a path of epoch %d, in epoch %d", d.payments.Load(), conn.Epoch(), next.Epoch)
		}
		d.wantPaidOnce(t, conn)
	})
}

func TestAnEarlyDialOutlastsItsOnlyEntrysRestart(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		s, _ := n.warmSession(t)
		d := n.hostTill()
		go n.Nodes[0].Drain(t.Context())
		time.Sleep(time.Millisecond)
		conn := d.pay(t, s)
		time.Sleep(2 * time.Second)
		if n.Nodes[0].Stats().Refusals.Draining == 0 {
			t.Fatal("the entry has refused nothing")
		}
		n.Nodes[0].Restart()
		d.wantPaidOnce(t, conn)
	})
}

func TestAnEarlyDialThatItsExitRefusedIsKnownToHaveGoneNowhere(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s, exit := n.warmSession(t)
		d := n.hostTill()
		go exit.Drain(t.Context())
		time.Sleep(time.Millisecond)
		conn := d.pay(t, s)
		if err := conn.Established(t.Context()); !errors.Is(err, reason.Draining) || conn.MayDeliver() || d.payments.Load() != 0 {
			t.Errorf("got %v, and it may deliver: %t", err, conn.MayDeliver())
		}
	})
}

// The entry lets only the middles' answers come back.
func TestAnEntryCannotMakeADialTakeAnotherExit(t *testing.T) {
	t.Parallel()
	specs := withThreeExits()
	specs[0].Absent = true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		n.playEntry(n.Nodes[0], func(_ *playedCircuit, c *cell.Cell, forward bool) bool { return forward || c.Kind == cell.Created })
		s, _ := n.newSession()
		d := n.hostTill()
		early, quiet := d.pay(t, s), dial(t, s, d.address)
		exit := early.Path().Exit.ID
		for _, conn := range []*client.Conn{early, quiet} {
			if err := conn.Established(t.Context()); err == nil || conn.Path().Exit.ID != exit {
				t.Errorf("got %v, or another exit", err)
			}
		}
		if d.payments.Load() != 1 || !early.MayDeliver() {
			t.Errorf("the destination got the payment %d times, and the client knows that it may have: %t", d.payments.Load(), early.MayDeliver())
		}
	})
}
