package link

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/pace"
)

const (
	// crowd is how many circuits make a slow link a matter of waiting for turns, if a round of full packets takes longTurn.
	crowd, longTurn = 8, 2 * time.Second
	// A crowd's rates and queues swing widely, so a link counts as crowded for this long after it was seen to be.
	crowdMemory = 30 * time.Second
	// A circuit repeats whatever is unanswered after this long, however slow its path.
	longestRepeatGap = 8 * time.Second
)

// crowding is what a client's link has lately shown of a crowd.
type crowding struct {
	sent, received turnMeter
	until          clock.Time
	long           pace.Bucket // see shortenTurn
}

// turnMeter follows one direction of a link for a SweepPeriod.
type turnMeter struct {
	bytes  uint32
	fewest uint8 // circuits with cells waiting, that any packet has reported
}

func (m *turnMeter) count(size, waiting int) {
	const plenty = 1 << 30
	if waiting := uint8(min(waiting, maxWeight)); m.bytes == 0 || waiting < m.fewest {
		m.fewest = waiting
	}
	m.bytes = min(m.bytes+uint32(size), plenty)
}

func (m turnMeter) crowded() bool {
	return isCrowd(int(m.fewest), float64(m.bytes)/SweepPeriod.Seconds())
}

func isCrowd(circuits int, rate float64) bool {
	return circuits >= crowd && float64(circuits*MaxPacket) > rate*longTurn.Seconds()
}

// Crowded reports whether many circuits each wait seconds for their turn, at either end of a client's link, or lately did.
func (l *Link) Crowded() bool {
	transfers := l.out.rings[Bulk].size
	return l.endpoint.now < l.crowding.until || transfers >= crowd && isCrowd(transfers, l.Rate(Bulk))
}

func (l *Link) sweepCrowd(now clock.Time) {
	c := &l.crowding
	if c.sent.crowded() || c.received.crowded() {
		c.until = now + crowdMemory
	}
	if first := &l.out.first[Chat]; c.sent.crowded() && first.Len()*MaxPacket > int(c.sent.bytes)*int(crowdMemory/SweepPeriod) {
		// A line that has collapsed can have lost minutes' worth of chat, which would go ahead of every circuit's turn.
		l.keepNewest(first, isLong, 0)
	}
	c.sent, c.received = turnMeter{}, turnMeter{}
}

func isLong(c *cell.Cell) bool  { return c.Kind == cell.Data && c.Len() > MaxPacket/2 }
func isShort(c *cell.Cell) bool { return c.Kind == cell.Data && !isLong(c) }

// outwaitsRepeats reports whether so many cells of one circuit's chat wait among a crowd until their sender repeats them.
// Repeats and their answers then come faster than they leave.
func (l *Link) outwaitsRepeats(cells int) bool {
	return l.Whole && l.out.rings[Chat].size >= crowd && l.chatWait(cells) > longestRepeatGap
}

// shortenTurn drops the long cell of a crowd's next circuit, if that has a short one to keep it alive
// and long ones have had their part of the link. A round of long cells could outlast the circuits' leases.
func (l *Link) shortenTurn() {
	const longPart = 0.25
	f := l.out.rings[Chat].first
	if !l.outwaitsRepeats(1) || countCells(&f.cells, isLong) == 0 || countCells(&f.cells, isShort) == 0 {
		return
	}
	if rate := longPart * l.turnRate(); !l.crowding.long.Allow(l.endpoint.now, rate, MaxPacket+rate, MaxPacket) {
		l.keepNewest(&f.cells, isLong, 0)
	}
}

// dropSuperseded leaves a circuit in a crowd its newest short cells, and lets those leave in one turn with its long one.
func (l *Link) dropSuperseded(q *Queue) {
	const shortCell, leastShort = 256, 2 // bytes, and a question with an answer
	f, ring := &q.flows[Chat], &l.out.rings[Chat]
	if !l.outwaitsRepeats(f.cells.Len()) {
		return
	}
	share := int(l.turnRate() * longestRepeatGap.Seconds() / float64(ring.size))
	l.keepNewest(&f.cells, isLong, share/MaxPacket+1)
	l.keepNewest(&f.cells, isShort, max(share/shortCell, leastShort))
	if ring.first != f {
		f.credit = float32(min(f.cells.Len(), 1+leastShort))
	}
}

// keepNewest drops all but so many of the chat cells that match.
func (l *Link) keepNewest(cells *cell.FIFO, matches func(*cell.Cell) bool, kept int) {
	excess := countCells(cells, matches) - kept
	for range cells.Len() {
		if c := cells.Pop(); excess > 0 && matches(c) {
			excess--
			l.holdChat(-1)
			l.endpoint.drop(c)
		} else {
			cells.Push(c)
		}
	}
}

func countCells(cells *cell.FIFO, matches func(*cell.Cell) bool) (n int) {
	for c := range cells.All {
		if matches(c) {
			n++
		}
	}
	return n
}
