package link

import (
	"time"

	"lanternpost/internal/clock"
	"lanternpost/internal/deque"
	"lanternpost/internal/pace"
)

// paceGrid lines up pacing deadlines, so that links share a wake-up.
const paceGrid = 2 * time.Millisecond

// quietOverdraft is how far quiet cells may run ahead of the outbound link.
const quietOverdraft = 10 * time.Millisecond

func onPaceGrid(t clock.Time) clock.Time { return (t/paceGrid + 1) * paceGrid }

// Classes are served in this order, each only when those before it are empty.
const (
	quietClass = iota
	probeClass
	bulkClass
	classes
)

// scheduler shares the node's outbound link. It paces just under capacity, so
// that the queue forms here, where quiet cells can pass it.
type scheduler struct {
	// All traffic is charged to bucket, but quiet traffic waits only for its own.
	bucket, quiet pace.Bucket
	ready         [classes]deque.Deque[*Link]
	turn          int // packets that the first bulk link has sent in its turn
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

// Transmit sends until nothing is ready or the outbound link is full, and
// returns when it should run again. Unlock calls it.
func (e *Endpoint) Transmit() clock.Time {
	s, wake := &e.scheduler, clock.Never
	for class := 0; class < classes; {
		ready := &s.ready[class]
		if ready.Len() == 0 {
			class++
			continue
		}
		lane, bucket, rate, tokens := bulkLane, &s.bucket, e.access.outRate(), e.tokens()
		if class == quietClass {
			rate = outboundShare * e.access.quietShare(e.now) * e.access.egress.QuietRate()
			lane, bucket, tokens = quietLane, &s.quiet, s.quiet.Refill(e.now, rate, 4*MaxPacket+rate*quietOverdraft.Seconds())
		}
		if tokens <= 0 {
			if wake = min(wake, onPaceGrid(bucket.Reaches(0, rate))); class != quietClass || s.ready[probeClass].Len() == 0 {
				return wake
			}
			class = probeClass
			continue
		}
		l := *ready.At(0)
		size := l.sendPacket(lane)
		sent := size > 0
		if class == quietClass {
			s.quiet.Take(size)
		} else if class == bulkClass {
			if s.turn++; sent && s.turn < min(l.weight(l.out.queues.Len()), maxWeight) {
				continue
			}
			s.turn = 0
		}
		ready.Pop()
		if l.out.listed[lane] = false; sent {
			l.offerLane(lane)
		}
		class = quietClass // a refill may have queued a quiet cell
	}
	return wake
}

// bulkWeight is the weight of the links whose bulk waits for the node.
func (s *scheduler) bulkWeight() (total int) {
	for i := range s.ready[bulkClass].Len() {
		l := *s.ready[bulkClass].At(i)
		total += l.weight(l.out.queues.Len())
	}
	return total
}

// tokens returns how many bytes the outbound link has room for.
func (e *Endpoint) tokens() float64 {
	rate := e.access.outRate()
	return e.scheduler.bucket.Refill(e.now, rate, MaxPacket+rate*(2*paceGrid).Seconds())
}

func (e *Endpoint) spend(size int) {
	e.tokens()
	e.Counters.BytesOut += uint64(size)
	e.scheduler.bucket.Take(size)
}
