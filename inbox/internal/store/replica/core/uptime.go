package core

import (
	"fmt"
	"time"
)

// This file is the guard's rule 8. A machine that is put back with its memory goes on from the uptime that it had, so its
// peers' have run ahead. That shows even to one which has heard nothing since. A machine that was suspended looks the same.
//
// Every frame has its sender's uptime, and echoes the recipient's. A frame that is held up can only hide a gap, not make one.

const (
	// Two machines' uptimes may part by mostGap, and by one part in driftParts of the time since they were compared.
	mostGap    = 2 * time.Second
	driftParts = 1000
)

// stamp ends a frame's fixed part. Each of its times is 0 if it is unknown.
type stamp struct{ Uptime, Echo time.Duration }

// Uptimes says that when this machine's was Own, a peer's was no more than Peer. The zero value says nothing.
type Uptimes struct{ Own, Peer time.Duration }

// peersAt returns the most that the peer's can be at another of this machine's.
func (u Uptimes) peersAt(own time.Duration) time.Duration {
	return u.Peer + (own - u.Own) + (own-u.Own)/driftParts
}

// fellBehind reports whether a peer has had time that this machine has not.
func (r *Replica) fellBehind(p *peer, s stamp) bool {
	return p.uptimes.Own != 0 && s.Uptime > p.uptimes.peersAt(r.world.Uptime())+mostGap
}

// readStamp takes a report's, and keeps it if it is the closest comparison so far.
func (r *Replica) readStamp(p *peer, s stamp) {
	if p.lastUptime = s.Uptime; s.Uptime != 0 && s.Echo != 0 && (p.uptimes.Own == 0 || s.Uptime < p.uptimes.peersAt(s.Echo)) {
		r.keepUptimes(p, Uptimes{Own: s.Echo, Peer: s.Uptime})
	}
}

func (r *Replica) keepUptimes(p *peer, u Uptimes) {
	p.uptimes = u
	if err := r.world.SaveUptimes([2]Uptimes{r.peers[0].uptimes, r.peers[1].uptimes}); err != nil {
		r.halt(fmt.Errorf("keeping the peers' uptimes: %w", err))
	}
}
