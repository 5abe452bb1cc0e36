package tunnel

import (
	"net/netip"
	"syscall"
	"time"

	"lanternpost/internal/transport/routing"
	"lanternpost/internal/transport/udp"
)

// pinLife is how long a destination's route is taken to hold, unless the device moves.
const pinLife = time.Second

// pins ties datagrams to the network that the last look found. The route can change at any time
// after a look, and the system then sends them the old way or drops them.
type pins struct {
	routes map[netip.AddrPort]routing.Route // zero for a destination that is left to the system
	since  time.Time
	// sources has the host's address towards each destination. A look asks about only one, and so misses a split VPN.
	sources  map[netip.AddrPort]netip.Addr
	rerouted bool // one of them has changed
}

func (p *pins) noteSource(to netip.AddrPort, source netip.Addr) {
	if p.sources == nil {
		p.sources = map[netip.AddrPort]netip.Addr{}
	}
	last, known := p.sources[to]
	p.sources[to], p.rerouted = source, p.rerouted || known && last != source
}

// pin ties a batch. It reports whether it has found a route that the last look does not bear out, as after a move.
func (w *networkWatch) pin(batch []udp.Datagram, now time.Time) (differs bool) {
	if now.Sub(w.pins.since) >= pinLife {
		w.pins.routes, w.pins.since = map[netip.AddrPort]routing.Route{}, now
	}
	for i := range batch {
		d := &batch[i]
		route, known := w.pins.routes[d.Addr]
		if !known {
			// The answer takes no account of a socket's own mark, as by a VPN for one app, and the look does.
			if found, err := w.routeTo(d.Addr, syscall.IPPROTO_UDP); err == nil && found.Leaves {
				if w.pins.noteSource(d.Addr, found.Source); found.Source == w.witnessFor(d.Addr).source && !w.pins.rerouted {
					route = found
				} else {
					differs = true
				}
			}
			w.pins.routes[d.Addr] = route
		}
		// With an IPv6 source, Linux takes the interface for a hint, and would show the old address on a new one.
		if d.Interface = route.Interface; d.Addr.Addr().Is4() {
			d.Local = route.Source
		}
	}
	return differs
}
