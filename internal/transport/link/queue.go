package link

import "lanternpost/internal/transport/cell"

// Queue holds one circuit's bulk cells for one link. It must not be copied.
type Queue struct {
	// Source, if set, is called whenever a cell has left, or the link becomes held.
	Source interface{ Refill() }
	cells  cell.FIFO
	// A link knows a Queue only while it has cells, so it keeps no ended circuit alive.
	ring           *ring
	next, previous *Queue
}

// Len returns the number of cells waiting.
func (q *Queue) Len() int { return q.cells.Len() }

// Cancel empties q and hands back its cells.
func (q *Queue) Cancel() (cells cell.FIFO) {
	q.leave()
	cells, q.cells, q.Source = q.cells, cell.FIFO{}, nil
	return cells
}

// Discard empties q.
func (e *Endpoint) Discard(q *Queue) { e.Cells.FreeAll(new(q.Cancel())) }

func (q *Queue) refill() {
	if q.Source != nil {
		q.Source.Refill()
	}
}

func (q *Queue) leave() {
	r := q.ring
	if r == nil {
		return
	}
	r.size--
	q.previous.next, q.next.previous = q.next, q.previous
	if r.size == 0 {
		r.first = nil
	} else if r.first == q {
		r.first = q.next
	}
	q.ring, q.next, q.previous = nil, nil, nil
}

// ring is the queues that take turns on a link.
type ring struct {
	first *Queue
	size  int
}

func (r *ring) Len() int { return r.size }

// add gives q the last turn, unless it has one.
func (r *ring) add(q *Queue) {
	if q.ring != nil {
		return
	}
	if r.first == nil {
		r.first, q.previous = q, q
	}
	q.ring, q.next, q.previous = r, r.first, r.first.previous
	q.previous.next, q.next.previous = q, q
	r.size++
}

// advance ends the first queue's turn, and returns that queue.
func (r *ring) advance() *Queue {
	q := r.first
	r.first = q.next
	if q.Len() == 0 {
		q.leave()
	}
	return q
}

// all yields the queues. It stops early if the next one leaves meanwhile.
func (r *ring) all(yield func(*Queue) bool) {
	for q, left := r.first, r.size; left > 0 && q.ring == r; left-- {
		next := q.next
		if !yield(q) {
			return
		}
		q = next
	}
}
