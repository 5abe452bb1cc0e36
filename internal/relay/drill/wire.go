// Package drill is how relays prove their capacity: at an authority's call, all of them send
// each other padding for a moment, and count what arrives. docs/weights.md describes it.
// All of it runs under an Endpoint's lock.
package drill

import (
	"net/netip"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"lanternpost/internal/transport/cell"
)

// Limits on a call.
const (
	MaxPairs  = 2048
	MaxNotice = 30 * time.Second
	MinLength = 50 * time.Millisecond
	MaxLength = 9 * time.Second
	// leastChat is the part of a relay's listed capacity that its chat keeps, whatever a call says.
	leastChat = 0.1
)

// What an Echo cell holds is told by its circuit number.
const (
	// Greeting is empty from an authority, and holds the relay's newest signed header in reply.
	Greeting uint32 = iota
	callPart
	countPart
	hello // the caller's link key the call's ID, and the sender's room
	padding
)

// Call asks one relay to take part in a drill.
type Call struct {
	ID       uint32
	StartsIn time.Duration // from its arrival, so that no two clocks need agree
	Length   time.Duration
	// ChatKbit, if set, holds chat to that rate in a drill that it floods.
	ChatKbit uint32
	Pairs    []Pair
}

// Pair is a peer to exchange padding with, at Kbit each way.
type Pair struct {
	Key  [32]byte       // its link key
	Addr netip.AddrPort // set for the side that dials
	Kbit uint32
}

// Count answers a Call. Rates include IP headers.
type Count struct {
	ReceivedKbit []uint32 // by pair
	ChatKbit     uint32   // that went out ahead of the padding
}

const (
	callHead, maxPairSize = 18, 32 + 1 + 18 + 4
	pairsPerPart          = (cell.MaxBody - callHead) / maxPairSize
	countHead             = 10
	countsPerPart         = (cell.MaxBody - countHead) / 4
)

// span says which of a call's pairs one cell holds. Links repeat and reorder cells.
type span struct{ first, total uint16 }

// Cells returns the call in parts that can each be acted on alone.
func (c Call) Cells(pool *cell.Pool) (cells []*cell.Cell) {
	for first := 0; first == 0 || first < len(c.Pairs); first += pairsPerPart {
		var b cryptobyte.Builder
		b.AddUint32(c.ID)
		b.AddUint32(uint32(max(c.StartsIn, 0).Microseconds()))
		b.AddUint16(uint16(c.Length.Milliseconds()))
		b.AddUint32(c.ChatKbit)
		b.AddUint16(uint16(first))
		b.AddUint16(uint16(len(c.Pairs)))
		for _, pair := range c.Pairs[first:min(first+pairsPerPart, len(c.Pairs))] {
			addr, _ := netip.AddrPortFrom(pair.Addr.Addr().WithZone(""), pair.Addr.Port()).MarshalBinary() // it cannot fail
			b.AddBytes(pair.Key[:])
			b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(addr) })
			b.AddUint32(pair.Kbit)
		}
		cells = append(cells, pool.New(cell.Echo, callPart).Append(b.BytesOrPanic()...))
	}
	return cells
}

func parseCall(s cryptobyte.String) (c Call, at span, ok bool) {
	var startsIn uint32
	var length uint16
	if !s.ReadUint32(&c.ID) || !s.ReadUint32(&startsIn) || !s.ReadUint16(&length) || !s.ReadUint32(&c.ChatKbit) ||
		!s.ReadUint16(&at.first) || !s.ReadUint16(&at.total) {
		return c, at, false
	}
	c.StartsIn, c.Length = time.Duration(startsIn)*time.Microsecond, time.Duration(length)*time.Millisecond
	for !s.Empty() {
		var pair Pair
		var addr cryptobyte.String
		if !s.CopyBytes(pair.Key[:]) || !s.ReadUint8LengthPrefixed(&addr) || !s.ReadUint32(&pair.Kbit) ||
			len(addr) > 18 || pair.Addr.UnmarshalBinary(addr) != nil {
			return c, at, false
		}
		c.Pairs = append(c.Pairs, pair)
	}
	return c, at, c.StartsIn <= MaxNotice && c.Length >= MinLength && c.Length <= MaxLength &&
		at.total <= MaxPairs && int(at.first)+len(c.Pairs) <= int(at.total)
}

func (c Count) cells(pool *cell.Pool, id uint32) (cells []*cell.Cell) {
	for first := 0; first == 0 || first < len(c.ReceivedKbit); first += countsPerPart {
		var b cryptobyte.Builder
		b.AddUint32(id)
		b.AddUint32(c.ChatKbit)
		b.AddUint16(uint16(first))
		for _, kbit := range c.ReceivedKbit[first:min(first+countsPerPart, len(c.ReceivedKbit))] {
			b.AddUint32(kbit)
		}
		cells = append(cells, pool.New(cell.Echo, countPart).Append(b.BytesOrPanic()...))
	}
	return cells
}

// Answer gathers the parts of a Count.
type Answer struct {
	Count
	call    Call
	arrived []bool // by part
}

// NewAnswer waits for the answer to call.
func NewAnswer(call Call) *Answer {
	parts := max(1, (len(call.Pairs)+countsPerPart-1)/countsPerPart)
	return &Answer{Count: Count{ReceivedKbit: make([]uint32, len(call.Pairs))}, call: call, arrived: make([]bool, parts)}
}

// Add ignores a cell that is no part of the count, and credits no pair with more than was asked.
func (a *Answer) Add(c *cell.Cell) {
	var id, chat, kbit uint32
	var first uint16
	s := cryptobyte.String(c.Body())
	if c.Circuit != countPart || !s.ReadUint32(&id) || id != a.call.ID || !s.ReadUint32(&chat) || !s.ReadUint16(&first) ||
		first%countsPerPart != 0 || int(first/countsPerPart) >= len(a.arrived) || len(s) != 4*min(countsPerPart, len(a.ReceivedKbit)-int(first)) {
		return
	}
	for i := int(first); s.ReadUint32(&kbit); i++ {
		a.ReceivedKbit[i] = min(kbit, a.call.Pairs[i].Kbit)
	}
	a.ChatKbit, a.arrived[first/countsPerPart] = chat, true
}

// Complete reports whether every part has arrived.
func (a *Answer) Complete() bool { return !slices.Contains(a.arrived, false) }
