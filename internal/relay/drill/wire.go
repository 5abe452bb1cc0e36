// Package drill is how relays prove their capacity: at the authorities' call, all of them send
// each other padding for a moment, and count what arrives. docs/weights.md explains it, and docs/directory.md has the format.
// All of it runs under an Endpoint's lock.
package drill

import (
	"crypto/sha256"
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
	// MostChat is the part of a relay's capacity that its chat keeps in a drill.
	MostChat = 1.0 / 6
)

// What an Echo cell holds is told by its circuit number. A reader skips a number that it does not
// know, and any bytes after the last field that it knows of a record or a cell.
const (
	// Greeting holds an authority's address or nothing, and the relay's newest signed header in reply.
	Greeting uint32 = iota
	callPart
	countPart
	hello // the call's ID, and the sender's room
	padding
)

// Call asks one relay to take part in a drill.
type Call struct {
	ID       uint64
	StartsIn time.Duration // from its arrival, so that no two clocks need agree
	Length   time.Duration
	Pairs    []Pair
}

// Pair is a peer to exchange padding with, at Kbit each way.
type Pair struct {
	Key  [32]byte       // its link key
	Addr netip.AddrPort // set for the side that dials
	Kbit uint32
}

// Count answers a Call.
type Count struct {
	Kbit     []uint32 // that each pair's peer sent, IP headers included; nil if there was no answer
	HeldChat bool     // the relay's chat was over MostChat, and had to wait
}

const (
	callHead, maxPairSize = 1 + 18, 1 + 32 + 1 + 18 + 4
	pairsPerPart          = (cell.MaxBody - callHead) / maxPairSize
	countHead             = 13
	heldChatFlag          = 1
	countsPerPart         = (cell.MaxBody - countHead) / 4
)

// part is the pairs of a call that one cell holds. Links repeat and reorder cells.
type part struct {
	Call
	first, total uint16
	digest       [32]byte // of all that the authorities must agree on
}

// Cells returns the call in parts that can each be acted on alone.
func (c Call) Cells(pool *cell.Pool) (cells []*cell.Cell) {
	for first := 0; first == 0 || first < len(c.Pairs); first += pairsPerPart {
		var b cryptobyte.Builder
		b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) {
			b.AddUint32(uint32(max(c.StartsIn, 0).Microseconds()))
			b.AddUint64(c.ID)
			b.AddUint16(uint16(c.Length.Milliseconds()))
			b.AddUint16(uint16(first))
			b.AddUint16(uint16(len(c.Pairs)))
		})
		for _, pair := range c.Pairs[first:min(first+pairsPerPart, len(c.Pairs))] {
			b.AddUint8LengthPrefixed(pair.add)
		}
		cells = append(cells, pool.New(cell.Echo, callPart).Append(b.BytesOrPanic()...))
	}
	return cells
}

func (p Pair) add(b *cryptobyte.Builder) {
	addr, _ := netip.AddrPortFrom(p.Addr.Addr().WithZone(""), p.Addr.Port()).MarshalBinary() // it cannot fail
	b.AddBytes(p.Key[:])
	b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(addr) })
	b.AddUint32(p.Kbit)
}

func parsePart(s cryptobyte.String) (p part, ok bool) {
	var head, record, addr cryptobyte.String
	var startsIn uint32
	var length uint16
	if !s.ReadUint8LengthPrefixed(&head) || !head.ReadUint32(&startsIn) {
		return p, false
	}
	p.digest = sha256.Sum256(slices.Concat([]byte{byte(len(head))}, head, s))
	if !head.ReadUint64(&p.ID) || !head.ReadUint16(&length) || !head.ReadUint16(&p.first) || !head.ReadUint16(&p.total) {
		return p, false
	}
	p.StartsIn, p.Length = time.Duration(startsIn)*time.Microsecond, time.Duration(length)*time.Millisecond
	for !s.Empty() {
		var pair Pair
		if !s.ReadUint8LengthPrefixed(&record) || !record.CopyBytes(pair.Key[:]) || !record.ReadUint8LengthPrefixed(&addr) ||
			!record.ReadUint32(&pair.Kbit) || len(addr) > 18 || pair.Addr.UnmarshalBinary(addr) != nil {
			return p, false
		}
		p.Pairs = append(p.Pairs, pair)
	}
	return p, p.StartsIn <= MaxNotice && p.Length >= MinLength && p.Length <= MaxLength &&
		p.total <= MaxPairs && int(p.first)+len(p.Pairs) <= int(p.total)
}

func (c Count) cells(pool *cell.Pool, id uint64) (cells []*cell.Cell) {
	var flags uint8
	if c.HeldChat {
		flags = heldChatFlag
	}
	for first := 0; first == 0 || first < len(c.Kbit); first += countsPerPart {
		var b cryptobyte.Builder
		b.AddUint64(id)
		b.AddUint16(uint16(first))
		b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) {
			for _, kbit := range c.Kbit[first:min(first+countsPerPart, len(c.Kbit))] {
				b.AddUint32(kbit)
			}
		})
		b.AddUint8(flags)
		cells = append(cells, pool.New(cell.Echo, countPart).Append(b.BytesOrPanic()...))
	}
	return cells
}

// Answer gathers the parts of a Count.
type Answer struct {
	Count
	id      uint64
	arrived []bool // by pair
	heard   bool
}

// NewAnswer waits for the answer to call.
func NewAnswer(call Call) *Answer {
	return &Answer{Count: Count{Kbit: make([]uint32, len(call.Pairs))}, id: call.ID, arrived: make([]bool, len(call.Pairs))}
}

// Add ignores a cell that is no part of the count.
func (a *Answer) Add(c *cell.Cell) {
	var id uint64
	var first uint16
	var flags uint8
	var rates cryptobyte.String
	s := cryptobyte.String(c.Body())
	if c.Circuit != countPart || !s.ReadUint64(&id) || id != a.id || !s.ReadUint16(&first) || !s.ReadUint16LengthPrefixed(&rates) || !s.ReadUint8(&flags) {
		return
	}
	a.heard, a.HeldChat = true, flags&heldChatFlag != 0
	for i := int(first); i < len(a.Kbit) && rates.ReadUint32(&a.Kbit[i]); i++ {
		a.arrived[i] = true
	}
}

// Complete reports whether every part has arrived.
func (a *Answer) Complete() bool { return a.heard && !slices.Contains(a.arrived, false) }
