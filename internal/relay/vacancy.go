package relay

import (
	"context"
	"time"

	"lanternpost/internal/base/reason"
)

// Silence cannot tell a dead exit from one that is paused or cut off. But the host of a process that has ended
// says that its port is closed, and the circuits have ended with it. So a middle knocks at an exit that is long silent.
const (
	knockAfter, knockLength = 20 * time.Second, 4 * time.Second
	// All exits are silent to a middle whose own line is down, and each knock takes a socket.
	mostKnocks = 16
)

// ofOpenCircuit reports whether the leg's circuit has reached its exit. Any other may yet reach the exit's next run.
func (m *middleLeg) ofOpenCircuit() bool { return m.answered || m.repairs }

// knock asks an exit's host whether the exit still runs, if that is due. The answer holds only for the circuits that came before the question.
func (p *peer) knock() {
	r := p.relay
	now := r.endpoint.Now()
	if r.config.Vacant == nil || !p.silentFor(knockAfter) || now < p.knockAt || r.knocks >= mostKnocks || r.ctx.Err() != nil {
		return
	}
	var legs []*middleLeg
	for _, h := range p.hops {
		if m, ok := h.(*middleLeg); ok && m.ofOpenCircuit() {
			legs = append(legs, m)
		}
	}
	p.knockAt = now + knockLength
	r.knocks++
	r.workers.Go(func() {
		ctx, cancel := context.WithTimeout(r.ctx, knockLength)
		defer cancel()
		vacant := r.config.Vacant(ctx, p.lane.addr)
		r.locked(func() {
			r.knocks--
			if vacant && p.HeardAt() < now {
				for _, m := range legs {
					m.exitHasEnded()
				}
			}
		})
	})
}

// exitHasEnded tells a client that waits for the exit what a restarted one would. The others hear when they next send.
func (m *middleLeg) exitHasEnded() {
	if m.exit.hops[m.exitID] != m {
		return
	}
	m.exit.dropHop(m.exitID)
	if m.lost = reason.Expired; m.warnedAt > m.exit.HeardAt() {
		m.end(m.lost)
	}
}
