package link

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/deque"
	"lanternpost/internal/transport/pace"
)

const (
	// paceGrid lines up pacing deadlines, so that links share a wake-up.
	paceGrid = 2 * time.Millisecond
	// quietOverdraft is how far quiet cells may run ahead of the outbound link.
	quietOverdraft = 10 * time.Millisecond
	// A node that is short of CPU sends bulk in fewer and longer turns, which cost
	// fewer wake-ups and acknowledgements.
	thriftyGrid, thriftyTurns = 20 * time.Millisecond, 8
)

func onGrid(t clock.Time, grid time.Duration) clock.Time { return (t/grid + 1) * grid }

// Classes are served in this order, each only when those before it are empty or have had their share.
const (
	quietClass = iota
	probeClass
	bulkClass
	classes
)

// scheduler shares the node's outbound link. It paces just under capacity, so
// that the queue forms here, where quiet cells can pass it.
type scheduler struct {
	// All traffic is charged to link, but quiet traffic waits only for its own bucket.
	// Bulk waits for the processor's too.
	link, quiet, processor pace.Bucket
	ready                  [classes]deque.Deque[*Link]
	sent                   [classes]int // packets, by the class's first link in its turn
}

// offer lists the link for the lanes on which it has something to send.
func (l *Link) offer() {
	l.offerLane(quietLane)
	l.offerLane(bulkLane)
}

func (l *Link) offerLane(lane int) {
	if l.out.listed[lane] || !l.maySend(lane) {
		return
	}
	class := bulkClass
	if lane == quietLane {
		class = quietClass
	} else if l.Probe {
		class = probeClass
	}
	l.out.listed[lane] = true
	l.endpoint.scheduler.ready[class].Push(l)
}

// weight is a link's share of bulk: one for each leg that it speaks for.
func (l *Link) weight(circuits int) int {
	const mostFromOneUser = 2
	switch {
	case l.Probe:
		return 1 << 14
	case l.Whole:
		return pace.WholeCircuit * min(max(circuits, 1), mostFromOneUser)
	}
	return max(circuits, 1)
}

// quietWeight is a link's share of chat. One between relays speaks for many users.
func (l *Link) quietWeight() int {
	const betweenRelays = 32
	if l.Whole {
		return 1
	}
	return betweenRelays
}

// Transmit sends until nothing is ready or the outbound link is full, and
// returns when it should run again. Unlock calls it.
func (e *Endpoint) Transmit() clock.Time {
	for {
		class, wake := e.nextClass()
		if wake > e.now {
			return wake
		}
		e.serve(class)
	}
}

// nextClass returns the class that may send first, and when.
func (e *Endpoint) nextClass() (class int, at clock.Time) {
	ready, chatAt := &e.scheduler.ready, clock.Never
	if ready[quietClass].Len() > 0 {
		chatAt = e.quietRoomAt()
	}
	switch {
	case chatAt <= e.now:
	case ready[probeClass].Len() > 0:
		return probeClass, min(chatAt, e.linkRoomAt())
	case ready[bulkClass].Len() > 0:
		return bulkClass, min(chatAt, max(e.linkRoomAt(), e.processorRoomAt()))
	}
	return quietClass, chatAt
}

// serve lets a class's first link send a packet.
func (e *Endpoint) serve(class int) {
	s, lane := &e.scheduler, bulkLane
	if class == quietClass {
		lane = quietLane
	}
	l := *s.ready[class].At(0)
	size := l.sendPacket(lane)
	switch class {
	case quietClass:
		s.quiet.Take(size)
	case bulkClass:
		s.processor.Take(size)
	}
	if s.sent[class]++; size > 0 && s.sent[class] < l.turn(class) {
		return
	}
	s.sent[class] = 0
	s.ready[class].Pop()
	if l.out.listed[lane] = false; size > 0 {
		l.offerLane(lane)
	}
}

// turn is how many packets of a class the link may send in a row.
func (l *Link) turn(class int) int {
	switch class {
	case quietClass:
		return l.quietWeight()
	case probeClass:
		return 1
	}
	packets := min(l.weight(l.out.queues.Len()), maxWeight)
	if l.endpoint.ProcessorShare() < 1 {
		return thriftyTurns * packets
	}
	return packets
}

// bulkWeight is the weight of the links whose bulk waits for the node.
func (s *scheduler) bulkWeight() (total int) {
	for i := range s.ready[bulkClass].Len() {
		l := *s.ready[bulkClass].At(i)
		total += l.weight(l.out.queues.Len())
	}
	return total
}

func (e *Endpoint) linkRoomAt() clock.Time {
	rate := e.access.outRate()
	return e.roomAt(&e.scheduler.link, rate, MaxPacket+rate*(2*paceGrid).Seconds(), paceGrid)
}

func (e *Endpoint) quietRoomAt() clock.Time {
	rate := outboundShare * e.access.quietShare(e.now) * e.access.egress.QuietRate()
	return e.roomAt(&e.scheduler.quiet, rate, 4*MaxPacket+rate*quietOverdraft.Seconds(), paceGrid)
}

func (e *Endpoint) processorRoomAt() clock.Time {
	rate := e.access.bulkRate()
	return e.roomAt(&e.scheduler.processor, rate, MaxPacket+rate*(3*thriftyGrid).Seconds(), thriftyGrid)
}

// roomAt refills a bucket, and returns when it has tokens: now, or on the grid.
func (e *Endpoint) roomAt(b *pace.Bucket, rate, depth float64, grid time.Duration) clock.Time {
	if b.Refill(e.now, rate, depth) > 0 {
		return e.now
	}
	return onGrid(b.Reaches(0, rate), grid)
}

func (e *Endpoint) spend(size int) {
	e.linkRoomAt()
	e.scheduler.link.Take(size)
	e.Counters.BytesOut += uint64(size)
}

// sentUnscheduled books a packet that could not wait for the scheduler. It comes out of
// chat's part, or a link that is full of chat would overflow with its acknowledgements.
func (e *Endpoint) sentUnscheduled(size int) {
	e.quietRoomAt()
	e.scheduler.quiet.Take(size)
}
