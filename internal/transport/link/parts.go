package link

import (
	"net/netip"
)

// This file keeps one peer to its part of what all links share. A listed relay is one peer over
// all its links. A stranger has no identity beyond its link, or before that its address.

// chatHeld returns the cells of chat that the peer's links hold.
func (l *Link) chatHeld() int {
	if id := l.identity(); id != nil {
		return id.chatCells
	}
	return l.out.chatCells
}

// The node may send a late packet again at once for every guessGap that it sends, and guessBurst together.
const guessGap, guessBurst = 50, 4

// spendGuess takes one early resend from the node's budget, if the peer may have it. One that has
// lately had one needs a full budget, and strangers leave the last to listed relays.
func (l *Link) spendGuess() bool {
	e, sent, dueAt, left := l.endpoint, l.endpoint.Counters.PacketsOut, &l.guessDueAt, uint64(1)
	if id := l.identity(); id != nil {
		dueAt, left = &id.guessDueAt, 0
	}
	if e.key == nil { // a client shares with nobody
		left = 0
	} else if sent < *dueAt {
		left = guessBurst - 1
	}
	if e.guessesPaidAt > sent+(guessBurst-1-left)*guessGap {
		return false
	}
	e.guessesPaidAt, *dueAt = max(e.guessesPaidAt, sent)+guessGap, sent+guessBurst*guessGap
	return true
}

// mayAnswer limits the packets that are sent at once, outside the scheduler, at a peer's
// bidding, to a twentieth of the outbound link. One address gets half of that.
func (e *Endpoint) mayAnswer(to netip.AddrPort) bool {
	const size, burst = 100, 50 << 10
	rate, own := e.access.out.Rate()/20, &e.gate.answers[e.gate.hashSource(to)%sources]
	return own.Allow(e.now, rate/2, burst/2, size) && e.answers.Allow(e.now, rate, burst, size)
}
