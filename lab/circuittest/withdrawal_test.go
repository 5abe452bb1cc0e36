package circuittest

import (
	"errors"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// wantNoPayment requires a dial to fail, and to know that its data went nowhere.
func (d *till) wantNoPayment(t *testing.T, conn *client.Conn, why reason.Code) {
	t.Helper()
	err := conn.Established(t.Context())
	doubt := conn.MayDeliver()
	if time.Sleep(time.Minute); !errors.Is(err, why) || doubt || d.payments.Load() != 0 {
		t.Errorf("got %v, in doubt: %t, and paid %d times", err, doubt, d.payments.Load())
	}
}

func TestADialThatALeavingEntryRefusedIsKnownToHaveGoneNowhere(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		s, _ := n.warmSession(t)
		d := n.hostTill()
		go n.Nodes[0].Drain(t.Context())
		time.Sleep(time.Millisecond)
		d.wantNoPayment(t, d.pay(t, s), reason.Draining)
	})
}

func TestADialThatAFullEntryRefusedIsKnownToHaveGoneNowhere(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[0].Memory = 1 << 20
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s, _ := n.warmSession(t)
		for address := n.Host(echoStream); n.Nodes[0].Stats().Refusals.Overloaded == 0; time.Sleep(100 * time.Millisecond) {
			dial(t, s, address)
		}
		time.Sleep(time.Minute) // so that the session dares early data again
		d := n.hostTill()
		d.wantNoPayment(t, d.pay(t, s), reason.Overloaded)
	})
}

// The entry passes the build on, hides the answers, and calls itself full. It lets the withdrawal through.
func TestAnEntryThatRefusesADialAndPassesItOnIsFoundOut(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[0].Absent = true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		honestFrom := time.Now().Add(7900 * time.Millisecond)
		n.playEntry(n.Nodes[0], func(circuit *playedCircuit, c *cell.Cell, forward bool) bool {
			lies := !forward && time.Now().Before(honestFrom)
			if lies && c.Kind == cell.Joined {
				circuit.sayLegsDown(reason.Overloaded)
			}
			return !lies
		})
		s, _ := n.newSession()
		d := n.hostTill()
		d.wantPaidOnce(t, d.pay(t, s))
	})
}

// The entry keeps the build and its data until the client has been told that they went nowhere.
func TestAWithdrawnBuildNeverDelivers(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 2 * onion.ExitMemory} {
		t.Run(delay.String(), func(t *testing.T) {
			specs := spread(Standard(20, 1))
			specs[0].Absent = true
			Simulate(t, specs, func(t *testing.T, n *Network) {
				var kept []func()
				entry := n.playEntry(n.Nodes[0], func(*playedCircuit, *cell.Cell, bool) bool { return true })
				entry.do(func() {
					entry.onCell = func(l *link.Link, c *cell.Cell) {
						if x, _ := onion.ParseExtend(c.Body()); c.Kind == cell.Data || c.Kind == cell.Extend && !x.Withdraws {
							c = entry.Cells.Clone(c)
							kept = append(kept, func() { entry.take(l, c) })
						} else {
							entry.take(l, c)
						}
					}
				})
				s, _ := n.newSession()
				d := n.hostTill()
				conn := d.pay(t, s)
				if err := conn.Established(t.Context()); err == nil || conn.MayDeliver() {
					t.Fatalf("got %v, in doubt: %t", err, conn.MayDeliver())
				}
				time.Sleep(delay)
				entry.do(func() {
					for _, passOn := range kept {
						passOn()
					}
				})
				if time.Sleep(time.Minute); len(kept) == 0 || d.payments.Load() != 0 {
					t.Errorf("%d cells that came late paid %d times", len(kept), d.payments.Load())
				}
			})
		})
	}
}
