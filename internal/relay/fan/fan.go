// Package fan sends a circuit's cells on its legs' links: forward cells at the entry, and return cells at the exit.
package fan

import (
	"cmp"
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/circuit/split"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// Bulk is bound to a leg late, so that a leg that falls behind its share leaves the rest to the
// others. These are the cells that may wait at a leg whose link is held back, and at one whose link is not.
const leastHeld, mostHeld, freeDepth = 2, 64, 32

// These are how long bulk and chat may wait at a leg whose link is held back.
const backlog, chatBacklog = 60 * time.Millisecond, 50 * time.Millisecond

// freeBacklog is how much of its middle's whole line may wait at any other leg.
const freeBacklog = 80 * time.Millisecond

// Leg is where one of a circuit's legs leaves this relay.
type Leg struct {
	Link    *link.Link
	Circuit uint32
	Share   uint16 // per mille
	// Shared, if set, is a queue of the link in which the leg's chat waits with that of others.
	Shared *link.Queue
	queue  link.Queue
}

// weight is the leg's part of the turns while it has room. A slow relay is often full, so it
// is offered more than its share, to carry that share in the end.
func (l *Leg) weight() int {
	const doubledAt, most = 12e6, 6 // bits a second, and a factor
	return int(float64(max(l.Share, 1)) * min(1+doubledAt/float64(max(l.Link.Capacity, 1)), most))
}

// full reports whether bulk should pass the leg by.
func (l *Leg) full() bool {
	cells := l.queue.Len()
	if !l.Link.Held() { // which it cannot be before a burst has been dealt
		return l.Link.Capacity > 0 && float64(cells*link.MaxPacket*8) > float64(l.Link.Capacity)*freeBacklog.Seconds()
	}
	return cells >= max(leastHeld, l.train()) && (cells >= mostHeld || l.Link.Backlog(&l.queue) > backlog)
}

// train returns how many cells the leg's link sends together.
func (l *Leg) train() int {
	if !l.Link.Open() || l.Link.Silence() > 0 {
		return 1
	}
	return l.Link.Train()
}

// Fan sends one circuit's cells on its legs.
type Fan struct {
	Endpoint *link.Endpoint
	// Source, if set, is called when the Fan has room for bulk.
	Source   interface{ Refill() }
	legs     [split.Legs]*Leg
	waiting  cell.FIFO
	splitter split.Splitter
	// The leg in runSlot gets the next runLeft cells, so that they leave as one train.
	runSlot, runLeft int
	// Bulk has kept finding no leg with room from blockedSince to blockedAt.
	blockedSince, blockedAt clock.Time
}

// Set puts a leg in a slot, or empties the slot if leg is nil. What waited for the
// old leg goes to the others.
func (f *Fan) Set(slot int, leg *Leg) {
	if old := f.legs[slot]; old != nil {
		for rescued := old.queue.Cancel(); rescued.Len() > 0; {
			f.waiting.PushFront(rescued.Pop())
		}
	}
	f.legs[slot] = leg
	if leg != nil {
		leg.queue.Source = f
	}
	f.Refill()
}

// Clear discards the waiting cells and forgets the Source.
func (f *Fan) Clear() {
	f.Source = nil
	f.Discard()
}

// Discard drops the cells that have no leg yet.
func (f *Fan) Discard() { f.Endpoint.Cells.FreeAll(&f.waiting) }

// Waiting returns the number of bulk cells that have no leg yet.
func (f *Fan) Waiting() int { return f.waiting.Len() }

// Holds reports whether any cell waits, for a leg or at one.
func (f *Fan) Holds() bool {
	return f.waiting.Len() > 0 || slices.ContainsFunc(f.legs[:], func(leg *Leg) bool { return leg != nil && leg.queue.Len() > 0 })
}

// Send takes a cell with a Route, and sends it as its class says. It returns
// false if it had to drop the cell, because limit cells are waiting already.
func (f *Fan) Send(c *cell.Cell, limit int) bool {
	if !c.Bulk && f.sendChat(c) {
		return true
	}
	if f.waiting.Len() >= limit {
		f.Endpoint.Cells.Free(c)
		return false
	}
	f.waiting.Push(c)
	f.deal()
	return true
}

// sendChat uses the first legs in rank, of those that answer if any does.
// It declines a cell that must go as bulk.
func (f *Fan) sendChat(c *cell.Cell) bool {
	route, answering := split.Route(c.Route), f.Answering()
	var chosen [split.Legs]*Leg
	n := 0
	for _, slot := range f.clearFirst(f.rank(route), route) {
		leg := f.legs[slot]
		if leg != nil && n < route.Copies() && (!answering || leg.Link.Silence() == 0) {
			chosen[n] = leg
			n++
		}
	}
	if n == 0 || !chosen[0].Link.TakesAsChat(&chosen[0].queue, c) {
		return false
	}
	for i := n - 1; i >= 0; i-- {
		twin := c
		if i > 0 {
			twin = f.Endpoint.Cells.Clone(c)
			twin.Route = split.Route{} // only the first copy moves
		}
		twin.Circuit = chosen[i].Circuit
		chosen[i].Link.SendChat(cmp.Or(chosen[i].Shared, &chosen[i].queue), twin)
	}
	return true
}

// rank is the sender's. If that has none, it goes by
// nearness to this relay: a middle close to either end adds little to a path.
func (f *Fan) rank(route split.Route) (slots [split.Legs]int) {
	for place := range slots {
		slots[place] = route.Rank(place)
	}
	distance := func(slot int) time.Duration {
		if leg := f.legs[slot]; leg != nil && leg.Link.Open() && leg.Link.RoundTrip() > 0 && !route.Avoids(slot) {
			return leg.Link.RoundTrip()
		}
		return clock.Never
	}
	if !route.Ranked() {
		slices.SortStableFunc(slots[:], func(a, b int) int { return cmp.Compare(distance(a), distance(b)) })
	}
	return slots
}

// clearFirst puts first the best leg at which chat has not backed up. The sender would learn
// of that backlog only a round trip later, and meanwhile add to it.
func (f *Fan) clearFirst(slots [split.Legs]int, route split.Route) [split.Legs]int {
	for place, slot := range slots {
		leg := f.legs[slot]
		if leg != nil && leg.Link.Silence() == 0 && (place == 0 || !route.Avoids(slot)) && leg.Link.ChatBacklog(&leg.queue) < chatBacklog {
			copy(slots[1:], slots[:place])
			slots[0] = slot
			break
		}
	}
	return slots
}

// Answering reports whether any leg's link answers.
func (f *Fan) Answering() bool {
	for _, leg := range f.legs {
		if leg != nil && leg.Link.Silence() == 0 {
			return true
		}
	}
	return false
}

// Rescue copies a cell that is stuck on a silent link to another leg, once.
func (f *Fan) Rescue(stuck *cell.Cell) (copied bool) {
	if stuck.Route == (split.Route{}) || !f.Answering() {
		return false
	}
	c := f.Endpoint.Cells.Clone(stuck)
	stuck.Route = split.Route{}
	if c.Bulk || !f.sendChat(c) {
		f.waiting.PushFront(c)
		f.deal()
	}
	return true
}

// Refill deals waiting cells to the legs that have room.
func (f *Fan) Refill() {
	f.deal()
	if f.waiting.Len() == 0 && f.Source != nil {
		f.Source.Refill()
	}
}

func (f *Fan) deal() {
	for f.waiting.Len() > 0 {
		weights := f.weights(f.waiting.Front().Route)
		if f.runLeft == 0 || weights[f.runSlot] == 0 {
			slot := f.splitter.Peek(weights)
			if slot < 0 {
				now := f.Endpoint.Now()
				f.blockedSince, f.blockedAt = now-f.blockedFor(), now
				return
			}
			f.runSlot, f.runLeft = slot, f.legs[slot].train()
		}
		leg := f.legs[f.runSlot]
		if leg.queue.Len() >= freeDepth && !leg.Link.Held() {
			return
		}
		f.runLeft--
		f.splitter.Deal(weights, f.runSlot)
		c := f.waiting.Pop()
		c.Circuit = leg.Circuit
		leg.Link.SendBulk(&leg.queue, c)
	}
}

// weights gives a weight to each leg that answers, is wanted and has room. Chat that has become bulk
// keeps to the first of them in rank. Only if no leg both answers and is wanted do the others count.
func (f *Fan) weights(route split.Route) (open [split.Legs]int) {
	var usable [split.Legs]bool
	answering, wanted := f.Answering(), false
	for slot, leg := range f.legs {
		usable[slot] = leg != nil && (!answering || leg.Link.Silence() == 0)
		wanted = wanted || usable[slot] && !route.Avoids(slot)
	}
	for slot := range usable {
		usable[slot] = usable[slot] && (!wanted || !route.Avoids(slot))
	}
	if route.HasDetours() {
		f.spareDetours(route, &usable)
	}
	for place := range split.Legs {
		if slot := route.Rank(place); usable[slot] && !f.legs[slot].full() {
			open[slot] = f.legs[slot].weight()
			if route.Ranked() {
				break
			}
		}
	}
	return open
}

// spareDetours rules out the legs whose detour is longer than the wait for the others. Slow relays
// stay in, since they carry their share only if every transfer uses them.
func (f *Fan) spareDetours(route split.Route, usable *[split.Legs]bool) {
	const slowRelay = 5e6 // bits a second
	nearest, rate := clock.Never, 1.0
	for slot, leg := range f.legs {
		if usable[slot] {
			nearest, rate = min(nearest, route.Detour(slot)), rate+leg.Link.Rate(link.Bulk)
		}
	}
	wait := max(f.blockedFor(), time.Duration(float64(f.waiting.Len()*link.MaxPacket)/rate*float64(time.Second)))
	for slot, leg := range f.legs {
		usable[slot] = usable[slot] && (route.Detour(slot)-nearest <= wait || leg.Link.Capacity < slowRelay)
	}
}

func (f *Fan) blockedFor() time.Duration {
	const lull = 100 * time.Millisecond
	if now := f.Endpoint.Now(); now-f.blockedAt <= lull {
		return now - f.blockedSince
	}
	return 0
}
