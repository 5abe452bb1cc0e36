package main

import (
	"errors"
	"fmt"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/udp"
)

const peerBits = 1e9

var peerPolicy = link.Policy{Patience: time.Minute, Capacity: peerBits}

// peer is an entry or an exit with one leg through the relay. An entry also does the
// client's part of the leg's cryptography.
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

	seen crypt.Replay
	tally
}

type leg struct{ entry, exit *peer }

func newLegs(n int) (legs []leg, listed []consensus.Relay, err error) {
	for i := range uint32(n) {
		entry, entryErr := newPeer(2*i, consensus.Entry)
		exit, exitErr := newPeer(2*i+1, consensus.Exit)
		if err := errors.Join(entryErr, exitErr); err != nil {
			return legs, nil, err
		}
		legs, listed = append(legs, leg{entry, exit}), append(listed, entry.listed, exit.listed)
	}
	return legs, listed, nil
}

func closeLegs(legs []leg) {
	for _, l := range legs {
		_, _ = l.entry.Close(), l.exit.Close()
	}
}

func newPeer(number uint32, side consensus.Side) (*peer, error) {
	socket, err := udp.Listen(loopback)
	if err != nil {
		return nil, err
	}
	identity := keys.Generate()
	key := crypt.NewPair(identity.LinkSecret())
	p := &peer{number: number, ready: make(chan struct{})}
	p.listed = consensus.Relay{ID: identity.ID(), OnionKey: key.Public, Addr: socket.LocalAddr(), Side: side, CapacityKbit: peerBits / 1000}
	p.Endpoint = link.NewEndpoint(link.Config{Socket: socket, Handler: p, Key: &key, Bandwidth: peerBits, Memory: 16 << 20})
	go func() { exitOn(p.Run()) }()
	return p, nil
}

func buildLegs(legs []leg, middle consensus.Relay) error {
	for i, l := range legs {
		if err := l.entry.create(middle, l.exit.listed); err != nil {
			return err
		}
		for _, p := range []*peer{l.entry, l.exit} {
			select {
			case <-p.ready:
			case <-time.After(30 * time.Second):
				return fmt.Errorf("leg %d was not built", i)
			}
		}
	}
	return nil
}

func (p *peer) create(middle, exit consensus.Relay) error {
	p.Lock()
	defer p.Unlock()
	key, keyErr := middle.ID.LinkKey()
	build, buildErr := onion.Start(exit.ID, exit.OnionKey, onion.Request{Epoch: epoch})
	if err := errors.Join(keyErr, buildErr); err != nil {
		return err
	}
	body, pending, createErr := build.Create(middle.ID, middle.OnionKey, onion.Terms{Epoch: epoch}, onion.Join{})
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
