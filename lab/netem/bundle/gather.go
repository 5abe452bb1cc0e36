package bundle

import (
	"math/rand/v2"
	"net/netip"
	"time"
)

const (
	// A bundle leaves lead before its first datagram is due, which covers a beat of each switch and the trip.
	lead = 4500 * time.Microsecond
	// longestGather bounds what one lost bundle takes with it.
	longestGather = 40 * time.Millisecond
	// sparingGather makes a third fewer bundles among 250 machines, and a datagram on the shortest paths up to 9 ms late.
	sparingGather = 12 * time.Millisecond
	// maxQueues bounds the lanes, and with them a switch's memory.
	maxQueues = 1024
)

// gatherer fills one bundle for each machine and lane. It is handed its time.
type gatherer struct {
	own    netip.Addr
	life   uint64
	least  time.Duration // that a bundle gathers
	queues []queue
	routes map[netip.Addr][]queue // a machine's lanes
	// send must be done with the bundle when it returns.
	send  func(to netip.Addr, bundle []byte)
	stats Stats
}

type queue struct {
	to        netip.Addr
	sent      *int64 // datagrams, by all lanes to that machine
	bundle    []byte
	datagrams int64
	leaveAt   time.Duration
}

func newGatherer(cfg Config, send func(netip.Addr, []byte)) *gatherer {
	lanes := max(min(cfg.Lanes, maxQueues/len(cfg.Machines)), 1)
	g := &gatherer{own: cfg.own(), life: rand.Uint64(), queues: make([]queue, lanes*len(cfg.Machines)), routes: map[netip.Addr][]queue{}, send: send}
	if cfg.TCP {
		g.least = sparingGather
	}
	for i, machine := range cfg.Machines {
		route, sent := g.queues[i*lanes:][:lanes], new(int64)
		for lane := range route {
			route[lane] = queue{to: machine, sent: sent, bundle: make([]byte, headerSize, maxBundle)}
		}
		g.routes[machine] = route
	}
	return g
}

// take queues a train from a local host. Its first label says where it goes, and when.
func (g *gatherer) take(now time.Duration, t train) {
	if !t.valid() {
		g.stats.Refused++
		return
	}
	if headerSize+recordHeaderSize+len(t.data) > maxBundle {
		half := t.count() / 2 * t.stride
		g.take(now, train{t.port, t.stride, t.data[:half]})
		t.data = t.data[half:]
	}
	_, first, _ := CutLabel(t.data[:t.stride])
	route := g.routes[first.Peer.Addr()]
	if route == nil || first.Peer.Port() == packetPort {
		g.stats.Refused++
		return
	}
	q := laneOf(route, uint32(t.port)<<16|uint32(first.Peer.Port()))
	for labelled := range t.datagrams() {
		datagram, label, _ := CutLabel(labelled)
		label.Peer = netip.AddrPortFrom(g.own, t.port)
		label.Append(datagram) // in place
	}
	t.port = first.Peer.Port()
	g.enqueue(now, q, t, first.due())
}

func laneOf(route []queue, ports uint32) *queue {
	const scatter = 2654435761 // Knuth's, since ports are consecutive
	return &route[int(ports*scatter>>16)%len(route)]
}

func (g *gatherer) enqueue(now time.Duration, q *queue, t train, due time.Duration) {
	if len(q.bundle)+recordHeaderSize+len(t.data) > maxBundle {
		g.dispatch(now, q)
	}
	if q.datagrams == 0 {
		q.leaveAt = now + longestGather
	}
	q.bundle, q.datagrams, q.leaveAt = t.appendRecord(q.bundle), q.datagrams+int64(t.count()), min(q.leaveAt, max(due-lead, now+g.least))
}

// flush sends the bundles that can wait no longer.
func (g *gatherer) flush(now time.Duration) {
	for i := range g.queues {
		if q := &g.queues[i]; q.datagrams > 0 && q.leaveAt <= now {
			g.dispatch(now, q)
		}
	}
}

func (g *gatherer) dispatch(now time.Duration, q *queue) {
	header{g.life, now, *q.sent}.put(q.bundle)
	g.send(q.to, q.bundle)
	*q.sent += q.datagrams
	g.stats.Sent, g.stats.Bundles, g.stats.Bytes = g.stats.Sent+q.datagrams, g.stats.Bundles+1, g.stats.Bytes+int64(len(q.bundle))
	q.bundle, q.datagrams = q.bundle[:headerSize], 0
}
