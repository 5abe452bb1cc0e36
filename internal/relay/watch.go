package relay

import (
	"slices"
	"time"

	"lanternpost/internal/base/clock"
)

const (
	// A middle pings a watched exit that it has not heard for watchGap.
	watchGap, watchPeriod = 800 * time.Millisecond, 200 * time.Millisecond
	// exitSilence is how long an exit must have owed an answer, and sent nothing at
	// all, before a middle says so.
	exitSilence = 400 * time.Millisecond
)

// exitWatch notices the death of exits that carry idle circuits, whose clients could
// otherwise learn of it only by spending their own data. One timer serves all links.
type exitWatch struct {
	exits []*peer
	timer clock.Timer
}

func (w *exitWatch) add(exit *peer) {
	exit.watchers++
	if !exit.watched {
		exit.watched, w.exits = true, append(w.exits, exit)
	}
	e := exit.relay.endpoint
	e.Timers.WakeBy(&w.timer, w, clock.Lazy(e.Now()+watchPeriod))
}

// Wake implements clock.Waker.
func (w *exitWatch) Wake(now clock.Time) {
	w.exits = slices.DeleteFunc(w.exits, func(exit *peer) bool {
		exit.watched = exit.watchers > 0
		return !exit.watched
	})
	next := clock.Never
	for _, exit := range w.exits {
		due := max(exit.HeardAt(), exit.pingedAt) + watchGap
		if now >= due {
			exit.pingedAt, due = now, now+watchGap
			if exit.Open() && exit.Silence() == 0 { // a silent link probes by itself
				exit.Ping()
			}
		}
		next = min(next, due)
	}
	if len(w.exits) > 0 {
		w.exits[0].relay.endpoint.Timers.WakeBy(&w.timer, w, (next+watchPeriod-1)/watchPeriod*watchPeriod)
	}
}

// hasVanished reports whether a peer is silent, and not only slow or losing some packets.
func (p *peer) hasVanished() bool {
	limit := max(exitSilence, 2*p.RoundTrip())
	if !p.Open() { // its distance is unknown
		limit = 2 * exitSilence
	}
	return p.Silence() > limit && p.relay.endpoint.Now()-p.HeardAt() > limit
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
