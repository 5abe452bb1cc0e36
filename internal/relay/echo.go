package relay

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/pace"
)

// echoer answers a capacity probe. A relay cannot choose what fills its inbound link,
// so it returns the echoes, and as much filler as it has received from anyone else.
// The prober then gets what the link carries both ways.
type echoer struct {
	peer      *peer
	queue     link.Queue
	allowance *pace.Bucket // of milliseconds
	until     clock.Time
	answered  uint64 // of the endpoint's BytesIn
}

func (e *echoer) receive(c *cell.Cell) {
	if c.Len() == 0 {
		// It asks whether we are there, which a full link must not hide, and what we have seen signed.
		e.peer.Send(c.Append(e.peer.relay.config.Directory.NewestHeader()...))
		return
	}
	if !e.probing() || e.queue.Source == nil {
		e.queue.Source, e.answered = e, e.peer.relay.endpoint.Counters.BytesIn
	}
	e.prolong()
	e.send(c)
}

func (e *echoer) probing() bool { return e.peer.relay.endpoint.Now() < e.until }

// prolong lets the probe go first for a little longer. Past its allowance, it is ordinary bulk.
func (e *echoer) prolong() {
	const gap, perEpoch, besideProbe = 200 * time.Millisecond, 10_000, 0.15
	r, epoch := e.peer.relay, time.Minute
	if doc := r.config.Directory.Current(); doc != nil {
		epoch = doc.Length
	}
	now := r.endpoint.Now()
	unpaid := (now + gap - max(e.until, now)).Truncate(time.Millisecond)
	e.peer.Measuring = e.allowance.Allow(now, perEpoch/epoch.Seconds(), 2*perEpoch, int(unpaid.Milliseconds()))
	if e.peer.Measuring {
		e.until = max(e.until, now) + unpaid
		r.endpoint.LimitChat(besideProbe*r.endpoint.Bandwidth(), e.until)
	}
}

func (e *echoer) send(c *cell.Cell) {
	e.answered += link.FullPacket
	e.peer.SendBulk(&e.queue, c)
}

// Refill adds filler when no echo waits.
func (e *echoer) Refill() {
	if endpoint := e.peer.relay.endpoint; e.probing() && e.queue.Len() == 0 && e.answered < endpoint.Counters.BytesIn {
		filler := endpoint.Cells.New(cell.Echo, 0)
		clear(filler.Resize(cell.MaxBody))
		e.send(filler)
	}
}
