package route

import "slices"

// When only the link between two machines is down, neither loses a shard, so their frames go by way of a third.

// Receive takes over a frame that another machine has sent. It never blocks.
func (r *Router) Receive(from int, class Class, frame []byte) {
	if class >= Classes || len(frame) < headerBytes {
		return
	}
	sender, recipient := endsOf(frame)
	switch last, first := r.peers[from].Load(), r.peers[sender].Load(); {
	case last == nil || first == nil:
	case recipient == r.self:
		last.unheard.Store(0)
		first.receive(class, frame)
	case sender == from && r.started.Load():
		r.send(recipient, class, frame)
	}
}

// isLinked reports whether frames come straight from the peer.
func (p *peer) isLinked() bool { return p.unheard.Load() <= silentTicks }

// IsQuiet reports whether a machine has just missed a beat, long before its session would end.
func (r *Router) IsQuiet(machine int) bool {
	p := r.peers[machine].Load()
	return p != nil && p.unheard.Load() > 2
}

// transmit belongs to the goroutine of run.
func (p *peer) transmit(class Class, frame []byte) {
	next := p.place
	if !p.isLinked() {
		next = p.detour
	}
	p.send(next, class, withEnds(frame, p.self, p.place))
}

// tendLink runs each tick. It probes a silent link, and tries each detour in turn until one is answered.
func (p *peer) tendLink() {
	if p.isLinked() && p.unheard.Add(1) <= silentTicks {
		return
	}
	p.send(p.place, Chat, withEnds(header{}.alone(), p.self, p.place))
	if p.session != nil && p.session.answered && p.session.silence < silentTicks {
		return
	}
	p.detour = p.wayAfter(p.detour)
}

// wayAfter returns the next machine whose link works, which may be the peer itself. If there is none, it returns the peer.
func (p *peer) wayAfter(way int) int {
	others := *p.others.Load()
	after, _ := slices.BinarySearchFunc(others, way+1, func(other *peer, number int) int { return other.place - number })
	for i := range others {
		if next := others[(after+i)%len(others)]; next.isLinked() {
			return next.place
		}
	}
	return p.place
}
