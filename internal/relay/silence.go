package relay

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/cell"
)

// A relay speaks of its next hop's silence first to the circuits whose cells are stuck in it. Only an exitWatch tells the others.
const (
	// exitSilence is the least time after which a middle says that an exit does not answer it.
	exitSilence = 500 * time.Millisecond
	// middleSilence is when an entry gives up a leg. Its cells have long since taken the others.
	middleSilence = 4 * time.Second
	// A circuit that sent a cell this shortly before its link fell silent or ended may have lost it with the link.
	recentUse = 2 * time.Second
)

// silentFor reports whether the peer has owed an answer, and sent nothing at all, for at least so
// long. If it only will have, the peer's timer is set for then.
func (p *peer) silentFor(least time.Duration) bool {
	if p.Silence() == 0 {
		return false
	}
	limit := max(least, 2*p.RoundTrip()+exitSilence/2)
	if !p.Open() { // its distance is unknown
		limit = max(least, 2*exitSilence)
	}
	now := p.relay.endpoint.Now()
	left := limit - min(p.Silence(), now-p.HeardAt())
	if left > 0 {
		p.relay.endpoint.Timers.WakeBy(&p.timer, p, clock.Lazy(now+left))
	}
	return left <= 0
}

// Wake implements clock.Waker. It shows each cell that is stuck on a silent link to its hop.
func (p *peer) Wake(clock.Time) {
	if p.Silence() == 0 {
		return
	}
	var stuck []hop
	p.Rescue(func(c *cell.Cell) bool {
		target := p.hops[c.Circuit]
		if target == nil {
			return false
		}
		if len(stuck) == 0 || stuck[len(stuck)-1] != target {
			stuck = append(stuck, target)
		}
		return target.rescue(c)
	})
	for _, target := range stuck {
		target.checkSilence()
	}
	if p.watch != nil {
		p.watch.raiseAlarm()
	}
}

// usedLately reports whether a circuit whose last cell came at a time should hear at once that
// this link has ended. The others hear when they next send, so they do not all rebuild together.
func (p *peer) usedLately(at clock.Time) bool {
	return at > p.relay.endpoint.Now()-p.Silence()-recentUse
}
