package circuittest

import (
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/circuit/split"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/lab/netem"
)

const smallMemory = 32 << 20

// repeat calls step under the puppet's lock, at each period for a time.
func (p *puppet) repeat(period, length time.Duration, step func()) {
	for range length / period {
		p.do(step)
		time.Sleep(period)
	}
}

func TestClientThatNeverAcknowledgesHoldsLittleOfAnEntry(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[0].Memory = smallMemory
	Simulate(t, specs, func(t *testing.T, n *Network) {
		entry := n.Nodes[0]
		p := n.puppetTo(entry, nil)
		time.Sleep(time.Second)
		p.line.Set(netem.Settings{Mbit: 1000, CutIn: true})
		peak, id := 0, uint32(0)
		p.repeat(20*time.Millisecond, 3*time.Second, func() {
			for range 200 {
				id++
				p.send(cell.Data, id) // each earns a Destroy
			}
			peak = max(peak, entry.Stats().CellBytes)
		})
		if peak > smallMemory/8 {
			t.Errorf("one link held %d KB of a budget of %d KB", peak>>10, smallMemory>>10)
		}
		n.dialHosted(t)
	})
}

func TestNoCellMakesAnEntrySendMuchMoreThanItGot(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		const burst = 20e6 / 8 / 20 // what the entry's link carries in 50 ms
		entry := n.Nodes[0]
		for kind := range cell.Kind(16) {
			for _, size := range []int{0, 8} {
				p, id := n.puppetTo(entry, nil), uint32(0)
				time.Sleep(time.Second)
				before := entry.Stats()
				p.repeat(5*time.Millisecond, time.Second/2, func() {
					for range 100 {
						id++
						p.send(kind, id, make([]byte, size)...)
					}
				})
				after := entry.Stats()
				if in, out := after.BytesIn-before.BytesIn, after.BytesOut-before.BytesOut; out > 2*in+burst {
					t.Errorf("cells of kind %d and size %d: %d bytes in, %d out", kind, size, in, out)
				}
				_ = p.Close()
			}
		}
	})
}

func TestRouteToAnEmptySlotQueuesLittle(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[0].Memory, specs[2].Absent = smallMemory, true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		entry := n.Nodes[0]
		middle := n.playMiddle(n.Nodes[2], func(*cell.Cell, bool) bool { return false })
		middle.do(func() { middle.SetBandwidth(50e3) }) // so that it grants next to nothing
		p := n.puppetTo(entry, nil)
		var c *puppetCircuit
		p.do(func() { c = p.build(1, n.Nodes[2:3], n.Nodes[1], n.Host(echoStream)) })
		p.repeat(10*time.Millisecond, 40*time.Second, func() {
			for range 2 {
				c.sendRouted(split.Advice{Rank: [4]int{3, 3, 3, 3}, Copies: 1}.Route(), nil)
			}
		})
		if held := entry.Stats().CellBytes; held > smallMemory/16 {
			t.Errorf("one circuit held %d KB", held>>10)
		}
	})
}

func TestAbandonedFetchesLeaveTheMirrorToOthers(t *testing.T) {
	Simulate(t, spread(Standard(50, 1)), func(t *testing.T, n *Network) {
		p, id := n.puppetTo(n.Nodes[0], nil), uint32(0)
		time.Sleep(time.Second)
		idle := runtime.NumGoroutine()
		waitForNews := be.AppendUint32(be.AppendUint64([]byte{1}, epoch), 10_000)
		frame := append(append([]byte{flagData, 0, 0, 0, 0}, segment(0, waitForNews)...), make([]byte, shortFrame)...)[:shortFrame]
		p.repeat(2*time.Millisecond, 2*time.Second, func() {
			p.send(cell.Destroy, id, byte(reason.Closed))
			id++
			p.send(cell.Mirror, id, frame...)
		})
		if grown := runtime.NumGoroutine() - idle; grown > 20 {
			t.Errorf("one client keeps %d goroutines", grown)
		}
		socket, _ := n.Socket(100)
		if len(fetchConsensus(t, testkit.Must(n.Client(socket).NewUser("")))) == 0 {
			t.Error("another user got no consensus")
		}
	})
}

func fetchConsensus(t *testing.T, user *client.User) []byte {
	t.Helper()
	conn := testkit.Must(user.DialMirror(t.Context()))
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(testkit.Patience))
	var length [4]byte
	_, sendErr := conn.Write(append([]byte{1}, make([]byte, 12)...))
	_, lengthErr := io.ReadFull(conn, length[:])
	update := make([]byte, be.Uint32(length[:]))
	if _, err := io.ReadFull(conn, update); errors.Join(sendErr, lengthErr, err) != nil {
		t.Fatal(errors.Join(sendErr, lengthErr, err))
	}
	return update
}

// timeEcho returns how long a new user takes to build a circuit and echo size bytes.
func (n *Network) timeEcho(t *testing.T, size int) time.Duration {
	t.Helper()
	began := time.Now()
	conn := n.dialHosted(t)
	echo(t, conn, size, nil)
	_ = conn.Close()
	return time.Since(began)
}

func TestHoardersLeaveAnExitToOthers(t *testing.T) {
	t.Parallel()
	deaf := func(t *testing.T) func(net.Conn) { return func(net.Conn) { <-t.Context().Done() } }
	for name, hoard := range map[string]func(c *puppetCircuit, step uint32){
		"gaps on purpose": func(c *puppetCircuit, step uint32) {
			c.sendFrame(flagData, segment(100+step%400, nil))
			if step%100 == 0 {
				c.sendFrame(flagData, segment(step/100, nil)) // progress keeps the cache alive
			}
		},
		"credit saved up, then spent": func(c *puppetCircuit, step uint32) {
			if step < 30 {
				c.sendFrame(flagPing)
			} else {
				c.sendFrame(flagData, segment(step-30, make([]byte, 90)))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			specs := spread(Standard(50, 1))
			specs[1].Memory = smallMemory
			Simulate(t, specs, func(t *testing.T, n *Network) {
				alone := n.timeEcho(t, 500_000)
				p, address := n.puppetTo(n.Nodes[0], nil), n.Host(deaf(t))
				p.do(func() {
					for id := range uint32(20) {
						p.build(id+1, n.Nodes[2:3], n.Nodes[1], address)
					}
				})
				time.Sleep(time.Second)
				step := uint32(0)
				p.repeat(10*time.Millisecond, 6*time.Second, func() {
					for _, c := range p.circuits {
						hoard(c, step)
					}
					step++
				})
				stats := n.Nodes[1].Stats()
				if stats.ExitCircuits != 20 || stats.CellBytes > smallMemory/4 || stats.Overloaded {
					t.Errorf("the exit has %+v", stats)
				}
				beside := n.timeEcho(t, 500_000)
				t.Logf("%v alone, %v beside hoarders of %d KB", alone, beside, stats.CellBytes>>10)
				if beside > 5*alone {
					t.Error("the hoarders took another user's service")
				}
			})
		})
	}
}

func TestAcknowledgingWhatWasNeverSentEndsTheCircuit(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		p := n.puppetTo(n.Nodes[0], nil)
		var c *puppetCircuit
		p.do(func() { c = p.build(1, n.Nodes[2:], n.Nodes[1], n.Host(echoStream)) })
		time.Sleep(time.Second)
		p.do(func() { c.sendFrame(flagAck, ack(1000, 10)) })
		time.Sleep(time.Second)
		p.do(func() {
			if c.closedBy != reason.Protocol {
				t.Errorf("got %v, want %v", c.closedBy, reason.Protocol)
			}
			p.send(cell.Destroy, 1, byte(reason.Closed))
		})
		n.awaitEmpty(t)
	})
}

func TestReplayedBuildNeverReachesTheDestinationAgain(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		requests := make(chan string, 100)
		address := n.Host(func(c net.Conn) {
			text, _ := io.ReadAll(c)
			requests <- string(text)
		})
		// An entry can record all of this, and send it again.
		p := n.puppetTo(n.Nodes[0], nil)
		var extends [][]byte
		var early []byte
		p.do(func() {
			c := p.prepare(0, n.Nodes[2:], n.Nodes[1], address)
			sealed := c.seal(append([]byte{flagData | flagLast, 0, 0, 0, 0}, segment(0, []byte("pay"))...))
			extends, early = c.extends, append(everyLeg[:split.RouteSize:split.RouteSize], sealed.Body()...)
		})
		id := uint32(0)
		replay := func() {
			id++
			for _, extend := range extends {
				p.send(cell.Extend, id, extend...)
			}
			p.send(cell.Data, id, early...)
		}
		p.repeat(500*time.Millisecond, 2*time.Second, replay)
		n.Nodes[1].Restart()
		p.repeat(3*time.Second, 3*time.Minute, replay)
		if len(requests) != 1 || <-requests != "pay" {
			t.Errorf("the destination had %d more connections", len(requests))
		}
	})
}

func TestOnlyEntriesTakeClientsAndOnlyEntriesBuild(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		for i, node := range n.Nodes {
			p := n.puppetTo(node, nil)
			time.Sleep(2 * time.Second)
			p.Lock()
			if p.link.Open() != (i == 0) {
				t.Errorf("a client's link to relay %d is open: %v", i, p.link.Open())
			}
			p.Unlock()
		}
		for name, p := range map[string]*puppet{
			"a client":     n.puppetTo(n.Nodes[0], nil),
			"an exit":      n.puppetTo(n.Nodes[2], n.Nodes[1].identity),
			"an authority": n.puppetTo(n.Nodes[2], n.Authority),
		} {
			p.do(func() {
				p.onCell = func(_ *link.Link, c *cell.Cell) {
					if c.Kind == cell.Created {
						t.Errorf("%s got a leg", name)
					}
				}
				for _, extend := range p.prepare(9, []*Node{n.Nodes[0], n.Nodes[2]}, n.Nodes[1], "localhost:1").extends {
					p.send(cell.Create, 1, extend[45:]...)
				}
			})
		}
		time.Sleep(2 * time.Second)
		if refused := n.Nodes[0].Stats().Drops.BadCells + n.Nodes[2].Stats().Drops.BadCells; refused != 6 {
			t.Errorf("%d of 6 Creates were counted as out of place", refused)
		}
	})
}
