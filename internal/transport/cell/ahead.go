package cell

import (
	"encoding/binary"

	"lanternpost/internal/base/crypt"
)

// A layer is a counter, and then what it covers, sealed with the cell's kind as associated data.
const (
	CounterSize = 4
	LayerSize   = CounterSize + crypt.TagSize
)

var dataKind = []byte{byte(Data)}

// Stock holds cells for a goroutine that decodes packets outside its node's lock. They count only once they are adopted.
type Stock struct {
	cells []*Cell
	nonce crypt.Nonce
}

// Fill brings the stock up to n cells.
func (s *Stock) Fill(n int) {
	for len(s.cells) < n {
		s.cells = append(s.cells, spare.Get().(*Cell))
	}
}

// Empty reports whether Decode may not be called.
func (s *Stock) Empty() bool { return len(s.cells) == 0 }

// Decode makes a cell of what Cut has found. If that is Data whose outer layer the cipher opens, it deciphers
// that layer, which keeps its counter and its length. The cipher may be zero.
func (s *Stock) Decode(h Header, body []byte, layer crypt.Cipher) *Cell {
	c := s.cells[len(s.cells)-1]
	s.cells = s.cells[:len(s.cells)-1]
	c.reset(h)
	room := c.Resize(len(body))
	if h.Kind == Data && len(body) >= LayerSize && !layer.IsZero() {
		counter := uint64(binary.BigEndian.Uint32(body))
		if _, ok := layer.Open(&s.nonce, counter, room[CounterSize:], body[CounterSize:], dataKind); ok {
			c.layer, body = layer, body[:CounterSize]
		}
	}
	copy(room, body)
	return c
}

// Adopt counts a cell that a Stock has made.
func (p *Pool) Adopt(c *Cell) *Cell {
	p.inUse++
	return c
}

// TakeOpened returns the cipher with which a Stock has deciphered the outer layer, or zero. It does so only once.
func (c *Cell) TakeOpened() (layer crypt.Cipher) {
	if !c.unsealed {
		layer, c.layer = c.layer, crypt.Cipher{}
	}
	return layer
}
