package main

import (
	"errors"
	"time"

	"lanternpost/bench/internal/relayproc"
	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/flow"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/udp"
)

const peerBits = 1e9

var peerPolicy = link.Policy{Patience: time.Minute, Capacity: peerBits}

// peer is an entry or an exit with one leg through the relay. An entry also does the
// client's part of the leg's cryptography. Before an exit, it is a middle and its streams' clients.
type peer struct {
	*link.Endpoint
	listed consensus.Relay
	number uint32 // its partner's differs in the lowest bit

	link    *link.Link
	circuit uint32
	queue   link.Queue
	ready   chan struct{}
	build   *onion.Circuit // an entry's
	pending onion.Pending
	opener  onion.Opener

	responder onion.Responder
	memory    flow.Memory
	streams   []*stream

	seen crypt.Replay
	tally
}

func newPeers(n int, side func(int) consensus.Side) (peers []*peer, listed []consensus.Relay, err error) {
	for i := range n {
		p, err := newPeer(uint32(i), side(i))
		if err != nil {
			return peers, nil, err
		}
		peers, listed = append(peers, p), append(listed, p.listed)
	}
	return peers, listed, nil
}

func closePeers(peers []*peer) {
	for _, p := range peers {
		_ = p.Close()
	}
}

func newPeer(number uint32, side consensus.Side) (*peer, error) {
	socket, err := udp.Listen(relayproc.Loopback)
	if err != nil {
		return nil, err
	}
	identity := keys.Generate()
	key := crypt.NewPair(identity.LinkSecret())
	p := &peer{number: number, ready: make(chan struct{})}
	p.listed = consensus.Relay{ID: identity.ID(), OnionKey: key.Public, Addr: socket.LocalAddr(), Side: side, CapacityKbit: peerBits / 1000}
	p.Endpoint = link.NewEndpoint(link.Config{Socket: socket, Handler: p, Key: &key, Bandwidth: peerBits, Memory: 16 << 20})
	p.responder, p.memory.Cells = onion.Responder{ID: identity.ID(), Keys: []crypt.Pair{key}}, &p.Cells
	go func() { exitOn(p.Run()) }()
	return p, nil
}

func buildLegs(peers []*peer, middle consensus.Relay, _ options) (*workload, error) {
	w := &workload{peers: peers, unit: "cell", unitBits: cellBits}
	for i := 1; i < len(peers); i += 2 {
		entry, exit := peers[i-1], peers[i]
		if err := entry.create(middle, exit.listed); err != nil {
			return nil, err
		}
		if err := errors.Join(await(entry.ready), await(exit.ready)); err != nil {
			return nil, err
		}
		w.circuits = append(w.circuits, []func(){entry.send, exit.send})
	}
	return w, nil
}

func await(ready <-chan struct{}) error {
	select {
	case <-ready:
		return nil
	case <-time.After(30 * time.Second):
		return errors.New("a circuit was not built")
	}
}

func (p *peer) create(middle, exit consensus.Relay) error {
	p.Lock()
	defer p.Unlock()
	key, keyErr := middle.ID.LinkKey()
	build, buildErr := onion.Start(exit.ID, exit.OnionKey, onion.Request{Epoch: relayproc.Epoch})
	if err := errors.Join(keyErr, buildErr); err != nil {
		return err
	}
	body, pending, createErr := build.Create(middle.ID, middle.OnionKey, onion.Terms{Epoch: relayproc.Epoch}, onion.Join{})
	l, dialErr := p.Dial(middle.Addr, key, peerPolicy)
	if err := errors.Join(createErr, dialErr); err != nil {
		return err
	}
	p.link, p.circuit, p.build, p.pending = l, 1, build, pending
	l.Send(p.Cells.New(cell.Create, p.circuit).Append(body...))
	return nil
}

func (p *peer) Accept(l *link.Link) bool       { l.Policy = peerPolicy; return true }
func (p *peer) Silent(*link.Link)              {}
func (p *peer) Closed(*link.Link, reason.Code) {}
func (p *peer) Sweep(clock.Time)               {}

func (p *peer) Receive(l *link.Link, c *cell.Cell) {
	if int(c.Circuit) < len(p.streams) {
		p.streams[c.Circuit].receive(c)
		return
	}
	defer p.Cells.Free(c)
	switch {
	case c.Kind == cell.Join && p.link == nil:
		p.link, p.circuit = l, c.Circuit
		close(p.ready)
	case c.Kind == cell.Created:
		if verdict, made, err := p.pending.Open(c.Body()); err == nil && verdict.Code == reason.None {
			p.opener = onion.NewOpener(made.Backward)
			close(p.ready)
		}
	case c.Kind == cell.Data:
		if p.build != nil {
			p.opener.Open(c) // a failure empties the cell, which then fails the check
		}
		p.check(c.Body())
	}
}
