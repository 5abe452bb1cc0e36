package client

import (
	"lanternpost/internal/base/silence"
	"lanternpost/internal/transport/link"
)

// An entry link has at most this many legs that were asked for and are unanswered, and half as many
// unless someone waits for their circuits. So a gateway's thousands of circuits are rebuilt as fast as
// the entry answers and no faster, and those with something to send go first.
const urgentLegs = 128

// A slow link has one for each legRate, which is half a second of requests, down to leastLegs. Requests go ahead of
// all data, so more would make every circuit late, and each that then moved would add its own.
const legRate, leastLegs = 1000, 16 // bytes a second, and legs

// place says in which of its entry's queues a circuit waits for its turn to build legs.
type place uint8

const (
	notQueued place = iota
	queuedUrgent
	queuedIdle
)

func (g *guard) hasRoom(p place) bool {
	most := urgentLegs
	if g.link != nil {
		most = int(min(max(g.link.Rate(link.Chat)/legRate, leastLegs), urgentLegs))
	}
	return g.askedLegs < most/2 || p == queuedUrgent && g.askedLegs < most
}

// claim returns the queue for a circuit's next leg. One leg is urgent, and more only if that one is late.
func (c *Conn) claim() place {
	if c.urgent() && c.count(joined) == 0 && (!c.hasLeg() || c.monitor.State >= silence.Late) {
		return queuedUrgent
	}
	return queuedIdle
}

// admit reports whether a circuit may ask for a leg now, and otherwise queues it. A turn is
// one leg, so a crowd gets its first legs before its others.
func (g *guard) admit(c *Conn) bool {
	p := c.claim()
	if g.hasRoom(p) && (g.turns[p].Len() == 0 || g.serving == c) {
		c.queued, g.serving = notQueued, nil
		return true
	}
	if c.queued != p {
		c.queued = p
		g.turns[p].Push(c)
	}
	return false
}

// countAsked brings the entry's count of unanswered legs up to date with one circuit's.
func (g *guard) countAsked(c *Conn) {
	n := c.count(asked) - c.count(created)
	g.askedLegs, c.askedLegs = g.askedLegs+n-c.askedLegs, n
	for _, p := range [...]place{queuedUrgent, queuedIdle} {
		if g.turns[p].Len() > 0 && g.hasRoom(p) {
			g.wakeBy(g.user.client.endpoint.Now())
		}
	}
}

// serveTurns lets queued circuits build while there is room.
func (g *guard) serveTurns() {
	for _, p := range [...]place{queuedUrgent, queuedIdle} {
		for g.turns[p].Len() > 0 && g.hasRoom(p) {
			if c := g.turns[p].Pop(); c.guard == g && c.queued == p {
				g.serving, c.queued, c.reviewAt = c, notQueued, 0
				c.Update()
			}
		}
		g.turns[p].Shrink()
	}
	g.serving = nil
}
