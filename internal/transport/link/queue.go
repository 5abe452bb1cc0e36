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

// Backlog returns how long the link will take over q's bulk.
func (l *Link) Backlog(q *Queue) time.Duration {
	if !l.keyed || l.repair.probes > 0 {
		return clock.Never
	}
	return time.Duration(float64(q.Len()*l.out.circuits()*MaxPacket) / l.Rate(Bulk) * float64(time.Second))
}

// ChatBacklog returns how long the link's rate will hold back q's chat.
func (l *Link) ChatBacklog(q *Queue) time.Duration { return l.chatWait(q.flows[Chat].cells.Len()) }

func (l *Link) chatWait(cells int) time.Duration {
	if !l.out.held[Chat] {
		return 0
	}
	return time.Duration(float64(cells*l.out.rings[Chat].size*MaxPacket) / l.turnRate() * float64(time.Second))
}

// TakesAsChat reports whether c may go ahead of bulk, and if so counts it. It may if its sender marked it
// as chat, while its circuit is sparse or takes little more than the link could send as bulk. So on a
// full line, at either end, the busiest give way. A node that sheds has next to no bulk, in which they would starve.
func (l *Link) TakesAsChat(q *Queue, c *cell.Cell) bool {
	const bulkShares = 6 // in a line, of which the Meter allows a quarter
	// A circuit with this much bulk waiting has its share of the line there, and must not have another as chat.
	const backedUp = 100 * time.Millisecond
	if c.Bulk {
		return false
	}
	if l.Sheds() {
		return q.meter.Talk(l.endpoint.now, c.Len())
	}
	line := min(l.endpoint.lineForChat(), l.carried(Chat), bulkShares*l.Rate(Bulk))
	if q.flows[Bulk].cells.Len() > 0 && l.Backlog(q) >= backedUp {
		line = 0
	}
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

// DropChat drops q's chat, which Cancel would send ahead of all other circuits'.
func (l *Link) DropChat(q *Queue) {
	f := &q.flows[Chat]
	l.release(&f.cells)
	f.leave()
}

// Discard empties q.
func (e *Endpoint) Discard(q *Queue) { e.Cells.FreeAll(new(q.Cancel())) }

func (q *Queue) refill() {
	if q.Source != nil {
		q.Source.Refill()
	}
}
