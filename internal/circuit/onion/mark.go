package onion

import (
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/transport/cell"
)

// With Request.Marks, three bits of each forward inner counter are the client's mark: a precedence, or chatMark. The
// outer seal covers them, so a middle goes by them and not by the cell's header, in which an entry could write a tag.
// Only the exit must know of marks, so they narrow no draw of a middle. See journal/sealed-precedence.md.
const (
	markShift, chatMark = 28, 7
	markBits            = chatMark << markShift
)

// sealer returns the client's for the inner layer.
func (r *Request) sealer(secret crypt.Secret) Sealer {
	s := NewSealer(secret)
	if r.Marks {
		s.counter, s.last, s.marks = s.counter>>3, 1<<markShift-1, true
	}
	return s
}

// Opener returns the exit's for the inner layer.
func (r *Request) Opener(secret crypt.Secret) Opener {
	o := NewOpener(secret)
	o.marks = r.Marks
	return o
}

// next returns the counter for c.
func (s *Sealer) next(c *cell.Cell) uint32 {
	switch s.counter++; {
	case !s.marks:
		return s.counter
	case c.Bulk:
		return s.counter | uint32(c.Precedence)<<markShift
	}
	return s.counter | chatMark<<markShift
}

// ObeyMark gives a cell whose outer layer has been opened the precedence that its client sealed. Chat that
// its entry has sent as bulk stays so, which leaves a tag of one bit: undoing that made first messages slower.
func ObeyMark(c *cell.Cell) {
	mark := cell.Precedence(be.Uint32(c.Body()) & markBits >> markShift)
	if c.Bulk = c.Bulk || mark != chatMark; c.Bulk {
		c.Precedence = min(mark, cell.Highest)
	}
}

// Sealer returns what replaces Inner once the exit has answered.
func (c *Circuit) Sealer(secret crypt.Secret) Sealer { return c.request.sealer(secret) }
