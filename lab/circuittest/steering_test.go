package circuittest

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// withPuppetMiddle has a test play the fastest tier's relay, which every path
// takes at first, since the other one has next to no weight.
func withPuppetMiddle() []Spec {
	specs := spread(append(Standard(20, 1), Spec{Tier: 3, Mbit: 20}))
	specs[5].Absent, specs[5].Delay, specs[5].Mbit = true, time.Millisecond, 2_000_000
	return specs
}

func TestMiddleThatDeliversNothingIsReplaced(t *testing.T) {
	t.Parallel()
	for name, swallows := range map[string]func(forward bool) bool{
		"both ways": func(bool) bool { return true },
		"forward":   func(forward bool) bool { return forward },
		"back":      func(forward bool) bool { return !forward },
	} {
		for traffic, size := range map[string]int{"chat": 300, "bulk": 300_000} {
			t.Run(name+", "+traffic, func(t *testing.T) {
				Simulate(t, withPuppetMiddle(), func(t *testing.T, n *Network) {
					var hostile atomic.Bool
					var swallowed atomic.Int32
					n.playMiddle(n.Nodes[5], func(_ *cell.Cell, forward bool) bool {
						return !hostile.Load() || !swallows(forward) || swallowed.Add(1) == 0
					})
					conn := n.dialHosted(t)
					time.Sleep(2 * time.Second)
					hostile.Store(true)
					var slowest time.Duration
					for range 15 {
						began := time.Now()
						echo(t, conn, size, nil)
						slowest = max(slowest, time.Since(began))
						time.Sleep(time.Second)
					}
					t.Logf("%d cells swallowed; the slowest echo took %v", swallowed.Load(), slowest)
					if leg := conn.Legs()[3]; swallowed.Load() == 0 || !leg.Up || leg.Middle != n.Nodes[6].Listed.ID {
						t.Errorf("the leg was not replaced: %+v", leg)
					}
					if size == 300 && slowest > 1500*time.Millisecond {
						t.Errorf("a small message took %v", slowest)
					}
				})
			})
		}
	}
}

func TestMiddleCannotSpoilACircuit(t *testing.T) {
	t.Parallel()
	for name, meddle := range map[string]func(*cell.Cell){
		"it flips a bit":       func(c *cell.Cell) { c.Body()[c.Len()/2] ^= 1 },
		"it zeroes every byte": func(c *cell.Cell) { clear(c.Body()) }, // an ephemeral key of low order
		"it cuts cells short":  func(c *cell.Cell) { c.Resize(c.Len() / 2) },
	} {
		t.Run(name, func(t *testing.T) {
			Simulate(t, withPuppetMiddle(), func(t *testing.T, n *Network) {
				n.playMiddle(n.Nodes[5], func(c *cell.Cell, _ bool) bool { meddle(c); return true })
				echo(t, n.dialHosted(t), 200_000, nil)
			})
		})
	}
}

// The middle swallows data, and passes short cells both at once and again much later.
func TestMiddleCannotStallACircuitByFeigningAJam(t *testing.T) {
	t.Parallel()
	Simulate(t, withPuppetMiddle(), func(t *testing.T, n *Network) {
		var hostile atomic.Bool
		var middle *puppet
		var exit *link.Link
		middle = n.playMiddle(n.Nodes[5], func(c *cell.Cell, forward bool) bool {
			if !hostile.Load() || !forward || c.Kind != cell.Data {
				return true
			}
			if body := slices.Clone(c.Body()); len(body) < 200 {
				time.AfterFunc(25*time.Second, func() { middle.do(func() { exit.Send(middle.Cells.New(cell.Data, 1).Append(body...)) }) })
			}
			return c.Len() < 200
		})
		middle.do(func() {
			relay := middle.onCell
			middle.onCell = func(l *link.Link, c *cell.Cell) {
				if c.Kind == cell.Joined {
					exit = l
				}
				relay(l, c)
			}
		})
		conn := n.dialHosted(t)
		time.Sleep(2 * time.Second)
		_ = conn.SetDeadline(time.Now().Add(10 * time.Minute))
		hostile.Store(true)
		if trips := lightTrips(t, conn, 2*time.Minute); slices.Max(trips) > 5*time.Second {
			t.Errorf("a message took %v", slices.Max(trips))
		}
		hostile.Store(false)
	})
}

func TestEntryCannotWinRedrawsByPausing(t *testing.T) {
	t.Parallel()
	specs := append(Standard(20, 1), Spec{Side: consensus.Entry, Mbit: 20})
	for range 30 {
		specs = append(specs, Spec{Side: consensus.Exit, Mbit: 20})
	}
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		address := n.Host(echoStream)
		anchor := dial(t, s, address)
		_ = anchor.SetDeadline(time.Time{})
		entry, exits := n.Node(anchor.Path().Entry.ID), map[keys.ID]bool{}
		for range 20 {
			echo(t, anchor, 10, nil)
			if p := dial(t, s, address).Path(); p.Entry.ID == entry.Listed.ID {
				exits[p.Exit.ID] = true
			}
			time.Sleep(2 * time.Second)
			entry.Cut()
			_, _ = anchor.Write(randomBytes(10))
			time.Sleep(6 * time.Second)
			dial(t, s, address)
			entry.Heal()
			if _, err := io.ReadFull(anchor, make([]byte, 10)); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatal(err)
			}
		}
		if len(exits) > 7 { // the first draw, and what the budget allows
			t.Errorf("the entry was shown %d exits", len(exits))
		}
	})
}

// chatTrips echoes a message every five seconds, and returns the waits, shortest first.
func chatTrips(t *testing.T, conn net.Conn, count int) (trips []time.Duration) {
	_ = conn.SetDeadline(time.Time{})
	for range count {
		began := time.Now()
		echo(t, conn, 300, nil)
		trips = append(trips, time.Since(began))
		time.Sleep(5 * time.Second)
	}
	slices.Sort(trips)
	return trips
}

func TestMiddleThatPassesOnlyShortCellsIsReplaced(t *testing.T) {
	t.Parallel()
	for name, ways := range map[string][]bool{"both ways": {true, false}, "forward": {true}, "back": {false}} {
		t.Run(name, func(t *testing.T) {
			Simulate(t, withPuppetMiddle(), func(t *testing.T, n *Network) {
				var hostile atomic.Bool
				n.playMiddle(n.Nodes[5], func(c *cell.Cell, forward bool) bool {
					return !hostile.Load() || !slices.Contains(ways, forward) || c.Len() < 200
				})
				conn := n.dialHosted(t)
				time.Sleep(2 * time.Second)
				hostile.Store(true)
				if trips := chatTrips(t, conn, 10); trips[8] > 300*time.Millisecond {
					t.Errorf("more than one message waited: %v", trips)
				}
				if leg := conn.Legs()[3]; !leg.Up || leg.Middle != n.Nodes[6].Listed.ID {
					t.Errorf("the leg was not replaced: %+v", leg)
				}
			})
		})
	}
}

// The middle swallows a message, and then passes everything until its good name is back.
func TestMiddleThatSwallowsNowAndThenLosesTheChat(t *testing.T) {
	t.Parallel()
	Simulate(t, withPuppetMiddle(), func(t *testing.T, n *Network) {
		behaveUntil := time.Now().Add(3 * time.Second)
		n.playMiddle(n.Nodes[5], func(c *cell.Cell, forward bool) bool {
			if !forward || c.Len() < 200 || time.Now().Before(behaveUntil) {
				return true
			}
			behaveUntil = time.Now().Add(4 * time.Second)
			return false
		})
		if trips := chatTrips(t, n.dialHosted(t), 100); trips[94] > 300*time.Millisecond {
			t.Errorf("more than five messages in a hundred waited: %v", trips[90:])
		}
	})
}

func TestOverloadedMiddleIsNotReplaced(t *testing.T) {
	t.Parallel()
	specs := withPuppetMiddle()
	specs[5].Absent, specs[5].Memory = false, 20_000 // too little even for a sealed refusal
	Simulate(t, specs, func(t *testing.T, n *Network) {
		conn := n.dialHosted(t)
		time.Sleep(2 * time.Minute)
		if leg := conn.Legs()[3]; leg.Up || leg.Middle != n.Nodes[5].Listed.ID {
			t.Errorf("the leg is %+v", leg)
		}
	})
}
