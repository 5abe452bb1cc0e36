// Package split decides which of a circuit's legs a cell takes. It does no I/O.
package split

import "lanternpost/internal/circuit/onion"

// Legs is the number of a circuit's slots for legs.
const Legs = onion.MaxLegs

// RouteSize is what a Route adds to a forward cell.
const RouteSize = 3

// Ceiling limits a leg's share of bulk to what the leg really delivers.
type Ceiling uint8

// A leg gets none, an eighth, half or all of its published share.
const (
	Avoid Ceiling = iota
	Eighth
	Half
	Full
)

// Eighths returns the part of its share that a leg gets.
func (c Ceiling) Eighths() int { return [...]int{Avoid: 0, Eighth: 1, Half: 4, Full: 8}[c] }

// Route is what a stream's sender has learnt about the legs, as advice for one cell.
// Any value is valid.
type Route [RouteSize]byte

// NewRoute ranks the slots, quickest first. A chat cell goes on the first
// copies of them that work.
func NewRoute(rank [Legs]int, ceilings [Legs]Ceiling, copies int) (r Route) {
	for i := range Legs {
		r[0] |= byte(rank[i]) << (2 * i)
		r[1] |= byte(ceilings[i]) << (2 * i)
	}
	r[2] = byte(copies)
	return r
}

// Rank returns the slot in the given place.
func (r Route) Rank(place int) int { return int(r[0] >> (2 * place) & 3) }

// Ceiling returns a slot's ceiling.
func (r Route) Ceiling(slot int) Ceiling { return Ceiling(r[1] >> (2 * slot) & 3) }

// Copies returns the number of legs that a chat cell takes.
func (r Route) Copies() int { return min(max(int(r[2]), 1), Legs) }

// Splitter deals cells to slots in proportion to their weights, evenly over time
// (smooth weighted round robin). The weights may change with every cell.
type Splitter struct{ credit [Legs]int32 }

// Peek returns the slot whose turn it is, or -1 if no weight is positive.
func (s *Splitter) Peek(weights [Legs]int) int {
	best := -1
	for slot, weight := range weights {
		if weight > 0 && (best < 0 || int(s.credit[slot])+weight > int(s.credit[best])+weights[best]) {
			best = slot
		}
	}
	return best
}

// Deal records that slot took a cell.
func (s *Splitter) Deal(weights [Legs]int, slot int) {
	for i, weight := range weights {
		s.credit[i] += int32(weight)
		s.credit[slot] -= int32(weight)
	}
}
