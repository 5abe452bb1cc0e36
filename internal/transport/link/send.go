package link

import (
	"net/netip"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/pace"
)

// A link has two lanes, each with its own grant from the peer.
const (
	quietLane = iota
	bulkLane
	lanes
)

const (
	maxQuietCells = 4096
	// quietBurst is what a link may send ahead of its grant, so that a small
	// message never waits for permission.
	quietBurst = 48 << 10
	// A grant that is older gives way to a cautious share of the peer's capacity.
	grantLife       = 400 * time.Millisecond
	unknownCapacity = 20e6 // bits a second
	// A link on which quiet cells have waited for jamAfter on end is jammed for jamMemory.
	jamAfter, jamMemory = 250 * time.Millisecond, 2 * time.Second
)

// sender is the outbound half of a link.
type sender struct {
	key                     crypt.Key
	counter                 uint64
	echo                    [echoSize]byte // of the latest packet
	quiet                   cell.FIFO
	lostBulk                cell.FIFO
	queues                  ring // those that have cells, served in turn
	grants                  [lanes]float64
	bursts                  bool // the peer wants them
	grantedAt               clock.Time
	buckets                 [lanes]pace.Bucket
	held                    [lanes]bool // cells are waiting for the grant
	spent                   [lanes]bool // the bucket has run dry, and has yet to hold a burst
	listed                  [lanes]bool // with the scheduler
	quietSince, jammedUntil clock.Time
}

// Send queues a cell ahead of all bulk, and takes ownership of it.
func (l *Link) Send(c *cell.Cell) {
	e := l.endpoint
	c.Bulk, c.Losses = false, 0
	if l.closed || l.out.quiet.Len() >= min(maxQuietCells, 2*e.Cells.Allowance()+cell.Reserve) {
		e.drop(c)
		return
	}
	if l.out.quiet.Len() == 0 || !l.keyed || l.repair.probes > 0 {
		l.out.quietSince = e.now
	} else if e.now-l.out.quietSince > jamAfter {
		l.out.jammedUntil = e.now + jamMemory
	}
	l.out.quiet.Push(c)
	l.offerLane(quietLane)
}

// Demotes reports whether a circuit's cell should go as bulk, because chat has jammed the
// link. Circuits then take turns, and acknowledgements and builds still pass at once.
func (l *Link) Demotes(c *cell.Cell) bool {
	return l.endpoint.now < l.out.jammedUntil && c.Kind == cell.Data && c.Len() > cell.MaxBody/4
}

// SendBulk queues a cell in q, which must never serve another link, and takes
// ownership of it.
func (l *Link) SendBulk(q *Queue, c *cell.Cell) {
	e := l.endpoint
	c.Bulk, c.Losses = true, 0
	if l.closed || q.Len() >= e.Cells.Allowance() {
		e.drop(c)
		return
	}
	q.cells.Push(c)
	l.out.queues.add(q)
	l.offerLane(bulkLane)
}

// Forward is SendBulk or Send, as the cell's class and the link's state say.
func (l *Link) Forward(q *Queue, c *cell.Cell) {
	if c.Bulk || l.Demotes(c) {
		l.SendBulk(q, c)
	} else {
		l.Send(c)
	}
}

// Held reports whether bulk must wait for this link, rather than for the node.
func (l *Link) Held() bool { return !l.keyed || l.repair.probes > 0 || l.out.held[bulkLane] }

func (e *Endpoint) drop(c *cell.Cell) {
	e.Counters.Dropped++
	e.Cells.Free(c)
}

// front returns the queue that holds a lane's next cell, or nil.
func (s *sender) front(lane int) *cell.FIFO {
	if lane == quietLane {
		if s.quiet.Len() == 0 {
			return nil
		}
		return &s.quiet
	}
	if s.lostBulk.Len() > 0 {
		return &s.lostBulk
	}
	if s.queues.first != nil {
		return &s.queues.first.cells
	}
	return nil
}

// take removes a packet's worth of cells from a lane.
func (s *sender) take(lane int) (cells cell.FIFO) {
	room := MaxPacket - sealedSize
	for from := s.front(lane); from != nil && from.Front().WireSize() <= room; from = s.front(lane) {
		room -= from.Front().WireSize()
		cells.Push(from.Pop())
		if lane == bulkLane && from != &s.lostBulk {
			s.queues.advance().refill()
		}
	}
	return cells
}

// grant returns the rate at which a lane may send.
func (l *Link) grant(lane int) float64 {
	age, granted := l.endpoint.now-l.out.grantedAt, l.out.grants[lane]
	if granted > 0 && (age < grantLife || l.out.held[lane]) {
		return granted
	}
	cautious := unknownCapacity / 8 / 8
	if l.Capacity > 0 {
		cautious = float64(l.Capacity) / 8 / 8
	}
	if granted > 0 && age < 5*grantLife {
		return min(granted, cautious)
	}
	return cautious
}

// sendPacket sends a lane's next cells. It returns the packet's size, or zero if it could not.
func (l *Link) sendPacket(lane int) int {
	out := &l.out
	if !l.maySend(lane) {
		return 0
	}
	rate, burst := l.grant(lane), 0.0
	depth := MaxPacket + rate*(3*paceGrid).Seconds()
	if lane == quietLane {
		depth += quietBurst
	} else if out.bursts {
		burst = l.bulkBurst(rate)
		depth += burst
	}
	tokens := out.buckets[lane].Refill(l.endpoint.now, rate, depth)
	if out.spent[lane] = tokens <= 0 || out.spent[lane] && tokens < burst; out.spent[lane] {
		out.hold(lane)
		l.wakeBy(onGrid(out.buckets[lane].Reaches(burst, rate), paceGrid))
		return 0
	}
	cells := out.take(lane)
	if tokens >= depth || out.front(lane) == nil {
		out.held[lane] = false
	}
	size := l.launch(cells)
	out.buckets[lane].Take(size)
	return size
}

// bulkBurst is how much of a spent grant is saved up for a peer that is short of CPU. A
// trickle would cost it a wake-up and an acknowledgement for each packet. A peer that is
// short of bandwidth gets the trickle, since its chat would queue behind bursts.
func (l *Link) bulkBurst(grant float64) float64 {
	const ofPeersLink, longestGap = 4 * time.Millisecond, 300 * time.Millisecond
	return min(float64(l.Capacity)/8*ofPeersLink.Seconds(), grant*longestGap.Seconds(), ackPackets*MaxPacket)
}

// hold marks a lane as held, and lets the sources of bulk turn to other links.
func (s *sender) hold(lane int) {
	news := !s.held[lane]
	s.held[lane] = true
	if news && lane == bulkLane {
		for q := range s.queues.all {
			q.refill()
		}
	}
}

func (l *Link) maySend(lane int) bool {
	return l.Open() && l.out.front(lane) != nil && (lane == quietLane || l.repair.probes == 0) &&
		l.repair.cells < min(maxFlight, 4*l.endpoint.Cells.Allowance())
}

// launch sends cells in one packet and keeps them until it is acknowledged.
func (l *Link) launch(cells cell.FIFO) (size int) {
	size = l.seal(l.addr, &cells)
	l.repair.cells += cells.Len()
	now := l.endpoint.now
	l.repair.flight.Push(sentPacket{cells, l.out.counter, now, now + ackWait(cells.Front().Bulk && !l.out.held[bulkLane]), size, l.out.echo})
	l.wakeBy(l.repair.probeAt())
	return size
}

// sendOnce sends a report now, with c if it is not nil, and never repeats it.
func (l *Link) sendOnce(to netip.AddrPort, c *cell.Cell) {
	var cells cell.FIFO
	if c != nil {
		cells.Push(c)
	}
	l.endpoint.sentUnscheduled(l.seal(to, &cells))
	l.endpoint.Cells.FreeAll(&cells)
}

func (l *Link) seal(to netip.AddrPort, cells *cell.FIFO) (size int) {
	e, in, out := l.endpoint, &l.in, &l.out
	if out.counter++; out.counter%(1<<phaseBits) == 0 {
		out.key = out.key.Next()
	}
	if e.now-l.sentAt > aliasPause {
		l.changeAlias()
	}
	shown := l.aliases.current
	if to != l.addr && e.key != nil {
		shown = l.move.alias
	}
	packet := be.AppendUint32(appendPrefix(e.packet(), typeSealed, shown.id), uint32(out.counter)+shown.offset)[:clearSize+reportSize]
	r := report{
		stamp: uint16(e.now / stampUnit), largest: uint32(in.largest), earlier: in.earlier,
		ackDelay: uint8(min((e.now-in.largestAt)/time.Millisecond, 255)), queue: in.queue,
		grants: l.grants(), held: out.held, weight: out.queues.Len(), thrifty: e.ProcessorShare() < 1,
	}
	r.put(packet[clearSize:])
	for c := range cells.All {
		packet = c.Encode(packet)
	}
	packet = packet[:clearSize+len(out.key.Seal(out.counter, packet[clearSize:], packet[:clearSize]))]
	out.echo = [echoSize]byte(packet[len(packet)-echoSize:])
	if to == l.addr {
		e.post(l.local, to, packet)
	} else {
		e.post(l.localForReply(), to, packet)
	}
	in.ackBy, in.unacked, in.queue, l.sentAt = clock.Never, 0, noQueue, e.now
	return wireSize(to, packet)
}
