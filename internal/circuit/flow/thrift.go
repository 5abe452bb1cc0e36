package flow

import (
	"time"

	"lanternpost/internal/base/clock"
)

// Behind a node that sheds bulk for want of CPU, a stream is thrifty: it holds work back before any relay has paid for it.
const (
	// A conversation writes once in leastGap plus its path's queue, up to longestGap.
	leastGap, longestGap = 450 * time.Millisecond, 1500 * time.Millisecond
	// A transfer starts with thriftyWindow cells. More would only wait in the relays before that node.
	thriftyWindow = 32
	// An exit's word holds for so long, so a stream that has been idle starts as on a calm path.
	exitWordLife = 5 * time.Second
)

func (s *Stream) firstHopSheds() bool { return s.FirstHop != nil && s.FirstHop.Sheds() }

// sheds reports whether an exit says that it or a middle does.
func (a *ack) sheds() bool { return a.short && a.crowded }

// Thrifty reports whether a node on the path is known to shed. As with waitsForCPU, the exit is told nothing of the entry.
func (s *Stream) Thrifty(now clock.Time) bool {
	return s.send.peer.sheds() && now-s.send.peerAt < exitWordLife || s.firstHopSheds()
}

// WriteGap returns how long a conversation should leave between its writes.
func (s *Stream) WriteGap(now clock.Time) time.Duration {
	if !s.Thrifty(now) {
		return 0
	}
	return min(leastGap+s.legs.queue, longestGap)
}

// startThriftily cuts a transfer's first window, once that many cells have left.
func (s *Stream) startThriftily(now clock.Time) {
	if snd := &s.send; snd.window.used <= thriftyWindow && snd.inNetwork() >= thriftyWindow && snd.segments.At(snd.sent).bulk && s.Thrifty(now) {
		snd.window.cells = min(snd.window.cells, thriftyWindow)
	}
}
