package relay

import "lanternpost/internal/base/warm"

// Warm implements link.Warmer. It guesses that the next cell is for the same circuit as the last.
func (p *peer) Warm(r *warm.Reader, depth int) {
	switch depth {
	case 0:
		warm.Start(r, p)
		warm.Start(r, &p.lastHop)
		warm.Start(r, &p.served)
	case 1:
		r.Pointee(p.lastHop)
	default:
		p.warmBeyondHop(r, depth == 2)
	}
}

// warmBeyondHop fetches what the last hop points to if near is set, and otherwise what that points to.
func (p *peer) warmBeyondHop(r *warm.Reader, near bool) {
	switch h := p.lastHop.(type) {
	case *middleLeg:
		switch {
		case p == h.entry && near:
			h.opener.Warm(r)
			warm.Start(r, h.exit)
		case p == h.entry:
			warm.All(r, h.exit.Link)
		case near:
			h.sealer.Warm(r)
			warm.Start(r, h.entry)
		default:
			warm.All(r, h.entry.Link)
		}
	case *entryCircuit:
		for _, leg := range h.legs {
			if near {
				warm.All(r, leg)
			} else if leg != nil {
				warm.Start(r, leg.middle)
				warm.Start(r, leg.Link)
			}
		}
	case *entryLeg:
		if near {
			warm.All(r, h.circuit)
		} else {
			warm.Start(r, h.circuit.client)
		}
	case *exitLeg:
		if near {
			warm.All(r, h.circuit)
		} else {
			h.circuit.opener.Warm(r)
			warm.All(r, h.circuit.destination)
		}
	}
}
