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
	// Each byte of a client's chat earns this many of answers.
	answerFactor = 2
)

func (s *Stream) firstHopIsShort() bool { return s.FirstHop != nil && s.FirstHop.ShortOfCPU() }

// waitsForCPU reports whether a node on the path is known to be short of CPU. The client's link tells it of the entry, and the exit
// of itself and the middles. The exit is told nothing of the entry, which it might recognise by that.
func (s *Stream) waitsForCPU() bool { return s.send.peer.short || s.firstHopIsShort() }

// earnAnswers takes data that has come as chat.
func (s *Stream) earnAnswers(n int) {
	if s.Answers {
		s.send.answerable = min(s.send.answerable+answerFactor*n, chatBurst)
	}
}

// takeAnswer reports whether a write keeps its window and its class because the client's chat has earned that. An exit cannot
// tell small messages from a file, or that the client or its entry is short of CPU. So it follows the client, which can.
func (s *Stream) takeAnswer(now clock.Time, n int) bool {
	snd := &s.send
	earned := 0 < n && n <= snd.answerable
	snd.answerable = max(snd.answerable-n, 0)
	return earned && snd.talk.Allow(now, busyRate, chatBurst, n)
}

// admits reports whether the window has room for the first unsent cell.
func (s *Stream) admits(now clock.Time) bool {
	snd := &s.send
	next := snd.segments.At(snd.sent)
	return snd.window.admits(now, snd.inNetwork()) ||
		snd.inNetwork() < talkWindow && (next.earned || !next.bulk && s.waitsForCPU())
}
