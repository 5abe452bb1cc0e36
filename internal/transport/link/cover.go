package link

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/cell"
)

// On a sparse link each receipt would draw a report of its own. But if a packet is the first to report on one of the peer's, the peer's
// timer covers it: were it lost, the peer would probe, and no later than we would have. So it asks for no report, and is kept only until
// that probe would have come. Any later packet may stop the peer's timer, and so must ask.

// coverSlack is how late the peer's probe may be. After that, the circuit's ends repair the loss.
const coverSlack = 750 * time.Millisecond

// mayCover reports whether cells can go in a covered packet.
func (l *Link) mayCover(cells *cell.FIFO) bool {
	e, in, rep, c := l.endpoint, &l.in, &l.repair, cells.Front()
	answers := l.Answers && in.unacked > 0 && rep.flight.Len() == 0 && cells.Len() == 1 && c.Kind == cell.Data && !c.Bulk && c.Len() <= MaxPacket/2
	return answers && len(in.older) == 0 && rep.smoothed != 0 && rep.probes == 0 && !l.lostLately() && l.move == nil && !l.tunnelled &&
		!l.out.held[Chat] && e.chatCells < e.Cells.ChatLimit()/4
}

// coverEnds returns when a packet that is about to be covered may be forgotten.
func (l *Link) coverEnds() clock.Time {
	return clock.Lazy(max(l.in.ackBy, l.endpoint.now) + 2*l.repair.smoothed + coverSlack)
}

// uncover takes the wait that the next packet would ask for, and returns the one that it must.
func (l *Link) uncover(wait time.Duration) time.Duration {
	if rep := &l.repair; rep.covered {
		if wait == noAnswer {
			wait = l.ackWait(false)
		}
		rep.covered, rep.flight.At(0).ackDue = false, l.endpoint.now+wait
		l.wakeBy(l.probeAt())
	}
	return wait
}

// doubtCover follows a report that lacks the covered packet, which is lost unless the two have crossed.
func (l *Link) doubtCover() {
	rep := &l.repair
	if p := rep.flight.At(0); l.endpoint.readUntil > p.at+rep.smoothed+4*rep.variation+l.endpoint.tick() {
		rep.covered, rep.lastLost, rep.newestLost = false, p.counter, p.counter
		l.lose(p)
		l.resend(p)
	}
}

// endCover forgets the covered packet, or sets the timer for that.
func (l *Link) endCover() {
	if rep := &l.repair; l.missed(rep.flight.At(0).ackDue) {
		p := rep.flight.Pop()
		rep.covered = false
		rep.count(&p.cells, -1)
		l.release(&p.cells)
	}
}
