package link

import (
	"time"

	"lanternpost/internal/transport/pace"
)

// outsideBurst is what a connection may receive ahead of its grant: any small message.
const outsideBurst = 16 << 10

// TCPSegment is the payload of a full TCP packet on an ordinary network.
const TCPSegment = 1448

// Outside is a connection that shares the access link but is no Link: an exit's
// TCP connection to a destination. The zero value is ready.
type Outside struct {
	inflow pace.Inflow
	bucket pace.Bucket
	held   bool
}

// withHeaders returns what n bytes of TCP take on the wire, and what their
// acknowledgements take the other way.
func withHeaders(n int) (data, acks int) {
	const headers = 52
	overhead := (n + TCPSegment - 1) / TCPSegment * headers
	return n + overhead, overhead / 2
}

func (e *Endpoint) countOutside(out, in int) {
	e.access.egress.Carried(out)
	e.access.ingress.Carried(in)
	e.Counters.BytesIn += uint64(in)
	e.spend(out)
	if e.access.probing(e.now) { // otherwise chat would wait for uploads
		e.sentUnscheduled(out)
	}
}

// SentOutside counts bytes written to a connection, and returns how long their
// writer should wait before it writes more.
func (e *Endpoint) SentOutside(n int) time.Duration {
	n, acks := withHeaders(n)
	e.countOutside(n, acks)
	e.access.intakes[quietLane].Count(e.now, &e.access.outsideAcks, acks, 1, false)
	return e.scheduler.link.Reaches(0, e.access.outRate()) - e.now
}

// ReceivedOutside counts bytes read from o. It returns o's grant in bytes a
// second, and how long the reader must wait to keep to it.
func (e *Endpoint) ReceivedOutside(o *Outside, n int) (grant float64, wait time.Duration) {
	n, acks := withHeaders(n)
	e.countOutside(acks, n)
	bulk := &e.access.intakes[bulkLane]
	grant = bulk.Grant(&o.inflow, pace.WholeCircuit)
	depth := outsideBurst + grant*(3*paceGrid).Seconds()
	rested := o.bucket.Refill(e.now, grant, depth) >= depth
	o.bucket.Take(n)
	if due := o.bucket.Reaches(0, grant); due > e.now {
		wait = onGrid(due, paceGrid) - e.now
	}
	o.held = wait > 0 || o.held && !rested
	bulk.Count(e.now, &o.inflow, n, pace.WholeCircuit, o.held)
	return grant, wait
}
