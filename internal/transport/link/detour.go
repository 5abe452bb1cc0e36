package link

import (
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/udp"
)

// A NAT or a firewall can keep a wrong entry for one pair of ports, and every repeated Hello would renew it.
// So a node with a fixed port also sends an unanswered Hello from a detour, and the link stays where the answer comes.
const (
	// detourProbes is how many round trips a Hello misses first. After that, every second repeat tries one.
	detourProbes = 3
	// A detour can get a wrong entry too, so it is tried for only this long.
	detourFreshness = 10 * time.Second
	maxDetours      = 8
)

// detour is a further port, which serves only links that this node opens.
type detour struct {
	socket            udp.Socket
	openedAt, triedAt clock.Time
	inUse             bool // as of the last sweep
}

// tryDetour repeats the Hello from another port, unless a Cookie has shown that the peer is only busy.
func (l *Link) tryDetour() {
	e, missed := l.endpoint, l.repair.probes
	if e.OpenPort == nil || missed < detourProbes || (missed-detourProbes)%2 != 0 || l.opening.cookies > 0 {
		return
	}
	if d := e.freshDetour(); d != nil {
		d.triedAt = e.now
		e.postBy(d, udp.Datagram{Addr: l.addr, Data: append(e.packet(), l.opening.message...)})
	}
}

// freshDetour returns the newest detour, or opens one. If no more can be opened it returns any, or nil.
func (e *Endpoint) freshDetour() *detour {
	n := len(e.detours)
	if n > 0 && e.now-e.detours[n-1].openedAt < detourFreshness {
		return e.detours[n-1]
	}
	if n < maxDetours && !e.scheduler.closed {
		if socket, err := e.OpenPort(); err == nil {
			d := &detour{socket: socket, openedAt: e.now}
			e.detours = append(e.detours, d)
			go e.serveDetour(d)
			return d
		}
	}
	if n == 0 {
		return nil
	}
	return e.detours[rand.IntN(n)]
}

// serveDetour runs without the lock until the socket fails or is closed.
func (e *Endpoint) serveDetour(d *detour) {
	for batch := newBatch(batchSize); ; {
		n, err := d.socket.Read(batch)
		if err != nil {
			return
		}
		e.Lock()
		ownPortReadUntil := e.readUntil
		for _, datagram := range batch[:n] {
			if len(datagram.Data) >= prefixSize && e.byID.get(be.Uint32(datagram.Data[1:])) != nil {
				e.readUntil, e.reachedAt, e.reachedBy = e.arrivalOf(datagram), datagram.Local, d
				e.access.packets++
				e.receive(datagram.Addr, datagram.Data)
			}
		}
		e.readUntil, e.reachedBy = ownPortReadUntil, nil
		e.Unlock()
	}
}

// closeDetours closes those that no link uses, and on which no answer is awaited.
func (e *Endpoint) closeDetours() {
	if len(e.detours) == 0 {
		return
	}
	e.flush()
	for _, d := range e.detours {
		d.inUse = !e.scheduler.closed && e.now-d.triedAt < ticketLife
	}
	for _, l := range e.links {
		if l.detour != nil {
			l.detour.inUse = true
		}
	}
	e.detours = slices.DeleteFunc(e.detours, func(d *detour) bool {
		if !d.inUse {
			_ = d.socket.Close()
		}
		return !d.inUse
	})
}
