//go:build linux

package main

import (
	"encoding/binary"
	"log"
	"math/rand/v2"
	"net/netip"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/bench/internal/relayproc"
	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/flow"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/circuit/split"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/udp"
)

const (
	neighbours                       = 32
	fullFrame, halfFrame, shortFrame = 1361, 546, 128
	cellPayload                      = flow.MaxSegment
	// A message is a half frame, and its receipt a short one. The stamp lies behind any route or label.
	stampFromEnd = 64
	replySize    = 60
	// burst is the cells of bulk that a neighbour sends at a time.
	burst = 8
	// lineBits is a neighbour's line, which limits nothing.
	lineBits = 40e9
	// mostBacklog stands for a circuit's window, in cells.
	mostBacklog = 128
	// handshakeGap keeps within the links that a relay accepts a second.
	handshakeGap = 1200 * time.Microsecond
)

var (
	be      = binary.BigEndian
	started = time.Now()
)

// peer is one socket, which stands for many of the relay's neighbours.
type peer struct {
	*link.Endpoint
	workload  *workload
	listed    consensus.Relay
	policy    link.Policy
	responder onion.Responder
	memory    flow.Memory
	shared    *link.Link // if links are dense
	lastID    uint32

	senders [2][]sender
	rates   [2]float64
	got     [2]float64
	delays  [2][]time.Duration
}

// ends are what a link carries, by circuit.
type ends map[uint32]func(*cell.Cell)

type workload struct {
	options
	peers    []*peer
	relay    *relayproc.Process
	building atomic.Int64 // the class of the circuits
	built    sync.WaitGroup
	stopped  atomic.Bool
}

func (w *workload) newPeer(number int, side consensus.Side, isClient bool) *peer {
	socket := testkit.Must(udp.ListenForTrains(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + number)}), 0)))
	identity := keys.Generate()
	key := crypt.NewPair(identity.LinkSecret())
	p := &peer{policy: link.Policy{Patience: time.Minute, Capacity: 1e9, Whole: isClient}, workload: w}
	p.listed = consensus.Relay{ID: identity.ID(), OnionKey: key.Public, Addr: socket.LocalAddr(), Side: side, CapacityKbit: 25e3} // which has trains of eight
	if w.Dense {
		p.listed.CapacityKbit = 1e6
	}
	config := link.Config{Socket: socket, Handler: p, Key: &key, Bandwidth: lineBits, Memory: 256 << 20}
	if isClient {
		config.Key = nil
	}
	p.Endpoint = link.NewEndpoint(config)
	p.responder, p.memory.Cells = onion.Responder{ID: identity.ID(), Keys: []crypt.Pair{key}}, &p.Cells
	go func() { testkit.Must(0, p.Run()) }()
	return p
}

func build(o options) *workload {
	debug.SetGCPercent(400)
	w := &workload{options: o}
	sides := map[string][3]consensus.Side{
		"entry":  {consensus.Entry, consensus.MiddleOnly, consensus.MiddleOnly},
		"middle": {consensus.MiddleOnly, consensus.Entry, consensus.Exit},
		"exit":   {consensus.Exit, consensus.MiddleOnly, consensus.MiddleOnly},
	}[o.Position]
	orders := relayproc.Order{Side: sides[0], Lanes: 4000, Bandwidth: int64(o.Line * 1e6), Profile: o.Profile}
	if o.Dense {
		orders.Lanes = 1
	}
	for i := range neighbours {
		p := w.newPeer(i, sides[1+i%2], o.Position == "entry" && i%2 == 0)
		w.peers, orders.Neighbours = append(w.peers, p), append(orders.Neighbours, p.listed)
	}
	w.relay = testkit.Must(relayproc.Start(o.RelayCPUs, orders))
	add := map[string]func(i, class int){"entry": w.addAtEntry, "middle": w.addAtMiddle, "exit": w.addAtExit()}[o.Position]
	counts := map[string][2]int{"bulk": {bulk: o.Transfers}, "chat": {chat: o.Chats}, "mix": {o.Transfers, o.Chats}}[o.Class]
	for class, n := range counts {
		w.building.Store(int64(class))
		gap := handshakeGap
		switch {
		case o.Dense:
			gap = handshakeGap * 2 / 3
		case class == bulk && o.Position == "middle":
			n *= 2 // a middle carries only a part of each transfer
		case class == bulk && o.Position == "exit":
			gap *= onion.MaxLegs
		}
		for i, began := 0, time.Now(); i < n; i++ {
			time.Sleep(time.Until(began.Add(time.Duration(i) * gap)))
			add(i, class)
		}
		limit := time.AfterFunc(time.Minute, func() { log.Fatal("carry: not all circuits were built") })
		w.built.Wait()
		limit.Stop()
	}
	for _, p := range w.peers {
		go w.offer(p)
	}
	return w
}

// legs returns how many a circuit is given. Chat keeps to one, so the others are left out.
func legs(class int) int { return [2]int{bulk: onion.MaxLegs, chat: 1}[class] }

// open gives a circuit a link to the relay, and a number on it.
func (w *workload) open(p *peer, receive func(*cell.Cell)) (*link.Link, uint32) {
	l := p.shared
	if l == nil {
		l = testkit.Must(p.Dial(w.relay.Listed.Addr, testkit.Must(w.relay.Listed.ID.LinkKey()), p.policy))
		l.Owner = ends{}
	}
	if w.Dense {
		p.shared = l
	}
	p.lastID++
	l.Owner.(ends)[p.lastID] = receive
	return l, p.lastID
}

// end is where a leg or a client's circuit leaves a neighbour. Its frames are opaque, as they are to the relay.
type end struct {
	*peer
	link    *link.Link
	circuit uint32
	queue   link.Queue
	extra   int // bytes of layers that the relay expects and does not open
	route   []byte
	label   int // bytes that the relay puts before each frame
	sealer  *onion.Sealer
	opener  *onion.Opener
	ready   func(*cell.Cell)
}

func (e *end) send(frame int, stamp time.Duration) {
	c := e.Cells.New(cell.Data, e.circuit).Append(e.route...).Append(filling[:frame+e.extra]...)
	be.PutUint64(c.Body()[c.Len()-stampFromEnd:], uint64(stamp))
	if e.sealer != nil {
		e.sealer.Seal(c)
	}
	if frame == fullFrame {
		e.link.SendBulk(&e.queue, c)
	} else {
		e.link.Forward(&e.queue, c)
	}
}

func (e *end) receive(c *cell.Cell) {
	defer e.Cells.Free(c)
	if c.Kind != cell.Data {
		if e.ready != nil {
			e.ready(c)
		}
		return
	}
	if e.opener != nil {
		if _, first := e.opener.Open(c); !first {
			return
		}
	}
	check(c.Body()[e.label:c.Len()-stampFromEnd], 0)
	switch stamp := time.Duration(be.Uint64(c.Body()[c.Len()-stampFromEnd:])); {
	case c.Len() >= fullFrame:
		if e.got[bulk] += cellPayload; rand.N(16) == 0 {
			e.delays[bulk] = append(e.delays[bulk], time.Since(started)-stamp)
		}
	case c.Len() >= halfFrame:
		e.send(shortFrame, stamp)
	default:
		e.got[chat]++
		e.delays[chat] = append(e.delays[chat], time.Since(started)-stamp)
	}
}

func (e *end) enlist(class int) {
	s := sender{func() { e.send(halfFrame, time.Since(started)) }, 1}
	if class == bulk {
		s = sender{func() {
			for now, left := time.Since(started), burst; left > 0 && e.queue.Len() < mostBacklog; left-- {
				e.send(fullFrame, now)
			}
		}, float64(burst * cellPayload)}
	}
	e.senders[class] = append(e.senders[class], s)
}

// answer plays the relay beyond the measured one, on a leg that has just reached it.
func (w *workload) answer(far *end) {
	far.extra = onion.LayerSize
	if w.Position == "entry" {
		far.extra += onion.LayerSize
	}
	far.link.Send(far.Cells.New(cell.Joined, far.circuit).Append(filling[:replySize+far.extra-onion.LayerSize]...))
	if w.building.Load() == bulk {
		far.enlist(bulk)
	}
	w.built.Done()
}

func (w *workload) pair(i int) (near, far *peer) {
	return w.peers[2*i%neighbours], w.peers[2*rand.N(neighbours/2)+1]
}

func (w *workload) addAtMiddle(i, class int) {
	p, exit := w.pair(i)
	middle := w.relay.Listed
	circuit := testkit.Must(onion.Start(exit.listed.ID, exit.listed.OnionKey, onion.Request{Epoch: relayproc.Epoch}))
	body, pending, err := circuit.Create(middle.ID, middle.OnionKey, onion.Terms{Epoch: relayproc.Epoch}, onion.Join{})
	testkit.Must(0, err)
	e := &end{peer: p, extra: onion.LayerSize, sealer: &circuit.Outer}
	w.built.Add(2) // both ends
	e.ready = func(c *cell.Cell) {
		if verdict, made, err := pending.Open(c.Body()); err == nil && verdict.Code == reason.None {
			e.opener, e.ready = new(onion.NewOpener(made.Backward)), nil
			e.enlist(class)
			w.built.Done()
		}
	}
	p.Lock()
	defer p.Unlock()
	e.link, e.circuit = w.open(p, e.receive)
	e.link.Send(p.Cells.New(cell.Create, e.circuit).Append(body...))
}

func (w *workload) addAtEntry(i, class int) {
	p, _ := w.pair(i)
	route := split.Advice{Rank: [4]int{0, 1, 2, 3}, Copies: class}.Route()
	e := &end{peer: p, extra: 2 * onion.LayerSize, route: route[:], label: 1}
	p.Lock()
	defer p.Unlock()
	e.link, e.circuit = w.open(p, e.receive)
	for slot := range legs(class) {
		_, middle := w.pair(i)
		create := make([]byte, onion.CreateSize)
		for at := 1; at < len(create); at++ {
			create[at] = byte(rand.N(256))
		}
		w.built.Add(1)
		x := onion.Extend{Leg: onion.Leg{Slot: uint8(slot)}, Share: 250, Epoch: relayproc.Epoch, Middle: middle.listed.ID, Create: create}
		e.link.Send(p.Cells.New(cell.Extend, e.circuit).Append(x.Encode()...))
		e.enlist(class) // once for each leg, so that both ways carry as much
	}
}

func (p *peer) Accept(l *link.Link) bool {
	l.Policy, l.Owner = p.policy, ends{}
	return true
}
func (p *peer) Silent(*link.Link)              {}
func (p *peer) Closed(*link.Link, reason.Code) {}
func (p *peer) Sweep(clock.Time)               {}

func (p *peer) Receive(l *link.Link, c *cell.Cell) {
	if receive := l.Owner.(ends)[c.Circuit]; receive != nil {
		receive(c)
		return
	}
	defer p.Cells.Free(c)
	if c.Kind != cell.Create && c.Kind != cell.Join {
		return
	}
	e := &end{peer: p, link: l, circuit: c.Circuit}
	l.Owner.(ends)[c.Circuit] = e.receive
	p.workload.answer(e)
}
