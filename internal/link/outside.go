package link

import (
	"time"

	"lanternpost/internal/pace"
)

// outsideBurst is what a connection may receive ahead of its grant: any small message.
const outsideBurst = 16 << 10

// Outside is a connection that shares the access link but is no Link: an exit's
// TCP connection to a destination. The zero value is ready.
type Outside struct {
	inflow pace.Inflow
	bucket pace.Bucket
	held   bool
}

// SentOutside counts bytes that went out beside the links, and returns how long
// their sender should wait before it sends more.
func (e *Endpoint) SentOutside(n int) time.Duration {
	e.access.egress.Carried(n)
	e.spend(n)
	return e.scheduler.bucket.Reaches(0, e.access.outRate()) - e.now
}

// ReceivedOutside counts bytes that came in on o. It returns o's grant in bytes a
// second, and how long the reader must wait to keep to it.
func (e *Endpoint) ReceivedOutside(o *Outside, n int) (grant float64, wait time.Duration) {
	bulk := &e.access.intakes[bulkLane]
	grant = bulk.Grant(&o.inflow, pace.WholeCircuit)
	depth := outsideBurst + grant*(3*paceGrid).Seconds()
	rested := o.bucket.Refill(e.now, grant, depth) >= depth
	o.bucket.Take(n)
	if due := o.bucket.Reaches(0, grant); due > e.now {
		wait = onPaceGrid(due) - e.now
	}
	o.held = wait > 0 || o.held && !rested
	e.Counters.BytesIn += uint64(n)
	e.access.ingress.Carried(n)
	bulk.Count(e.now, &o.inflow, n, pace.WholeCircuit, o.held)
	return grant, wait
}
