package tunnel

import "time"

// Reset is told that the device may be on another network. With Config.Moved, Resume must follow.
func (s *Socket) Reset() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaveNetwork()
}

// Resume is told that the links have learnt of a move. Until then their datagrams are dropped, since
// they bear the ids that the last network saw, and may be for entries that the next should not see.
func (s *Socket) Resume() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.peers {
		p.muted = false
	}
}

// followNetwork notices such a change without being told. It needs mu.
func (s *Socket) followNetwork(now time.Time, life time.Duration) (moved bool) {
	if moved = s.network != nil && s.network.changed(now, life); moved {
		s.leaveNetwork()
		s.announceMove(true)
	}
	return moved
}

// leaveNetwork starts again as a new client would, with only what the consensus says of each
// entry. Anything else could lead packets back to the old network, or let the new one
// recognise the client. It needs mu.
func (s *Socket) leaveNetwork() {
	s.visit = new(visit)
	if s.roaming != nil {
		s.roaming.changePort()
		s.network.witnesses, s.network.pins, s.network.checkedAt = [2]witness{}, pins{}, time.Now().Round(0)
	}
	for _, p := range s.peers {
		p.close()
		p.route, p.unsure, p.crowded = route{udp: p.name, switches: p.switches + 1}, nil, false
		p.muted = s.config.Moved != nil
		s.index(p)
	}
}

// changePort leaves a port that the network may have stopped passing. It needs mu.
func (s *Socket) changePort(now time.Time) {
	s.roaming.changePort()
	s.visit.udpAt = now
	moved := false
	for _, p := range s.peers {
		if !p.tunnelled {
			p.switches++
			moved = true
		}
	}
	if moved {
		s.announceMove(false)
	}
}

// announceMove calls back in the background, since links hold their lock while they write. It needs mu.
func (s *Socket) announceMove(left bool) {
	if s.config.Moved != nil && s.ctx.Err() == nil {
		s.workers.Go(func() { s.config.Moved(left) })
	}
}
