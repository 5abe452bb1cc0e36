package link

import (
	"math"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/pace"
)

const (
	// InboundShare and outboundShare are how much of its access link a node plans to use.
	InboundShare, outboundShare = 0.99, 0.99
	// allowedQueue keeps a saturated inbound link from running dry between bursts.
	allowedQueue = 6 * time.Millisecond
	// allowedDebt is how far an exit's uploads may run ahead of its outbound link.
	allowedDebt = 100 * time.Millisecond
	// drainTime is how quickly grants remove a queue that has formed all the same.
	drainTime = 200 * time.Millisecond
	// fairFloor is the least that a backlogged leg should get: a quarter of 250 kbit/s.
	fairFloor    = 250e3 / 8 / pace.WholeCircuit
	strainMemory = time.Second
)

// access is the node's view of its own access link.
type access struct {
	egress, ingress pace.Limiter
	processor       pace.Governor
	intakes         [lanes]pace.Intake
	outsideAcks     pace.Inflow
	updatedAt       clock.Time
	leastQueue      time.Duration // of the packets since then; negative if none came
	probedAt        clock.Time
	probeEnds       clock.Time
	strain          float64 // the recent share of the time spent overloaded
}

// SetBandwidth sets the access link's rate in bits a second. Zero means unknown.
func (e *Endpoint) SetBandwidth(bits int64) {
	e.access.egress.SetCeiling(float64(bits) / 8)
	e.access.ingress.SetCeiling(float64(bits) / 8)
}

// Bandwidth returns the rate that the node now plans to send, in bytes a second.
func (e *Endpoint) Bandwidth() float64 { return e.access.outRate() }

func (a *access) outRate() float64 { return outboundShare * a.egress.Rate() }

// ProcessorShare returns the part of the link that bulk may use. It is under 1 while
// the node is short of CPU.
func (e *Endpoint) ProcessorShare() float64 { return e.access.processor.Share() }

// bulkRate is what the processor lets bulk send.
func (a *access) bulkRate() float64 { return a.processor.Share() * a.outRate() }

// waited takes how long a packet lay unread. A probe is meant to find the processor's limit too.
func (a *access) waited(now clock.Time, wait time.Duration) {
	if a.probing(now) {
		a.processor = pace.Governor{}
		return
	}
	a.processor.Observe(now, wait)
}

func (a *access) arrived(now clock.Time, link uint32, size int, queue time.Duration) {
	a.ingress.Carried(size)
	a.ingress.Observe(now, link, queue)
	if a.leastQueue < 0 || queue < a.leastQueue {
		a.leastQueue = queue
	}
}

// update gives quiet traffic what it wants of the inbound link, and bulk the rest.
func (a *access) update(now clock.Time, s *scheduler) {
	elapsed := now - a.updatedAt
	if elapsed < pace.IntakePeriod {
		return
	}
	capacity := InboundShare * a.ingress.Rate()
	quiet, bulk := &a.intakes[quietLane], &a.intakes[bulkLane]
	quiet.Update(now, a.quietShare(now)*a.ingress.QuietRate())
	// An exit's uploads leave at once, so only its grants can hold them to the outbound link.
	debt := s.link.Reaches(0, a.outRate()) - now
	drain := capacity * float64(max(a.leastQueue-allowedQueue, debt-allowedDebt, 0)) / float64(drainTime)
	room := max(capacity-quiet.Demand()-drain, capacity*(1-a.quietShare(now))/2)
	bulk.Update(now, min(room, a.processor.Share()*capacity))
	a.updatedAt, a.leastQueue = now, -1

	// Bulk fills any link by nature, so a full link alone is no overload.
	strained := quiet.Demand() > 0.8*capacity
	if now-a.probedAt > strainMemory { // a probe fills the link on purpose
		strained = strained || s.ready[quietClass].Len() > 0 || bulk.Level() < fairFloor || a.bulkRate() < fairFloor*float64(s.bulkWeight())
	}
	a.strain *= math.Exp(-float64(elapsed) / float64(strainMemory))
	if strained {
		a.strain += float64(min(elapsed, 2*pace.IntakePeriod)) / float64(strainMemory)
	}
}

// Overloaded reports whether, for some time now, quiet traffic has been waiting
// or backlogged circuits have been getting less than a floor.
func (e *Endpoint) Overloaded() bool {
	return e.access.strain > 0.6 && e.now-e.access.updatedAt < strainMemory
}

// count books a packet's bytes to the lanes of the inbound link.
func (l *Link) count(r *report, bytes [lanes]int) {
	a, now := &l.endpoint.access, l.endpoint.now
	if bytes[quietLane] > 0 {
		a.intakes[quietLane].Count(now, &l.in.inflows[quietLane], bytes[quietLane], l.quietWeight(), r.held[quietLane])
	}
	if bytes[bulkLane] > 0 {
		a.intakes[bulkLane].Count(now, &l.in.inflows[bulkLane], bytes[bulkLane], l.weight(r.weight), r.held[bulkLane])
		if l.Probe {
			l.probed()
		}
	}
}

func (l *Link) grants() [lanes]float64 {
	a := &l.endpoint.access
	return [lanes]float64{
		a.intakes[quietLane].Grant(&l.in.inflows[quietLane], 1),
		a.intakes[bulkLane].Grant(&l.in.inflows[bulkLane], l.weight(1)),
	}
}
