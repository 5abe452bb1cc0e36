package link

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/pace"
)

// Queue holds one circuit's cells for one link, and must never serve another. It must not be copied.
type Queue struct {
	// Source, if set, is called whenever a cell that had to wait has left, or the link becomes held.
	Source interface{ Refill() }
	flows  [classes]flow
	meter  pace.Meter
	link   *Link // set while it may have chat
}

// Len returns the number of cells waiting.
func (q *Queue) Len() int { return q.flows[Chat].cells.Len() + q.flows[Bulk].cells.Len() }

// Backlog returns how long the link will take over q's bulk. A link that has only just been
// held back counts on more than its rate, since a first grant is cautious.
func (l *Link) Backlog(q *Queue) time.Duration {
	const rampUp = 4
	if !l.keyed || l.repair.probes > 0 {
		return clock.Never
	}
	rate := l.Rate(Bulk)
	if l.endpoint.now-l.out.heldAt < grantLife {
		rate = max(rate, min(rampUp*rate, float64(l.Capacity)/8))
	}
	return time.Duration(float64(q.Len()*l.out.circuits()*MaxPacket) / rate * float64(time.Second))
}

// TakesAsChat reports whether c may go ahead of bulk, and if so counts it. It may if its sender marked it
// as chat, while its circuit is sparse or takes little more than the link could send as bulk. So on a
// full line, at either end, the busiest give way.
func (l *Link) TakesAsChat(q *Queue, c *cell.Cell) bool {
	const bulkShares = 6 // in a line, of which the Meter allows a quarter
	if c.Bulk {
		return false
	}
	line := min(l.endpoint.lineForChat(), l.carried(Chat), bulkShares*l.Rate(Bulk))
	return q.meter.Chat(l.endpoint.now, line, c.Len())
}

// Cancel empties q and hands back its bulk. Its chat is still sent, since it may say why the circuit has ended.
func (q *Queue) Cancel() (bulk cell.FIFO) {
	q.flushChat()
	bulk = q.flows[Bulk].cells
	q.flows[Bulk].leave()
	*q = Queue{meter: q.meter}
	return bulk
}

// flushChat hands q's chat to its link.
func (q *Queue) flushChat() {
	f := &q.flows[Chat]
	for f.cells.Len() > 0 {
		q.link.out.first[Chat].Push(f.cells.Pop())
	}
	f.leave()
}

// Discard empties q.
func (e *Endpoint) Discard(q *Queue) { e.Cells.FreeAll(new(q.Cancel())) }

func (q *Queue) refill() {
	if q.Source != nil {
		q.Source.Refill()
	}
}

// flow is one class of a Queue. A link knows it only while it has cells, so it keeps no ended circuit alive.
type flow struct {
	cells          cell.FIFO
	queue          *Queue
	ring           *ring
	next, previous *flow
	// shared says that it has cells of several circuits.
	shared bool
	// idleAt is the turn from which it counts as new.
	idleAt uint64
}

// promote moves one circuit's cells to the back of another queue.
func (f *flow) promote(circuit uint32, to *cell.FIFO) {
	if !f.shared && f.cells.Front().Circuit != circuit {
		return
	}
	for range f.cells.Len() {
		if c := f.cells.Pop(); c.Circuit == circuit {
			to.Push(c)
		} else {
			f.cells.Push(c)
		}
	}
	if f.cells.Len() == 0 {
		f.leave()
	}
}

func (f *flow) leave() {
	r := f.ring
	if r == nil {
		return
	}
	r.size--
	f.previous.next, f.next.previous = f.next, f.previous
	if r.size == 0 {
		r.first = nil
	} else if r.first == f {
		r.first = f.next
	}
	f.ring, f.next, f.previous = nil, nil, nil
}

// ring is a fair queue: flows send a cell each in turn, and one that has sat out a whole round goes first (RFC 8290).
type ring struct {
	first *flow
	size  int
	turns uint64
}

func (r *ring) push(q *Queue, class Class, c *cell.Cell) {
	f := &q.flows[class]
	f.shared = f.cells.Len() > 0 && (f.shared || f.cells.Front().Circuit != c.Circuit)
	f.cells.Push(c)
	if f.ring != nil {
		return
	}
	if r.first == nil {
		r.first, f.previous = f, f
	}
	f.queue, f.ring, f.next, f.previous = q, r, r.first, r.first.previous
	f.previous.next, f.next.previous = f, f
	r.size++
	if r.turns >= f.idleAt {
		r.first = f
	}
}

// advance ends the first flow's turn, and returns its Queue.
func (r *ring) advance() *Queue {
	f := r.first
	r.first = f.next
	r.turns++
	if f.cells.Len() == 0 {
		f.idleAt = r.turns + uint64(r.size)
		f.leave()
	}
	return f.queue
}

// all yields the flows. It stops early if the next one leaves meanwhile.
func (r *ring) all(yield func(*flow) bool) {
	for f, left := r.first, r.size; left > 0 && f.ring == r; left-- {
		next := f.next
		if !yield(f) {
			return
		}
		f = next
	}
}
