package circuittest

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/circuit/split"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

const replySize = 60

// bodySizes are the ones that relays look twice at.
var bodySizes = []int{
	0, 1, 8, 1 + onion.LayerSize, shortFrame, shortFrame + onion.LayerSize, shortFrame + 2*onion.LayerSize,
	shortFrame + 2*onion.LayerSize + split.RouteSize, onion.JoinSize, onion.CreateSize, onion.CreateSize + 45,
	replySize, replySize + onion.LayerSize, fullFrame, fullFrame + onion.LayerSize, cell.MaxBody,
}

// step is one line of a fuzzer's script: what to do, three arguments, and some text.
type step struct {
	action, a, b, c byte
	text            []byte
}

func parseSteps(script []byte) (steps []step) {
	for len(script) >= 5 && len(steps) < 64 {
		text := script[5:min(5+int(script[4]%80), len(script))]
		steps, script = append(steps, step{script[0], script[1], script[2], script[3], text}), script[5+len(text):]
	}
	return steps
}

func (s step) padded(size int) []byte {
	return append(bytes.Clone(s.text), make([]byte, size)...)[:size]
}

const (
	sendAnything = iota
	sendBuild
	sendFrame
	sendMirror
	sendDestroy
	pause
	reconnect
	actions
)

func addScripts(f interface{ Add(...any) }) {
	frame := append([]byte{flagData | flagAck, 0, 0, 0, 1}, append(ack(0, 9), segment(0, []byte("hello"))...)...)
	for position := range uint8(3) {
		f.Add(position, append([]byte{sendBuild, 1, 0, 1, 0, sendBuild, 1, 1, 1, 0, pause, 20, 0, 0, 0, sendFrame, 1, 0, 0, byte(len(frame))},
			append(frame, pause, 30, 0, 0, 0, sendBuild, 1, 0, 2, 0, sendDestroy, 1, 15, 0, 0, reconnect, 0, 0, 0, 0, sendBuild, 2, 0, 3, 0)...))
		var everyKind []byte
		for kind := range byte(16) {
			everyKind = append(everyKind, sendBuild, 1, 0, kind, 0, sendAnything, 1, 15-kind, kind, 0, sendMirror, 3+kind, 0, 0, 1, flagPing)
		}
		f.Add(position, everyKind)
	}
}

// FuzzRelay has a client send anything to an entry, a listed entry to a middle, or
// a listed middle to an exit. Others must keep their service, and nothing may be left.
func FuzzRelay(f *testing.F) {
	addScripts(f)
	f.Fuzz(func(t *testing.T, position uint8, script []byte) {
		attackRelay(t, position, script, 31*time.Minute) // a goodbye can be lost, and then it takes a leg's life
	})
}

// scriptsNow runs a fuzzer's seeds as a test.
type scriptsNow func(position uint8, script []byte)

func (run scriptsNow) Add(args ...any) { run(args[0].(uint8), args[1].([]byte)) }

func TestAGoodbyeFreesAHostilePeersLegsAtOnce(t *testing.T) {
	addScripts(scriptsNow(func(position uint8, script []byte) { attackRelay(t, position, script, 0) }))
}

func attackRelay(t *testing.T, position uint8, script []byte, wait time.Duration) {
	Simulate(t, spread([]Spec{{Side: consensus.Entry, Mbit: 20}, {Side: consensus.Exit, Mbit: 20}, {Mbit: 20}}), func(t *testing.T, n *Network) {
		entry, exit, middle := n.Nodes[0], n.Nodes[1], n.Nodes[2]
		bystander := n.dialHosted(t)
		target := []*Node{entry, middle, exit}[position%3]
		var p *puppet
		switch target {
		case entry:
			p = n.puppetTo(entry, nil)
		case middle:
			p = n.puppetTo(middle, entry.identity)
		case exit:
			p = n.puppetTo(exit, middle.identity)
		}
		var c *puppetCircuit
		p.do(func() { c = p.prepare(1<<31, nil, exit, n.Host(echoStream)) })
		for _, s := range parseSteps(script) {
			p.do(func() { c.play(s, target) })
			if s.action%actions == pause {
				time.Sleep(time.Duration(s.a) * time.Duration(s.a) * 100 * time.Microsecond)
			}
		}
		time.Sleep(time.Second)
		_ = bystander.SetDeadline(time.Now().Add(time.Minute))
		echo(t, bystander, 3000, nil)
		_, _ = bystander.Close(), p.Close()
		time.Sleep(wait)
		eventually(t, "no leg is left", func() bool { return entry.Stats().EntryCircuits+middle.Stats().MiddleLegs == 0 })
		time.Sleep(onion.Hold) // an exit cannot tell a lost entry from a goodbye
		n.awaitEmpty(t)
	})
}

// play sends what a step says, wrapped as the target's neighbour would wrap it.
func (c *puppetCircuit) play(s step, target *Node) {
	p, id, middle := c.puppet, uint32(s.a%8), c.puppet.network.Nodes[2]
	switch s.action % actions {
	case sendAnything:
		p.send(cell.Kind(s.b%16), id, s.padded(bodySizes[int(s.c)%len(bodySizes)])...)
	case sendBuild:
		x := onion.Extend{Leg: onion.Leg{Slot: s.b % 5, Generation: uint16(s.c)}, Share: uint16(s.b) << 8, Epoch: epoch - uint64(s.b/200), Middle: middle.Listed.ID}
		x.Create, _, _ = c.Create(x.Middle, middle.Listed.OnionKey, onion.Terms{Epoch: x.Epoch}, onion.Join{Leg: x.Leg, Share: x.Share, Again: s.a > 200})
		order, _, _ := (&onion.Responder{ID: x.Middle, Keys: []crypt.Pair{middle.onion}}).OpenCreate(x.Create)
		switch target.Side {
		case consensus.Entry:
			p.send(cell.Extend, id, x.Encode()...)
		case consensus.MiddleOnly:
			p.send(cell.Create, id, x.Create...)
		case consensus.Exit:
			p.send(cell.Join, id, order.Join...)
		}
	case sendFrame:
		out := p.Cells.New(cell.Data, id).Append(s.padded([]int{shortFrame, fullFrame, 20}[s.a/8%3])...)
		c.Inner.Seal(out)
		if target.Side != consensus.Exit {
			c.Outer.Seal(out)
		}
		if target.Side == consensus.Entry {
			copy(out.Prepend(split.RouteSize), []byte{s.b, s.c, s.a >> 5})
		}
		p.link.Send(out)
	case sendMirror:
		p.send(cell.Mirror, uint32(s.a), s.padded(shortFrame)...)
	case sendDestroy:
		p.send(cell.Destroy, id, s.b%16)
	case reconnect:
		p.link.Close()
		p.link = p.dial(target)
	}
}

// FuzzHostileMiddle has one middle turn the cells that it passes on, to the exit
// and to the client, into anything. The other three must carry the stream.
func FuzzHostileMiddle(f *testing.F) {
	for kind := range byte(16) {
		f.Add([]byte{0, 0, 0, 0, 0, 1, kind, 1, 0, 1, kind, 1, kind, 11, 0, 1, kind, 2, byte(cell.Notice), 1, 0, 1, kind})
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		Simulate(t, withPuppetMiddle(), func(t *testing.T, n *Network) {
			steps := parseSteps(script)
			n.playMiddle(n.Nodes[5], func(c *cell.Cell, _ bool) bool {
				if len(steps) == 0 {
					return true
				}
				s := steps[0]
				if steps = steps[1:]; s.action%4 != 0 {
					size := min(bodySizes[int(s.b)%len(bodySizes)], cell.MaxBody-onion.LayerSize)
					c.Kind = cell.Kind(s.a % 16)
					copy(c.Resize(size), s.padded(size))
				}
				return s.action%4 != 3
			})
			echo(t, n.dialHosted(t), 50_000, nil)
		})
	})
}

// FuzzHostileEntry answers a client's cells with anything. With no exit behind
// it, the circuit must end with a reason, and yield no byte.
func FuzzHostileEntry(f *testing.F) {
	for why := range byte(16) {
		f.Add(bytes.Repeat([]byte{0, byte(cell.LegDown), 0, 0, 3, why, 1, 0, 1, why, 11, 4, 0}, 8))
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		specs := spread(Standard(20, 2))
		for i := range specs {
			specs[i].Absent = true
		}
		Simulate(t, specs, func(t *testing.T, n *Network) {
			steps, p := parseSteps(script), n.newPuppet(n.listen(n.Nodes[0].Listed.Addr), n.Nodes[0].identity)
			answer := func(l *link.Link, c *cell.Cell) {
				extend, err := onion.ParseExtend(c.Body())
				if err != nil || len(steps) == 0 {
					return
				}
				s, size := steps[0], len(onion.Verdict{}.Encode())
				if steps = steps[1:]; s.action%2 == 1 {
					size = min(bodySizes[int(s.b)%len(bodySizes)], cell.MaxBody-1)
				}
				l.Send(p.Cells.New(cell.Kind(s.a%16), c.Circuit).Append(extend.Label() ^ s.c).Append(s.padded(size)...))
			}
			p.do(func() { p.onCell = answer })
			s, _ := n.newSession()
			conn := dial(t, s, "localhost:1")
			_, _ = io.WriteString(conn, "hello")
			got, err := io.ReadAll(conn)
			if _, ok := errors.AsType[*reason.Error](err); !ok || len(got) > 0 {
				t.Fatalf("read %d bytes, then %v", len(got), err)
			}
		})
	})
}
