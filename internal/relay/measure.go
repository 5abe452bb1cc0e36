package relay

import (
	"net/netip"

	"lanternpost/internal/relay/drill"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// measure takes an Echo cell. Padding goes ahead of all bulk, so a link that measures carries no circuits.
func (r *Relay) measure(from *peer, c *cell.Cell) bool {
	defer r.endpoint.Cells.Free(c)
	if from.role != measuring {
		if from.role == downstream || len(from.hops) > 0 || from.role == client && !r.drills.Knows(from.PeerKey()) {
			return false
		}
		from.role, from.Policy = measuring, drill.AcceptedPolicy
	}
	return r.drills.Receive(from.Link, c)
}

// dialForDrill returns nil if the relay has no room for another link.
func (r *Relay) dialForDrill(addr netip.AddrPort, key [32]byte) *link.Link {
	if r.stateBytes() >= r.part*5/4 {
		return nil
	}
	l, err := r.endpoint.Dial(addr, key, drill.DialledPolicy)
	if err != nil {
		return nil
	}
	return r.addPeer(l, measuring).Link
}
