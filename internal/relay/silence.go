package relay

import (
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
)

// An exit that owes a middle an answer, and sends nothing at all, is late after leastLateness
// and silent after silentMargin more. A queue can make it late. Only a middle can tell
// that from a slow path, so it tells its clients.
const leastLateness, silentMargin = 400 * time.Millisecond, 500 * time.Millisecond

func (p *peer) lateAfter() time.Duration {
	if !p.Open() { // its distance is unknown
		return 2*leastLateness + p.Leeway()
	}
	return max(leastLateness, 2*p.RoundTrip()) + p.Leeway()
}

// silentFor reports whether a silence has lasted so long, and if not wakes the peer when it will have.
func (p *peer) silentFor(limit time.Duration) bool {
	now := p.relay.endpoint.Now()
	silence := min(p.Silence(), now-p.HeardAt())
	if p.Silence() > 0 && silence < limit {
		p.wakeBy(now + limit - silence)
	}
	return silence >= limit
}

// condition returns None, ExitSlow, ExitLate or ExitSilent. A middle that has seen the exit lag
// says so, because one with a sparser link may have seen nothing, and take it for dead.
func (p *peer) condition() reason.Code {
	switch late := p.silentFor(p.lateAfter()); {
	case !late && p.Silence() > 0 && p.PeerLeeway() > 0:
		return reason.ExitSlow
	case !late:
		return reason.None
	case !p.silentFor(p.lateAfter() + silentMargin):
		return reason.ExitLate
	}
	return reason.ExitSilent
}

func (p *peer) wakeBy(due clock.Time) { p.relay.endpoint.Timers.WakeBy(&p.timer, p, clock.Lazy(due)) }

// Wake implements clock.Waker, for a downstream peer that is watched or silent.
func (p *peer) Wake(now clock.Time) {
	p.keepWatch(now)
	if p.condition() != reason.None {
		for _, leg := range hopsOf(p, (*middleLeg).waits) {
			leg.warn()
		}
	}
}

// hopsOf returns a peer's hops of one kind, in an order that does not vary.
func hopsOf[T hop](p *peer, wanted func(T) bool) []T {
	var ids []uint32
	for id, h := range p.hops {
		if found, ok := h.(T); ok && wanted(found) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	hops := make([]T, len(ids))
	for i, id := range ids {
		hops[i] = p.hops[id].(T)
	}
	return hops
}
