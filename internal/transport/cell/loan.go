package cell

import (
	"encoding/binary"

	"lanternpost/internal/base/crypt"
)

// SealLater adds a layer to a cell of Data, and leaves its enciphering to whoever puts the cell in a packet. The body
// can then be neither read nor changed, so every packet that carries the cell gets the same bytes.
func (c *Cell) SealLater(layer crypt.Cipher, counter uint32) {
	c.Resize(c.Len() + crypt.TagSize)
	binary.BigEndian.PutUint32(c.Prepend(CounterSize), counter)
	c.layer, c.unsealed = layer, true
}

// Loan is a cell's body, for any goroutine to put in a packet.
type Loan struct {
	body  []byte
	layer crypt.Cipher // that it still lacks, or zero
}

// Loan returns one that is good until the cell is changed or freed. See Pool.Lend.
func (c *Cell) Loan() Loan {
	if c.unsealed {
		return Loan{c.buffer[c.start:c.end], c.layer}
	}
	return Loan{body: c.Body()}
}

// CopyTo writes the body, with all its layers.
func (l Loan) CopyTo(room []byte, nonce *crypt.Nonce) {
	if l.layer.IsZero() {
		copy(room, l.body)
		return
	}
	copy(room, l.body[:CounterSize])
	l.layer.Seal(nonce, uint64(binary.BigEndian.Uint32(l.body)), room[CounterSize:len(l.body)], l.body[CounterSize:len(l.body)-crypt.TagSize], dataKind)
}

// loans keeps freed cells from new use while they may be on loan.
type loans struct {
	round, returned uint64 // the first that is not over, and the first whose loans are not back
	freed           FIFO
}

// Lend returns a Loan that stays good, though the cell be freed, until its round has been returned.
func (p *Pool) Lend(c *Cell) Loan {
	c.lentUntil = p.loans.round + 1
	return c.Loan()
}

// EndRound ends a round of loans, and says that all but the last few rounds have been returned.
func (p *Pool) EndRound(outstanding int) {
	l := &p.loans
	l.round++
	l.returned = max(l.returned, l.round-min(l.round, uint64(outstanding)))
	for l.freed.Len() > 0 && l.freed.Front().lentUntil <= l.returned {
		spare.Put(l.freed.Pop())
	}
}
