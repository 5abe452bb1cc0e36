package relay

// Links that carry no circuit are not counted against new circuits, or users who wait for room would hold it.
// They have the memory that circuits leave, and a little of their own. Past that, the quietest is closed.

// hopOf returns nil for an unknown circuit.
func (p *peer) hopOf(circuit uint32) hop {
	if p.lastHop == nil || p.lastCircuit != circuit {
		p.lastHop, p.lastCircuit = p.hops[circuit], circuit
	}
	return p.lastHop
}

// setHop puts a hop on the link.
func (p *peer) setHop(circuit uint32, h hop) {
	p.hops[circuit], p.lastHop, p.lastCircuit = h, h, circuit
	p.noteUse()
}

// dropHop takes a hop off the link, and tells nobody.
func (p *peer) dropHop(circuit uint32) {
	delete(p.hops, circuit)
	p.lastHop = nil
	p.noteUse()
}

// noteUse takes the link off the list of idle ones, or puts it last.
func (p *peer) noteUse() {
	idle := &p.relay.idle
	switch inUse := p.lastHop != nil || len(p.hops) > 0 || p.role == measuring || p.gone; {
	case inUse && p.idle != nil:
		idle.Remove(p.idle)
		p.idle = nil
	case inUse:
	case p.idle == nil:
		p.idle = idle.PushBack(p)
	default:
		idle.MoveToBack(p.idle)
	}
}

// shedIdleLinks closes those for which there is no memory, though never the one that is being served.
func (r *Relay) shedIdleLinks(serving *peer) {
	for int64(r.idle.Len())*linkCost > max(r.part*5/4-r.stateBytes(), r.part/8) {
		quietest := r.idle.Front().Value.(*peer)
		if quietest == serving {
			return
		}
		quietest.Close()
	}
}
