package circuittest

import (
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/lab/memnet"
)

// bystanderRelay is listed without weight and does not run, so that a test can play it.
var bystanderRelay = Spec{Side: consensus.Entry, Mbit: 1, Weightless: true, Absent: true}

func TestJunkBuildsFromOneRelayShutNobodyOut(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		target, size int
		kind         cell.Kind
	}{"at an exit": {1, onion.JoinSize, cell.Join}, "at the only middle": {2, onion.CreateSize, cell.Create}} {
		t.Run(name, func(t *testing.T) {
			Simulate(t, spread(append(Standard(1000, 1)[:3], bystanderRelay)), func(t *testing.T, n *Network) {
				p := n.puppetTo(n.Nodes[test.target], n.Nodes[3].identity)
				junk, id := make([]byte, test.size), uint32(0)
				var running sync.WaitGroup
				defer running.Wait()
				running.Go(func() {
					p.repeat(time.Millisecond, 3*time.Second, func() {
						for range 7 {
							id++
							rand.Read(junk[7:])
							p.send(test.kind, id, junk...)
						}
					})
				})
				time.Sleep(time.Second)
				n.dialsAreQuick(t)
				if n.Nodes[test.target].Stats().Drops.Handshakes == 0 {
					t.Error("the junk stayed within the budget")
				}
			})
		})
	}
}

func TestOneRelayCannotFillAnotherWithLinks(t *testing.T) {
	t.Parallel()
	specs := spread(append(Standard(100, 1), bystanderRelay))
	specs[1].Memory = smallMemory
	Simulate(t, specs, func(t *testing.T, n *Network) {
		exit := n.Nodes[1]
		p := n.puppetTo(exit, n.Nodes[6].identity)
		p.repeat(4*time.Millisecond, 6*time.Second, func() { p.dial(exit) })
		if stats := exit.Stats(); stats.Overloaded || stats.Links > 8 {
			t.Errorf("the exit has %d links", stats.Links)
		}
		n.dialHosted(t)
	})
}

func TestOneClientCannotFillAnEntryWithCircuits(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(100, 1))
	specs[0].Memory = 4 << 20
	Simulate(t, specs, func(t *testing.T, n *Network) {
		p, id, address := n.puppetTo(n.Nodes[0], nil), uint32(0), n.Host(echoStream)
		p.repeat(10*time.Millisecond, 5*time.Second, func() {
			id++
			p.build(id, n.Nodes[2:3], n.Nodes[1], address)
		})
		if n.Nodes[0].Stats().Refusals.Overloaded == 0 {
			t.Error("the client was never refused")
		}
		n.dialHosted(t)
	})
}

func TestAnExitWithNoRoomForALinkIsCalledOverloaded(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(100, 1))
	specs[1].Memory = 1
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		if err := dial(t, s, n.Host(echoStream)).Established(t.Context()); !errors.Is(err, reason.Overloaded) {
			t.Errorf("got %v, want %v", err, reason.Overloaded)
		}
	})
}

// A gateway's entry has restarted, and it asks for more legs at once than its rate allows.
func TestRepairsWaitForTheirTurnAndAreNotRefused(t *testing.T) {
	t.Parallel()
	const circuits = 3000
	specs := spread(Standard(1000, 1))
	specs[2].Absent = true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		var creates, refusals atomic.Int32
		count := func(kind cell.Kind, into *atomic.Int32) func(*link.Link, *cell.Cell) {
			return func(_ *link.Link, c *cell.Cell) {
				if c.Kind == kind {
					into.Add(1)
				}
			}
		}
		middle, p := n.newPuppet(n.listen(n.Nodes[2].Listed.Addr), n.Nodes[2].identity), n.puppetTo(n.Nodes[0], nil)
		middle.do(func() { middle.onCell = count(cell.Create, &creates) })
		p.do(func() { p.onCell = count(cell.LegDown, &refusals) })
		extend := onion.Extend{Again: true, Epoch: epoch, Middle: n.Nodes[2].Listed.ID, Create: make([]byte, onion.CreateSize)}
		p.do(func() {
			for id := range uint32(2 * circuits) {
				p.send(cell.Extend, id, extend.Encode()...)
			}
		})
		time.Sleep(3 * time.Second)
		early := creates.Load()
		time.Sleep(10 * time.Second)
		if early > 5100 || creates.Load() < 2*circuits || refusals.Load() > 0 {
			t.Errorf("%d legs were passed on within 3 s, and %d in the end; %d were refused", early, creates.Load(), refusals.Load())
		}
	})
}

// idleCircuits builds circuits whose client does nothing by itself.
func (n *Network) idleCircuits(count int) (p *puppet, circuits []*puppetCircuit) {
	p, address := n.puppetTo(n.Nodes[0], nil), n.Host(echoStream)
	for id := range uint32(count) {
		p.do(func() { circuits = append(circuits, p.build(id+1, n.Nodes[2:6], n.Nodes[1], address)) })
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(time.Second)
	p.do(func() {
		for _, c := range circuits {
			c.sendFrame(flagAck, ack(1, 100))
		}
	})
	time.Sleep(10 * time.Second)
	return p, circuits
}

func TestADeadExitCostsOneWordForEachLegThatOnlyWaits(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(100, 1)), func(t *testing.T, n *Network) {
		p, circuits := n.idleCircuits(200)
		words := map[uint32]int{}
		p.do(func() {
			clear(p.circuits)
			p.onCell = func(_ *link.Link, c *cell.Cell) { words[c.Circuit]++ }
		})
		check := func(when string, asker, others int) {
			p.do(func() {
				for i, c := range circuits {
					if want := map[bool]int{true: asker, false: others}[i == 0]; words[c.id] != want {
						t.Fatalf("%s, circuit %d has had %d words, want %d", when, i, words[c.id], want)
					}
				}
			})
		}
		time.Sleep(time.Minute)
		check("while the exit lives", 0, 0)
		n.Nodes[1].Cut()
		p.do(func() { circuits[0].sendFrame(flagPing) })
		time.Sleep(800 * time.Millisecond)
		check("at once", 1, 0)
		time.Sleep(20 * time.Second)
		check("after the alarms", onion.MaxLegs, onion.MaxLegs)
		time.Sleep(2 * time.Minute) // each leg ends with a notice from its middle and one from its entry
		check("once the links have ended", 3*onion.MaxLegs, 3*onion.MaxLegs)
	})
}

func TestAnExitKeepsACircuitWithoutLegsForTheLease(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(100, 1)), func(t *testing.T, n *Network) {
		p, circuits := n.idleCircuits(1)
		c, exit, middle := circuits[0], n.Nodes[1], n.Nodes[2]
		p.do(func() { p.send(cell.Destroy, c.id, byte(reason.Closed)) })
		var packets atomic.Int32
		time.Sleep(time.Second)
		n.Wire.Filter(func(memnet.Packet) bool { packets.Add(1); return true })
		time.Sleep(onion.Lease)
		if exit.Stats().ExitCircuits != 1 || middle.Stats().MiddleLegs != 0 || packets.Load() > 0 {
			t.Fatalf("the exit has %d circuits, and %d packets were sent", exit.Stats().ExitCircuits, packets.Load())
		}
		// The generations pass their greatest value, as after very many moves. A test leg changes nothing.
		for i, generation := range []uint16{30_000, 60_000, 1, 2} {
			x := onion.Extend{Leg: onion.Leg{Generation: generation}, Share: 250, Again: true, Epoch: epoch, Middle: middle.Listed.ID}
			join := onion.Join{Leg: x.Leg, Share: x.Share, Again: true, Moved: true, Test: generation == 2}
			create, pending, err := c.Create(x.Middle, middle.Listed.OnionKey, onion.Terms{Epoch: epoch}, join)
			testkit.Must(0, err)
			x.Create = create
			p.do(func() {
				if !join.Test {
					c.id, c.pending[0], p.circuits[uint32(10+i)] = uint32(10+i), pending, c
				}
				p.send(cell.Extend, uint32(10+i), x.Encode()...)
			})
			time.Sleep(time.Second)
			p.do(func() { c.sendFrame(flagData, segment(uint32(i), []byte("hello"))) })
			time.Sleep(time.Second)
			p.do(func() {
				if c.acked != uint32(i+1) {
					t.Errorf("in generation %d the exit has acknowledged %d cells", generation, c.acked)
				}
			})
		}
	})
}

// One leg's first Join arrives only after the exit's restart, and starts the circuit again under new keys.
func TestALateJoinDoesNotHideAnExitsRestart(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(100, 1)), func(t *testing.T, n *Network) {
		n.Nodes[2].Cut()
		conn := n.dialHosted(t)
		n.Nodes[1].Restart()
		n.Nodes[2].Heal()
		time.Sleep(1500 * time.Millisecond)
		if n.Nodes[1].Stats().ExitCircuits != 1 {
			t.Fatal("the late Join did not arrive")
		}
		_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
		_, _ = conn.Write([]byte("hello"))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, reason.ExitLost) {
			t.Errorf("got %v, want %v", err, reason.ExitLost)
		}
	})
}
