package circuittest

import (
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/authority/probe"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
)

const probedMbit = 10

// chat is many users' small messages, which an echo returns if twoWay is set.
type chat struct {
	users, size int
	gap         time.Duration
	twoWay      bool
}

// start keeps it going for five seconds.
func (c chat) start(t *testing.T, n *Network) {
	address := n.Host(func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) })
	if c.twoWay {
		address = n.Host(echoStream)
	}
	conns := make([]*client.Conn, c.users)
	for i := range conns {
		s, _ := n.newSession()
		conns[i] = dial(t, s, address, client.DialOptions{})
		if err := conns[i].Established(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	for i, conn := range conns {
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		go func() {
			time.Sleep(c.gap * time.Duration(i) / time.Duration(c.users))
			for range 5 * time.Second / c.gap {
				_, _ = conn.Write(make([]byte, c.size))
				time.Sleep(c.gap)
			}
		}()
	}
}

// probeEachPosition runs test with an entry, a middle and an exit as the narrowest relay
// of every path. measure returns the part of that relay's link that a probe finds.
func probeEachPosition(t *testing.T, test func(t *testing.T, n *Network, measure func() float64)) {
	for i, side := range []consensus.Side{consensus.Entry, consensus.Exit, consensus.MiddleOnly} {
		t.Run(side.String(), func(t *testing.T) {
			t.Parallel()
			specs := Standard(100, 1)
			if specs[i].Mbit = probedMbit; side == consensus.MiddleOnly {
				specs = specs[:i+1]
			}
			Simulate(t, spread(specs), func(t *testing.T, n *Network) {
				socket, _ := n.Socket(100)
				prober := probe.New(n.Authority, socket, 100e6)
				defer prober.Close()
				test(t, n, func() float64 {
					began := time.Now()
					bits, err := prober.Measure(t.Context(), n.Nodes[i].Listed.ID, n.Nodes[i].Listed.Addr, time.Second)
					if took := time.Since(began); err != nil || took > 2*time.Second {
						t.Errorf("the probe took %v: %v", took, err)
					}
					return float64(bits) / (probedMbit * 1e6)
				})
			})
		})
	}
}

func TestProbeFindsMostOfALinkThatChatFills(t *testing.T) {
	t.Parallel()
	for _, c := range []chat{
		{55, 1290, 75 * time.Millisecond, false},
		{55, 1290, 75 * time.Millisecond, true},
		{160, 300, 200 * time.Millisecond, true},
		{100, 100, 25 * time.Millisecond, true},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			probeEachPosition(t, func(t *testing.T, n *Network, measure func() float64) {
				idle := measure()
				c.start(t, n)
				time.Sleep(3 * time.Second)
				flooded := measure()
				if t.Logf("%.2f idle, %.2f flooded", idle, flooded); idle < 0.97 || idle > 1.02 || flooded < 0.75 || flooded > idle {
					t.Fail()
				}
			})
		})
	}
}

func TestLightChatDoesNotWaitForAProbe(t *testing.T) {
	t.Parallel()
	probeEachPosition(t, func(t *testing.T, n *Network, measure func() float64) {
		conn := n.dialHosted(t)
		chat{12, 300, 200 * time.Millisecond, true}.start(t, n) // a tenth of the link
		slowest := func() time.Duration {
			var trips []time.Duration
			for range 10 {
				began := time.Now()
				echo(t, conn, 300, nil)
				trips = append(trips, time.Since(began))
				time.Sleep(70 * time.Millisecond)
			}
			return slices.Max(trips)
		}
		usual := slowest()
		var probing sync.WaitGroup
		probing.Go(func() { measure() })
		if probed := slowest(); probed > usual+50*time.Millisecond {
			t.Errorf("a round trip took %v, and %v without a probe", probed, usual)
		}
		probing.Wait()
	})
}
