package link

import (
	"cmp"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/pace"
)

// A node whose packets wait, in its line or for its CPU, answers late and would be taken for
// dead. It sees that before anyone has waited long, so it warns its peers with an empty Ping.
const (
	mostLag, lagRound = 250 * time.Millisecond, 150 * time.Millisecond
	// MostLeeway is added to every limit on silence while a warning holds, or just after a lag of one's own.
	MostLeeway = 6 * time.Second
	ownLagLife = 2 * time.Second
	// A warning holds for warningLife, or until its link is seen to be prompt both ways.
	warningLife, warningGap = 20 * time.Second, time.Second
)

// lag is what a node knows of its own slowness. A late packet opens a round, in which each peer
// that is heard has one vote, so that one peer's queue is not taken for the node's.
type lag struct {
	roundAt clock.Time // zero between rounds
	lead    int        // of the late votes over the prompt ones
	// external is the vote of other traffic, which is late once it has crowded out all packets for long.
	external            lagVoter
	onlyExternalSince   clock.Time
	noticedAt, warnedAt clock.Time
}

// lagVoter is the round in which a peer last voted.
type lagVoter clock.Time

// peerLag is what a link has shown of either end's slowness.
type peerLag struct {
	voter lagVoter
	// queue is what the peer's last packet met.
	queue time.Duration
	// These are when the link last carried a warning, in each direction.
	sentAt, receivedAt clock.Time
}

func (e *Endpoint) voteOnLag(voter *lagVoter, late bool) {
	g := &e.lag
	if !e.recent(g.roundAt, pace.LongestRound) {
		if !late {
			return
		}
		g.roundAt, g.lead = e.now, 0
	}
	if *voter != lagVoter(g.roundAt) {
		*voter = lagVoter(g.roundAt)
		g.lead--
		if late {
			g.lead += 2
		}
	}
	if e.now-g.roundAt >= lagRound {
		g.roundAt = 0
		if g.lead > 0 {
			e.warnOfLag()
		}
	}
}

// observeLag takes how long a packet has waited, and how long its sender says that ours did.
func (l *Link) observeLag(in, out time.Duration) {
	e := l.endpoint
	e.lag.onlyExternalSince = 0
	if out != pace.Unknown && max(in, out) < mostLag/2 {
		l.lag.sentAt, l.lag.receivedAt = 0, 0
	}
	l.lag.queue = in
	e.voteOnLag(&l.lag.voter, max(in, out) > mostLag)
	if e.behind() {
		e.warnOfLag()
	}
}

func (e *Endpoint) observeExternalLag() {
	g := &e.lag
	g.onlyExternalSince = cmp.Or(g.onlyExternalSince, e.now)
	if e.now-g.onlyExternalSince > mostLag {
		e.voteOnLag(&g.external, true)
	}
}

// behind reports whether packets may long have been waiting to be read.
func (e *Endpoint) behind() bool { return e.now-e.readUntil > mostLag }

func (e *Endpoint) warnOfLag() {
	e.lag.noticedAt = e.now
	if e.key == nil || e.recent(e.lag.warnedAt, warningGap) {
		return
	}
	e.lag.warnedAt = e.now
	for _, l := range e.links {
		if l.Open() && !e.recent(l.lag.sentAt, warningLife*3/4) {
			l.lag.sentAt = e.now
			l.sendOnce(l.addr, e.Cells.New(cell.Ping, 0))
		}
	}
}

// Leeway returns how much longer than usual the peer may be silent, because it or this node lags.
func (l *Link) Leeway() time.Duration {
	if e := l.endpoint; e.recent(e.lag.noticedAt, ownLagLife) || e.behind() {
		return MostLeeway
	}
	return l.PeerLeeway()
}

// PeerLeeway is the Leeway that the peer's own lag accounts for.
func (l *Link) PeerLeeway() time.Duration {
	switch {
	case l.endpoint.recent(l.lag.receivedAt, warningLife):
		return MostLeeway
	case l.lag.queue > mostLag/2: // a warning may be further back in that queue
		return min(2*l.lag.queue, MostLeeway/4)
	}
	return 0
}

func (e *Endpoint) recent(at clock.Time, span time.Duration) bool { return at != 0 && e.now-at < span }
