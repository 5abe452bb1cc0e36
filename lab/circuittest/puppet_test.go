package circuittest

import (
	"encoding/binary"
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/circuit/split"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/lab/netem"
)

var be = binary.BigEndian

// puppet is a node with real links, whose cells a test writes. Its methods other
// than do need the lock.
type puppet struct {
	*link.Endpoint
	network *Network
	line    *netem.Link
	link    *link.Link // the one that it dialled
	// onCell borrows each cell that arrives.
	onCell   func(*link.Link, *cell.Cell)
	circuits map[uint32]*puppetCircuit
}

var puppetPolicy = link.Policy{Patience: time.Hour}

func (n *Network) newPuppet(socket linedSocket, identity *keys.Identity) *puppet {
	p := &puppet{network: n, line: socket.line, circuits: map[uint32]*puppetCircuit{}}
	config := link.Config{Socket: socket, Handler: p, Bandwidth: 1e9, Memory: 1 << 30}
	if identity != nil {
		config.Key = new(crypt.NewPair(identity.LinkSecret()))
	}
	p.Endpoint = link.NewEndpoint(config)
	go func() { _ = p.Run() }()
	n.t.Cleanup(func() { _ = p.Close() })
	return p
}

// puppetTo opens a link to a relay, as a client if identity is nil.
func (n *Network) puppetTo(to *Node, identity *keys.Identity) *puppet {
	p := n.newPuppet(n.listen(loopback), identity)
	p.do(func() { p.link = p.dial(to) })
	return p
}

func (p *puppet) dial(to *Node) *link.Link {
	return testkit.Must(p.Dial(to.Listed.Addr, testkit.Must(to.Listed.ID.LinkKey()), puppetPolicy))
}

func (p *puppet) do(work func()) {
	p.Lock()
	defer p.Unlock()
	work()
}

func (p *puppet) send(kind cell.Kind, circuit uint32, body ...byte) {
	p.link.Send(p.Cells.New(kind, circuit).Append(body...))
}

func (p *puppet) Accept(l *link.Link) bool       { l.Policy = puppetPolicy; return true }
func (p *puppet) Silent(*link.Link)              {}
func (p *puppet) Closed(*link.Link, reason.Code) {}
func (p *puppet) Sweep(clock.Time)               {}

func (p *puppet) Receive(l *link.Link, c *cell.Cell) {
	defer p.Cells.Free(c)
	if circuit := p.circuits[c.Circuit]; circuit != nil {
		circuit.receive(c)
	} else if p.onCell != nil {
		p.onCell(l, c)
	}
}

// puppetCircuit is a client's circuit whose frames a test writes.
type puppetCircuit struct {
	*onion.Circuit
	puppet  *puppet
	id      uint32
	extends [][]byte
	pending [onion.MaxLegs]onion.Pending
	legs    [onion.MaxLegs]*onion.Opener
	opener  *onion.Opener // set once the exit has accepted
	refusal reason.Code
	stamp   uint32
	// What the exit's frames have said.
	acked, credit, highest uint32
	closedBy               reason.Code
}

// prepare seals a build through the middles, and sends nothing.
func (p *puppet) prepare(id uint32, middles []*Node, exit *Node, destination string) *puppetCircuit {
	request := onion.Request{Epoch: epoch, Destination: destination}
	c := &puppetCircuit{Circuit: testkit.Must(onion.Start(exit.Listed.ID, exit.Listed.OnionKey, request)), puppet: p, id: id}
	for slot, middle := range middles {
		x := onion.Extend{Leg: onion.Leg{Slot: uint8(slot), Generation: 1}, Share: 250, Epoch: epoch, Middle: middle.Listed.ID}
		x.Create, c.pending[slot], _ = c.Create(x.Middle, middle.Listed.OnionKey, onion.Terms{Epoch: epoch}, onion.Join{Leg: x.Leg, Share: x.Share})
		c.extends = append(c.extends, x.Encode())
	}
	p.circuits[id] = c
	return c
}

func (p *puppet) build(id uint32, middles []*Node, exit *Node, destination string) *puppetCircuit {
	c := p.prepare(id, middles, exit, destination)
	for _, extend := range c.extends {
		p.send(cell.Extend, id, extend...)
	}
	return c
}

func (c *puppetCircuit) receive(in *cell.Cell) {
	if in.Kind == cell.Destroy {
		return
	}
	slot := onion.LabelSlot(in.Strip(1)[0])
	if in.Kind == cell.Created {
		if verdict, keys, err := c.pending[slot].Open(in.Body()); err == nil && verdict.Code == reason.None {
			c.legs[slot] = new(onion.NewOpener(keys.Backward))
		}
		return
	}
	if c.legs[slot] == nil {
		return
	}
	switch _, first := c.legs[slot].Open(in); {
	case first && in.Kind == cell.Joined:
		verdict, keys, err := c.Exit.Open(in.Body())
		if c.refusal = max(c.refusal, verdict.Code); err == nil && verdict.Code == reason.None {
			c.Inner, c.opener = onion.NewSealer(keys.Forward), new(onion.NewOpener(keys.Backward))
		}
	case first && in.Kind == cell.Data && c.opener != nil:
		if _, first := c.opener.Open(in); first {
			c.note(in.Body())
		}
	}
}

// The frames here follow internal/circuit/FORMAT.md, and share no code with the real ones.
const (
	flagData, flagAck, flagSack, flagLast, flagPing, flagClose = 0x01, 0x02, 0x04, 0x08, 0x20, 0x40

	shortFrame, fullFrame, fullSegment = 128, 1141, 1130
)

func (c *puppetCircuit) note(frame []byte) {
	flags, rest := frame[0], frame[5:]
	if flags&flagClose != 0 {
		c.closedBy, rest = reason.Code(rest[0]), rest[1:]
	}
	if flags&flagAck != 0 {
		c.acked, c.credit, rest = max(c.acked, be.Uint32(rest)), uint32(be.Uint16(rest[4:])), rest[21:]
	}
	if flags&flagSack != 0 {
		rest = rest[32:]
	}
	if flags&flagData != 0 {
		c.highest = max(c.highest, be.Uint32(rest))
	}
}

var everyLeg = split.Advice{Rank: [4]int{0, 1, 2, 3}, Copies: 1}.Route()

// seal pads a frame and puts both layers on it.
func (c *puppetCircuit) seal(frame []byte) *cell.Cell {
	size := shortFrame
	if len(frame) > size {
		size = fullFrame
	}
	out := c.puppet.Cells.New(cell.Data, c.id).Append(frame...).Append(make([]byte, size-len(frame))...)
	c.Inner.Seal(out)
	c.Outer.Seal(out)
	return out
}

func (c *puppetCircuit) sendRouted(route split.Route, frame []byte) {
	out := c.seal(frame)
	copy(out.Prepend(split.RouteSize), route[:])
	c.puppet.link.Send(out)
}

func (c *puppetCircuit) sendFrame(flags byte, parts ...[]byte) {
	c.stamp++
	c.sendRouted(everyLeg, append(be.AppendUint32([]byte{flags}, c.stamp), slices.Concat(parts...)...))
}

func segment(sequence uint32, data []byte) []byte {
	return append(be.AppendUint16(be.AppendUint32(nil, sequence), uint16(len(data))), data...)
}

func ack(next uint32, credit uint16) []byte {
	return append(be.AppendUint16(be.AppendUint32(nil, next), credit), make([]byte, 15)...)
}

// playMiddle serves an absent relay's legs. Before it passes on a cell, in the
// clear as far as a middle can have it, meddle may change it or say no.
func (n *Network) playMiddle(node *Node, meddle func(c *cell.Cell, forward bool) bool) *puppet {
	type end struct {
		link    *link.Link
		circuit uint32
	}
	type leg struct {
		entry, exit end
		opener      onion.Opener
		sealer      onion.Sealer
	}
	p, legs := n.newPuppet(n.listen(node.Listed.Addr), node.identity), map[end]*leg{}
	responder := onion.Responder{ID: node.Listed.ID, Keys: []crypt.Pair{node.onion}}
	pass := func(to end, kind cell.Kind, body []byte) { to.link.Send(p.Cells.New(kind, to.circuit).Append(body...)) }
	onCell := func(l *link.Link, c *cell.Cell) {
		from := end{l, c.Circuit}
		switch known := legs[from]; {
		case known == nil && c.Kind == cell.Create:
			order, answer, _ := responder.OpenCreate(c.Body())
			reply, keys, _ := answer.Seal(onion.Verdict{})
			known = &leg{from, end{p.dial(n.Node(order.Exit)), 1}, onion.NewOpener(order.Forward), onion.NewSealer(keys.Backward)}
			legs[known.entry], legs[known.exit] = known, known
			pass(known.entry, cell.Created, reply)
			pass(known.exit, cell.Join, order.Join)
		case known == nil || c.Kind == cell.Destroy:
		case from == known.entry:
			if _, first := known.opener.Open(c); first && meddle(c, true) {
				pass(known.exit, c.Kind, c.Body())
			}
		case meddle(c, false):
			known.sealer.Seal(c)
			pass(known.entry, c.Kind, c.Body())
		}
	}
	p.do(func() { p.onCell = onCell })
	return p
}
