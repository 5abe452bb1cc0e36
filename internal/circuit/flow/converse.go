package flow

import "lanternpost/internal/base/clock"

// Behind a queue, a busy conversation's window shrinks until its messages back up and go as bulk. On a full line
// that lets quieter streams pass. But a node that is short of CPU delays every stream whatever this one
// sends, and sheds nearly all bulk. So there a conversation keeps its window and its class.
const (
	// It may catch up by this much, on top of busyRate.
	catchUp = 128 << 10
	// This many cells of chat may be in flight, which is busyRate over a slow round trip.
	talkWindow = 40
)

func (s *Stream) firstHopIsShort() bool { return s.FirstHop != nil && s.FirstHop.ShortOfCPU() }

// waitsForCPU reports whether a node on the path is known to be short of CPU. The client's link tells it of the entry, and the exit
// of itself and the middles. The exit is told nothing of the entry, which it might recognise by that.
func (s *Stream) waitsForCPU() bool { return s.send.peer.short || s.firstHopIsShort() }

// admits reports whether the window has room for the first unsent cell.
func (s *Stream) admits(now clock.Time) bool {
	snd := &s.send
	s.startThriftily(now)
	return snd.window.admits(now, snd.inNetwork()) ||
		snd.inNetwork() < talkWindow && !snd.segments.At(snd.sent).bulk && s.waitsForCPU()
}
