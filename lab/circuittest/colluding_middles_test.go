package circuittest

import (
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
)

// accomplices are two middles that share what they see.
type accomplices struct {
	sync.Mutex
	active  bool
	meddled [2]int
	seen    map[bool][]byte // the last cell that either had, by direction
}

// A plot is what one of the accomplices does with a cell of data. It reports whether the cell goes on.
type plot func(a *accomplices, who int, c *cell.Cell, forward bool) bool

// saying has both middles answer with the same lie, each under its own seal.
func saying(lie reason.Code) plot {
	return func(_ *accomplices, _ int, c *cell.Cell, forward bool) bool {
		if !forward {
			c.Kind, c.Resize(1)[0] = cell.Notice, byte(lie)
		}
		return true
	}
}

var plots = map[string]plot{
	"they swallow all":   func(*accomplices, int, *cell.Cell, bool) bool { return false },
	"each stops one way": func(_ *accomplices, who int, _ *cell.Cell, forward bool) bool { return forward == (who == 0) },
	"they take turns":    func(_ *accomplices, who int, _ *cell.Cell, _ bool) bool { return time.Now().Second()%2 == who },
	"they swap cells": func(a *accomplices, _ int, c *cell.Cell, forward bool) bool {
		earlier := a.seen[forward]
		a.seen[forward] = slices.Clone(c.Body())
		copy(c.Resize(len(earlier)), earlier)
		return earlier != nil
	},
	"they call the exit silent":    saying(reason.ExitSilent),
	"they call the exit dead":      saying(reason.ExitLost),
	"they call the exit restarted": saying(reason.Expired),
	"they call the exit full":      saying(reason.Overloaded),
}

// collude has two middles, which are the quickest of nearly every path, follow the plot once the test calls begin.
func collude(t *testing.T, p plot, test func(t *testing.T, n *Network, begin func())) {
	t.Parallel()
	specs := append(withPuppetMiddle(), Spec{Tier: 2, Mbit: 20, Delay: 20 * time.Millisecond}, Spec{Side: consensus.Exit, Mbit: 20})
	specs[4].Absent, specs[4].Delay, specs[4].Mbit = true, time.Millisecond, specs[5].Mbit
	Simulate(t, specs, func(t *testing.T, n *Network) {
		a := &accomplices{seen: map[bool][]byte{}}
		for who, node := range n.Nodes[4:6] {
			n.playMiddle(node, func(c *cell.Cell, forward bool) bool {
				a.Lock()
				defer a.Unlock()
				if !a.active || c.Kind != cell.Data {
					return true
				}
				a.meddled[who]++
				return p(a, who, c, forward)
			})
		}
		test(t, n, func() {
			time.Sleep(2 * time.Second)
			a.Lock()
			defer a.Unlock()
			a.active = true
		})
		a.Lock()
		defer a.Unlock()
		if slices.Contains(a.meddled[:], 0) {
			t.Errorf("the two middles had %v cells to meddle with", a.meddled)
		}
	})
}

func TestTwoMiddlesThatColludeCostAConnectionOnlyTime(t *testing.T) {
	t.Parallel()
	for name, p := range plots {
		t.Run(name, func(t *testing.T) {
			collude(t, p, func(t *testing.T, n *Network, begin func()) {
				conn := n.dialHosted(t)
				begin()
				trips := chatTrips(t, conn, 10)
				began := time.Now()
				echo(t, conn, 500_000, nil)
				if slowest := max(slices.Max(trips), time.Since(began)); slowest > 30*time.Second {
					t.Errorf("an echo took %v", slowest)
				}
			})
		})
	}
}

// Two middles can have an exit given up, so the stream may go on through the other.
func TestTwoMiddlesThatColludeCostAStreamOnlyTime(t *testing.T) {
	t.Parallel()
	for name, p := range plots {
		t.Run(name, func(t *testing.T) {
			collude(t, p, func(t *testing.T, n *Network, begin func()) {
				s := n.newSource(t, n.hostInboxBehind(func(conn net.Conn) net.Conn { return conn }))
				s.send(t, time.Minute)
				begin()
				for i := range 10 {
					if !s.send(t, 30*time.Second) {
						t.Fatalf("message %d was not saved in time", i)
					}
					time.Sleep(5 * time.Second)
				}
				if err := s.attach(t, 500_000, time.Minute); err != nil {
					t.Error(err)
				}
			})
		})
	}
}
