package relay

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/flow"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/circuit/split"
	"lanternpost/internal/relay/fan"
	"lanternpost/internal/transport/cell"
)

const (
	// maxCircuitsPerClient is a proxy's connections, and some that are closing.
	maxCircuitsPerClient = 17_000
	// All of a client's circuits together get the priority of this many.
	chatCircuitsPerClient = 8
	// When none of a circuit's middles answers, its client is told after this long.
	allSilentLimit = 600 * time.Millisecond
)

// entryCircuit splits a client's cells over its legs, and gathers what comes back.
// It holds no key, so a client can set it up again after the entry restarts.
type entryCircuit struct {
	client    *peer
	id        uint32
	legs      [onion.MaxLegs]*entryLeg
	fan       fan.Fan
	back      direction
	renewedAt clock.Time
}

type entryLeg struct {
	fan.Leg
	circuit  *entryCircuit
	middle   *peer
	name     onion.Leg
	answered bool
	stranded bool // it has cells on a silent link
}

// extend adds a leg to a circuit, which begins with its first.
func (r *Relay) extend(from *peer, c *cell.Cell) bool {
	request, err := onion.ParseExtend(c.Body())
	circuit, known := from.hops[c.Circuit].(*entryCircuit)
	if err != nil || !known && from.hops[c.Circuit] != nil {
		return false
	}
	if known && circuit.legs[request.Slot] != nil && int16(request.Generation-circuit.legs[request.Slot].name.Generation) <= 0 {
		return true // a repeat
	}
	verdict := r.judge(request.Epoch, standingOf(known, request.Again))
	// Otherwise one client could use up a middle's handshakes at no cost to itself.
	const legRate, legBurst = 200, 4096
	if verdict.Code == reason.None && (!known && len(from.hops) >= maxCircuitsPerClient || !from.builds.Allow(r.endpoint.Now(), legRate, legBurst, 1)) {
		r.stats.Refusals.Overloaded++
		verdict = onion.Verdict{Code: reason.Overloaded, RetryAfter: retryAfter}
	}
	var middle *peer
	if verdict.Code == reason.None {
		middle = r.dial(request.Middle)
		if middle == nil {
			verdict.Code = reason.NoPath
		}
	}
	if middle == nil {
		from.sendLegDown(c.Circuit, request.Leg, verdict)
		return true
	}
	if !known {
		circuit = &entryCircuit{client: from, id: c.Circuit, fan: fan.Fan{Endpoint: r.endpoint}}
		from.hops[c.Circuit] = circuit
		r.stats.EntryCircuits++
	}
	circuit.renewedAt = r.endpoint.Now()
	circuit.dropLeg(request.Slot)
	leg := &entryLeg{circuit: circuit, middle: middle, name: request.Leg}
	leg.Link, leg.Circuit, leg.Share = middle.Link, middle.add(leg), request.Share
	leg.Shared = &middle.newcomers
	middle.sendBuild(cell.Create, leg.Circuit, request.Create)
	circuit.legs[request.Slot] = leg
	circuit.fan.Set(int(request.Slot), &leg.Leg)
	return true
}

func (p *peer) sendLegDown(circuit uint32, leg onion.Leg, verdict onion.Verdict) {
	p.send(cell.LegDown, circuit, append([]byte{leg.Label()}, verdict.Encode()...)...)
}

func (e *entryCircuit) dropLeg(slot uint8) {
	if leg := e.legs[slot]; leg != nil {
		e.legs[slot] = nil
		e.fan.Set(int(slot), nil)
		leg.middle.destroy(leg.Circuit, reason.Closed)
	}
}

func (e *entryCircuit) receive(_ *peer, c *cell.Cell) bool {
	r := e.client.relay
	now, cells := r.endpoint.Now(), &r.endpoint.Cells
	if c.Kind != cell.Data || !flow.IsFrameSize(c.Len()-split.RouteSize-2*onion.LayerSize) {
		cells.Free(c)
		return false
	}
	r.stats.EntryCells++
	e.renewedAt, c.Route = now, split.Route(c.Strip(split.RouteSize))
	size := c.Len() * split.Route(c.Route).Copies()
	c.Bulk = c.Bulk || !e.client.meter.Chat(now, r.endpoint.Bandwidth()/chatCircuitsPerClient, size/chatCircuitsPerClient)
	if !e.fan.Send(c, cells.Allowance()) {
		r.stats.Drops.QueueFull++
	}
	return true
}

func (e *entryCircuit) lose(*peer, reason.Code) {
	r := e.client.relay
	for slot := range e.legs {
		e.dropLeg(uint8(slot))
	}
	e.fan.Clear()
	r.endpoint.Discard(&e.back.queue)
	delete(e.client.hops, e.id)
	r.stats.EntryCircuits--
}

func (e *entryCircuit) rescue(*cell.Cell) bool { return false }

func (e *entryCircuit) sweep(now clock.Time) {
	if now-e.renewedAt > lease {
		e.client.destroy(e.id, reason.Expired)
		e.lose(nil, reason.Expired)
	}
}

func (l *entryLeg) receive(_ *peer, c *cell.Cell) bool {
	e, r := l.circuit, l.middle.relay
	var fits bool
	switch c.Kind {
	case cell.Data:
		r.stats.EntryCells++
		fits = flow.IsFrameSize(c.Len() - 2*onion.LayerSize)
	case cell.Created:
		fits = onion.IsReplySize(c.Len())
	case cell.Joined:
		fits, l.Shared = onion.IsReplySize(c.Len()-onion.LayerSize), nil
	case cell.Notice:
		fits = c.Len() == 1+onion.LayerSize
	}
	if !fits {
		r.endpoint.Cells.Free(c)
		return false
	}
	l.answered, c.Prepend(1)[0] = true, l.name.Label()
	e.back.forward(e.client, e.id, c)
	return true
}

func (l *entryLeg) lose(_ *peer, why reason.Code) {
	if why == reason.Unknown && !l.answered {
		return // a cell overtook the Create
	}
	// The client must tell load from failure. Nothing else that the middle says goes further unsealed.
	verdict := onion.Verdict{Code: reason.Reset}
	switch why {
	case reason.Silent:
		verdict.Code = why
	case reason.Overloaded:
		verdict = onion.Verdict{Code: why, RetryAfter: retryAfter}
	}
	l.circuit.dropLeg(l.name.Slot)
	l.circuit.client.sendLegDown(l.circuit.id, l.name, verdict)
}

func (l *entryLeg) rescue(c *cell.Cell) bool {
	l.stranded = true
	return l.circuit.fan.Rescue(c)
}

// giveUp ends a stranded leg early if the circuit has no other to wait on.
func (l *entryLeg) giveUp() {
	l.stranded = false
	if !l.circuit.fan.Answering() && l.middle.Open() && l.middle.Silence() > allSilentLimit+l.middle.Leeway() {
		l.lose(nil, reason.Silent)
	}
}

func (l *entryLeg) sweep(clock.Time) {}
