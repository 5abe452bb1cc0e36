package relay

import (
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// echoer answers a capacity probe. A relay cannot choose what fills its inbound link,
// so it returns the echoes, and as much filler as it has received from anyone else.
// The prober then gets what the link carries both ways.
type echoer struct {
	peer     *peer
	queue    link.Queue
	answered uint64 // of the endpoint's BytesIn
}

func (e *echoer) receive(c *cell.Cell) {
	if c.Len() == 0 {
		// It asks whether we are there, which a full link must not hide, and what we have seen signed.
		e.peer.Send(c.Append(e.peer.relay.config.Directory.NewestHeader()...))
		return
	}
	if !e.peer.Probing() || e.queue.Source == nil {
		e.queue.Source, e.answered = e, e.peer.relay.endpoint.Counters.BytesIn
	}
	e.send(c)
}

func (e *echoer) send(c *cell.Cell) {
	e.answered += link.FullPacket
	e.peer.SendBulk(&e.queue, c)
}

// Refill adds filler when no echo waits.
func (e *echoer) Refill() {
	if endpoint := e.peer.relay.endpoint; e.peer.Probing() && e.queue.Len() == 0 && e.answered < endpoint.Counters.BytesIn {
		filler := endpoint.Cells.New(cell.Echo, 0)
		clear(filler.Resize(cell.MaxBody))
		e.send(filler)
	}
}
