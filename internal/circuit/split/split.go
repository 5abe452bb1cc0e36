// Package split decides which of a circuit's legs a cell takes. It does no I/O.
package split

import (
	"cmp"
	"time"

	"lanternpost/internal/circuit/onion"
)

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

// Advice is what a Route says.
type Advice struct {
	// Rank has the slots, best first.
	Rank     [Legs]int
	Ceilings [Legs]Ceiling
	// Chat goes on the first Copies legs that work. With zero, the relay picks one.
	Copies int
	// Bulk keeps to the first Preferred legs while they have room. Zero means all.
	Preferred int
	// A leg that is held back has room until its bulk would wait for Backlog.
	Backlog time.Duration
}

// A Route holds a Backlog in these steps.
const backlogStep, maxBacklogSteps = 50 * time.Millisecond, 7

// Route encodes the advice.
func (a Advice) Route() (r Route) {
	for i := range Legs {
		r[0] |= byte(a.Rank[i]) << (2 * i)
		r[1] |= byte(a.Ceilings[i]) << (2 * i)
	}
	r[2] = byte(min(a.Backlog/backlogStep, maxBacklogSteps))<<5 | byte(a.Preferred%Legs<<3|a.Copies)
	return r
}

// Rank returns the slot in the given place.
func (r Route) Rank(place int) int { return int(r[0] >> (2 * place) & 3) }

// Ceiling returns a slot's ceiling.
func (r Route) Ceiling(slot int) Ceiling { return Ceiling(r[1] >> (2 * slot) & 3) }

// Copies returns the number of legs that a chat cell takes.
func (r Route) Copies() int { return min(max(int(r[2]&7), 1), Legs) }

// Ranked reports whether the sender has chosen a chat cell's leg.
func (r Route) Ranked() bool { return r[2]&7 != 0 }

// Preferred returns the number of places that bulk should keep to.
func (r Route) Preferred() int { return cmp.Or(int(r[2]>>3)%Legs, Legs) }

// Backlog returns how long bulk may wait at one leg.
func (r Route) Backlog() time.Duration { return time.Duration(r[2]>>5) * backlogStep }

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
