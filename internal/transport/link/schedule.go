package link

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/pace"
	"lanternpost/internal/transport/udp"
)

const (
	// paceGrid lines up pacing deadlines, so that links share a wake-up.
	paceGrid = 2 * time.Millisecond
	// chatPerBulk leaves bulk enough to keep its circuits alive.
	chatPerBulk = 9
	// chatOverdraft is how far chat may run ahead of the outbound line.
	chatOverdraft = 10 * time.Millisecond
)

func onGrid(t clock.Time, grid time.Duration) clock.Time { return (t/grid + 1) * grid }

// tick is about how often the node gets to send: on the grid, or less often if it naps or waits
// for a CPU. A bucket holds a few ticks' worth, or the node could not keep up its rate.
func (e *Endpoint) tick() time.Duration {
	return min(max(3*e.access.lateness/2, paceGrid), udp.LongestNap)
}

// Class is a kind of traffic. Chat goes first, then the bulk of links that are Measuring, then other bulk.
type Class int

// Chat and Bulk each have a queue and a grant on every link. Measuring is a level of Bulk.
const (
	Chat Class = iota
	Bulk
	Measuring

	classes, levels = 2, 3
)

// client is a Link or an External, as the scheduler sees it.
type client interface {
	// send sends once, and returns how many bytes, and whether it may have more.
	send(e *Endpoint, level Class) (size int, more bool)
	// endTurn says that it is no longer listed.
	endTurn(level Class, sent bool)
}

// scheduler shares the node's outbound line, by weighted fair turns at each level. It
// paces just under the line's rate, so that the queue forms here, where chat can pass it.
type scheduler struct {
	// All traffic is charged to line, but chat waits only for its own bucket.
	line, chat pace.Bucket
	ready      [levels]turns
	legs       [levels]int // the weights of those that are ready
	sent       [levels]int // bytes, in the turn that is under way
	closed     bool
	// owed is the part of chat's bytes that waiting bulk has yet to get.
	owed int
	// drainedAt is when the host's own queue has room again.
	drainedAt clock.Time
}

func (s *scheduler) list(level Class, t *turn, c client, weight int, share float64) {
	t.client, t.weight, t.share = c, weight, share
	s.ready[level].add(t)
	s.legs[level] += weight
}

// level is where the scheduler puts one of the link's classes.
func (l *Link) level(class Class) Class {
	if class == Bulk && l.Measuring {
		return Measuring
	}
	return class
}

// offer lists the link for the classes in which it has something to send.
func (l *Link) offer() {
	l.offerClass(Chat)
	l.offerClass(Bulk)
}

func (l *Link) offerClass(class Class) {
	if !l.out.listed[class] && l.maySend(class) {
		l.out.listed[class] = true
		l.noteCold()
		ring := &l.out.rings[class]
		weight := min(l.weight(class, ring.size), maxWeight)
		l.endpoint.scheduler.list(l.level(class), &l.out.turns[class], l, weight, min(float64(weight)*ring.factor(), l.mostShare()))
	}
}

// weight is a link's share of a class, in legs, given how many of its circuits have cells waiting.
func (l *Link) weight(class Class, circuits int) int {
	const mostFromOneUser = 2
	switch {
	case class == Chat && !l.Whole: // it takes one leg
		return pace.WholeCircuit * max(circuits, 1)
	case class == Bulk && l.Measuring:
		return 1 << 14
	case l.Whole:
		return pace.WholeCircuit * min(max(circuits, 1), mostFromOneUser)
	}
	return max(circuits, 1)
}

// mostShare keeps a Precedence from getting a link more than any number of circuits could.
func (l *Link) mostShare() float64 { return float64(min(l.weight(Bulk, maxWeight), maxWeight)) }

func (l *Link) send(_ *Endpoint, level Class) (size int, more bool) {
	size = l.sendPacket(min(level, Bulk))
	return size, size > 0 && level != Measuring
}

func (l *Link) endTurn(level Class, sent bool) {
	class := min(level, Bulk)
	l.out.listed[class] = false
	if sent {
		l.offerClass(class)
	}
}

// quantum is the turn of one leg. A fast node's is longer for bulk, and a busy node's for chat, so that trains stay whole.
func (e *Endpoint) quantum(level Class) int {
	switch {
	case level == Chat && e.ShortOfCPU() && e.lineForChat() > 0:
		return 2 * MaxPacket
	case level == Chat:
		return MaxPacket / 16
	}
	return min(max(int(e.access.out.Rate()*trainTime.Seconds())/MaxPacket, 1), mostTrain) * MaxPacket
}

// Transmit sends until nothing is ready or the outbound line is full, and
// returns when it should run again. Unlock calls it.
func (e *Endpoint) Transmit() clock.Time {
	e.warmSenders()
	for {
		level, wake := e.nextLevel()
		if wake > e.now {
			return wake
		}
		e.serve(level)
	}
}

// nextLevel returns the level that may send first, and when.
func (e *Endpoint) nextLevel() (level Class, at clock.Time) {
	ready, chatAt := &e.scheduler.ready, clock.Never
	if ready[Chat].Len() > 0 {
		chatAt = e.chatRoomAt()
	}
	switch {
	case e.scheduler.owed > 0 && ready[Bulk].Len() > 0:
		return Bulk, e.now
	case chatAt <= e.now:
	case ready[Measuring].Len()+ready[Bulk].Len() == 0:
	case e.access.originates && e.now-e.readUntil > mostUnread && !e.scheduler.closed: // uploads take only the CPU that reading leaves
		return Chat, e.now + time.Microsecond
	case ready[Measuring].Len() > 0:
		return Measuring, min(chatAt, e.lineRoomAt())
	case e.now < e.access.bulkPausedUntil && !e.scheduler.closed:
		return Bulk, min(chatAt, e.access.bulkPausedUntil)
	default:
		return Bulk, min(chatAt, e.lineRoomAt())
	}
	return Chat, chatAt
}

// serve lets the first in a level's turn send once.
func (e *Endpoint) serve(level Class) {
	s := &e.scheduler
	first := s.ready[level].first()
	size, more := first.send(e, level)
	e.Counters.Out[level] += uint64(size)
	if level == Chat {
		s.chat.Take(size)
		if s.ready[Bulk].Len() > 0 {
			s.owed += size / chatPerBulk
		}
	} else if s.owed > 0 {
		s.owed = max(s.owed-size, -MaxPacket)
	}
	s.sent[level] += size
	if !more || s.sent[level] >= first.weight*e.quantum(level) {
		s.ready[level].end(s.sent[level])
		s.sent[level] = 0
		s.legs[level] -= first.weight
		first.endTurn(level, size > 0)
	}
}

func (e *Endpoint) lineRoomAt() clock.Time {
	rate := outboundShare * e.access.out.Rate()
	if e.now < e.access.bulkPausedUntil {
		rate = outboundShare * e.access.bandwidth
	}
	return e.roomAt(&e.scheduler.line, rate, MaxPacket+rate*(2*e.tick()).Seconds())
}

func (e *Endpoint) chatRoomAt() clock.Time {
	rate := e.access.chatRate(e.now, &e.access.out)
	return e.roomAt(&e.scheduler.chat, rate, 4*MaxPacket+rate*max(chatOverdraft, 2*e.tick()).Seconds())
}

// roomAt refills a bucket, and returns when it has tokens: now, or on the grid.
func (e *Endpoint) roomAt(b *pace.Bucket, rate, depth float64) clock.Time {
	drainedAt := e.scheduler.drainedAt
	if b.Refill(e.now, rate, depth) > 0 && e.now >= drainedAt || e.scheduler.closed {
		return e.now
	}
	return onGrid(max(b.Reaches(0, rate), drainedAt), paceGrid)
}

func (e *Endpoint) spend(size int) {
	e.lineRoomAt()
	e.scheduler.line.Take(size)
	e.Counters.BytesOut += uint64(size)
}

// sentUnscheduled books a packet that could not wait for the scheduler. It comes out of
// chat's part, or a line that is full of chat would overflow with its acknowledgements.
func (e *Endpoint) sentUnscheduled(size int) {
	e.chatRoomAt()
	e.scheduler.chat.Take(size)
	e.Counters.Out[Chat] += uint64(size)
}
