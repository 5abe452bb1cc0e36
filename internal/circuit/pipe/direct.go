package pipe

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/flow"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// directPatience ends a direct stream on which the peer has sent nothing.
const directPatience = time.Minute

// Direct is a stream between the two ends of one link, with no layers of its own.
// Clients fetch the consensus from their entry over one.
type Direct struct {
	Pipe
	link    *link.Link
	circuit uint32
	queue   link.Queue
	ended   func()
}

// NewDirect returns a stream whose cells have the kind Mirror. It calls ended once.
func NewDirect(e *link.Endpoint, memory *flow.Memory, l *link.Link, circuit uint32, ended func()) *Direct {
	d := &Direct{link: l, circuit: circuit, ended: ended}
	d.Init(e, memory, d)
	d.Stream.HoldTurn(e.Now(), true) // no circuit can be built without the consensus
	d.queue.Source = d
	return d
}

// Room implements Carrier.
func (d *Direct) Room() bool { return d.queue.Len() < 2 }

// Carry implements Carrier. A client that is short of CPU sheds nearly all bulk, and can build no circuit
// without the consensus. So it is sent that as chat, within the link's limit for any one circuit.
func (d *Direct) Carry(c *cell.Cell) {
	c.Kind, c.Circuit, c.Bulk = cell.Mirror, d.circuit, c.Bulk && !d.link.PeerIsShortOfCPU()
	d.link.Forward(&d.queue, c)
}

// OnUpdate implements Carrier.
func (d *Direct) OnUpdate(now clock.Time) clock.Time {
	due := d.Stream.HeardAt() + directPatience
	switch {
	case d.err != nil:
		d.endpoint.Discard(&d.queue)
		d.ended()
	case now >= due:
		d.Abort(reason.Expired)
	}
	return due
}
