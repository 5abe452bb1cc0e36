package link

import (
	"math/bits"
	"sync/atomic"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/udp"
)

// cellsAhead is how many cells of the average packet may be decoded outside the lock.
const cellsAhead = 2

// delivery is what one read has returned.
type delivery struct {
	room, datagrams []udp.Datagram
	// Only a crew uses the rest.
	readAt   clock.Time
	contents []contents
	stock    cell.Stock
	nonce    crypt.Nonce
}

// contents is what a sealed packet holds.
type contents struct {
	// cipher, unless it is zero, has been tried with counter ahead of the packet's turn. That has used the packet up.
	cipher    crypt.Cipher
	counter   uint64
	authentic bool

	report report
	size   int // of all its cells
	cells  cell.FIFO
	rest   []byte // the cells that follow those
}

// keyring has the ciphers of the links and circuits in use, for opening their packets outside the lock. It is only
// a cache: a packet's turn opens whatever is still sealed, and believes only the cipher that it would itself have used.
type keyring []atomic.Pointer[ringKey]

type ringKey struct {
	name   keyName
	cipher crypt.Cipher
	offset uint32 // of a link's alias
	phase  uint64
}

// keyName is a link's alias, and for a layer also the circuit and the link's cipher, since a stranger may take over the alias.
type keyName struct {
	alias, circuit uint32
	under          crypt.Cipher
}

// newKeyring returns one whose keys take little memory beside so many cells.
func newKeyring(cells int) keyring { return make(keyring, 2<<bits.Len(uint(min(cells/16, 1<<14)))) }

// places returns the two where a key may be.
func (k keyring) places(name keyName) (first, second *atomic.Pointer[ringKey]) {
	i := int(scatter(uint64(name.circuit)<<32|uint64(name.alias)) >> (33 - bits.Len(uint(len(k)))))
	return &k[i], &k[i^1]
}

// find returns the zero key if it has none.
func (k keyring) find(name keyName) ringKey {
	first, second := k.places(name)
	for _, key := range [...]*ringKey{first.Load(), second.Load()} {
		if key != nil && key.name == name {
			return *key
		}
	}
	return ringKey{}
}

func (k keyring) add(key ringKey) {
	if k.find(key.name) != key {
		first, second := k.places(key.name)
		if older := first.Swap(new(key)); older != nil {
			second.Store(older)
		}
	}
}

func (k keyring) forget() {
	for i := range k {
		if k[i].Load() != nil {
			k[i].Store(nil)
		}
	}
}

// OpenAhead, during Handler.Receive, says that the key opens the outer layer of the Data on that cell's link and circuit.
// A crew then deciphers later cells outside the lock, so the Handler must never pass one of them on unopened.
func (e *Endpoint) OpenAhead(circuit uint32, key *crypt.Key) {
	if e.crew != nil {
		e.crew.keys.add(ringKey{name: keyName{e.reachedAs.alias, circuit, e.reachedAs.under}, cipher: key.Cipher()})
	}
}

// open runs without the lock.
func (d *delivery) open(keys keyring) {
	d.contents = append(d.contents[:0], make([]contents, len(d.datagrams))...)
	for i := range d.datagrams {
		packet, in := d.datagrams[i].Data, &d.contents[i]
		if len(packet) < sealedSize || packet[0] != typeSealed {
			continue
		}
		alias := be.Uint32(packet[1:])
		key := keys.find(keyName{alias: alias})
		counter := expand(be.Uint32(packet[prefixSize:])-key.offset, key.phase<<phaseBits)
		if key.cipher.IsZero() || counter>>phaseBits != key.phase || !in.open(key.cipher, counter, packet, &d.nonce) {
			continue
		}
		for h, body, rest := cell.Cut(in.rest); body != nil && !d.stock.Empty(); h, body, rest = cell.Cut(rest) {
			in.cells.Push(d.stock.Decode(h, body, keys.find(keyName{alias, h.Circuit, key.cipher}).cipher))
			in.rest = rest
		}
	}
}

// open reports whether the packet is authentic under a cipher and a counter. It deciphers it only the first time.
func (in *contents) open(cipher crypt.Cipher, counter uint64, packet []byte, nonce *crypt.Nonce) bool {
	if in.cipher.IsZero() {
		text, ok := cipher.Open(nonce, counter, packet[clearSize:], packet[clearSize:], packet[:clearSize])
		if in.cipher, in.counter, in.authentic = cipher, counter, ok; ok {
			in.report, in.rest = parseReport(text)
			in.size = len(in.rest)
		}
	}
	return in.authentic && in.cipher == cipher && in.counter == counter
}

func (in *contents) more() bool { return in.cells.Len() > 0 || len(in.rest) > 0 }

// next takes a cell, or returns nil if that is malformed.
func (in *contents) next(pool *cell.Pool) (c *cell.Cell) {
	if in.cells.Len() > 0 {
		return pool.Adopt(in.cells.Pop())
	}
	c, in.rest = pool.Decode(in.rest)
	return c
}
