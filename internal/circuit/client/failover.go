package client

import (
	"slices"
	"time"

	"lanternpost/internal/base/clock"
)

const (
	// An entry is down when nothing has come from it for this long, and for two round trips.
	entrySilence = 600 * time.Millisecond
	// A handshake may have to find its way past blocked UDP, unless another entry has answered meanwhile.
	handshakeSilence, passedHandshake = 3500 * time.Millisecond, time.Second
	// The user is told when no entry has answered for this long. Its circuits wait.
	offlineAfter = 4 * time.Second
	// An entry that has said that it is leaving is avoided for this long.
	leavingPeriod  = time.Minute
	failoverPeriod = 50 * time.Millisecond
)

// absence is how far an entry's silence has been put to the test. The silence may be
// the user's own, so a spare must answer, and the entry must then miss another ping.
type absence struct {
	noticedAt, challengedAt clock.Time
	confirmed               bool
}

// silence returns how long the entry has owed an answer and sent nothing at all.
func (g *guard) silence() time.Duration {
	if g.link == nil {
		return 0
	}
	return min(g.link.Silence(), g.user.client.endpoint.Now()-g.link.HeardAt())
}

// Offline reports whether the user's circuits are waiting for an entry, and none answers.
func (u *User) Offline() (offline bool) {
	u.client.locked(func() { offline = slices.ContainsFunc(u.guards, (*guard).strandsCircuits) })
	return offline
}

func (g *guard) strandsCircuits() bool { return len(g.circuits) > 0 && g.silence() >= offlineAfter }

func (g *guard) heardAt() clock.Time {
	if g.link == nil || !g.link.Open() {
		return 0
	}
	return g.link.HeardAt()
}

// down reports whether the entry has been silent for long, and not heard since.
func (g *guard) down() bool {
	now, limit := g.user.client.endpoint.Now(), handshakeSilence
	if g.heardAt() > g.absence.noticedAt {
		g.absence = absence{}
	}
	if g.heardAt() != 0 {
		limit = max(entrySilence, 2*g.link.RoundTrip()) + g.link.Leeway()
	} else if slices.ContainsFunc(g.user.guards, func(other *guard) bool { return other.heardAt() > now-g.silence() }) {
		limit = passedHandshake
	}
	if g.absence.noticedAt == 0 && g.silence() > limit {
		g.absence.noticedAt = now
	}
	return g.absence.noticedAt != 0 || now < g.leavingUntil
}

// replaced reports whether another entry should have this one's circuits.
func (g *guard) replaced() bool {
	return g.Left || g.down() && (g.absence.confirmed || g.user.client.endpoint.Now() < g.leavingUntil)
}

// standsIn tests the absence of the entries that come before this one, and reports
// whether all are absent.
func (g *guard) standsIn(preferred []*guard) bool {
	now, all := g.user.client.endpoint.Now(), true
	for _, usual := range preferred {
		switch test := &usual.absence; {
		case usual.replaced():
			continue
		case g.heardAt() <= test.noticedAt:
			g.askSince(test.noticedAt)
		case test.challengedAt == 0:
			test.challengedAt = now
			usual.askSince(now)
		case now-test.challengedAt > usual.answerTime():
			test.confirmed = true
			continue
		default: // one ping may be lost on a full line
			usual.askSince(now - max(failoverPeriod/2, (now-test.challengedAt)/4))
		}
		all = false
	}
	return all
}

// askSince makes the entry owe an answer to something sent no earlier than a given time.
func (g *guard) askSince(since clock.Time) {
	if g.connect() == nil && g.link.Open() && g.pingedAt < since {
		g.ping()
	}
}

func (g *guard) ping() {
	g.pingedAt = g.user.client.endpoint.Now()
	g.link.Ping()
}

// answerTime is how long an entry that is up takes to show it.
func (g *guard) answerTime() time.Duration {
	if g.heardAt() == 0 {
		return time.Second // until its handshake is repeated
	}
	// If the spare too was long unheard, the user's network has just returned, and its backlog slows the first answers.
	outage := min(max(g.absence.challengedAt-g.absence.noticedAt-time.Second, 0), 2*time.Second)
	return g.link.RoundTrip()*5/4 + 100*time.Millisecond + g.link.Leeway() + outage
}

func (g *guard) wakeBy(due clock.Time) {
	g.user.client.endpoint.Timers.WakeBy(&g.timer, g, clock.Lazy(due))
}

// Wake implements clock.Waker. It keeps the link alive, and moves the circuits of an
// entry that is gone.
func (g *guard) Wake(now clock.Time) {
	if offline := g.strandsCircuits(); offline != g.toldOffline {
		g.toldOffline = offline
		g.user.client.onChange()
	}
	if len(g.circuits) == 0 {
		return
	}
	if g.down() || g.Left {
		g.failOver()
	}
	if g.link == nil || g.link.Silence() > 0 || !g.link.Open() {
		g.wakeBy(now + failoverPeriod)
		return
	}
	keepAlive := g.user.client.keepAlive
	if now >= max(g.heardAt(), g.pingedAt)+keepAlive {
		g.ping()
	}
	g.wakeBy(max(g.heardAt(), g.pingedAt) + keepAlive)
}

// failOver gives each circuit to the entry that stands in, with its middles and its
// exit. Nothing is drawn, so an entry gains nothing by falling silent.
func (g *guard) failOver() {
	c, circuits, next := g.user.client, g.sortedCircuits(), g
	if slices.ContainsFunc(circuits, func(conn *Conn) bool { return conn.session != nil }) {
		if chosen, err := g.user.entry(c.directory.Current()); err == nil && g.replaced() {
			next = chosen
		}
	}
	for _, conn := range circuits {
		movable := next != g && conn.session != nil
		switch {
		case movable && !next.relay.Related(&conn.path.Exit):
			conn.moveTo(next)
		case movable && conn.impatient:
			conn.failForOutage()
		}
	}
}

// moveTo sets up the circuit's legs at another entry. Entries hold no circuit key,
// so the stream carries on.
func (c *Conn) moveTo(g *guard) {
	if g.connect() != nil {
		return
	}
	c.client.logger.Debug("a circuit has moved to another entry")
	c.leaveEntry()
	c.guard, c.path.Entry = g, g.relay
	c.joinEntry()
	c.resetLegs()
	now := c.client.endpoint.Now()
	c.excusedAt = now
	c.review(now)
	c.Update()
}
