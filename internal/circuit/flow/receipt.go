package flow

import "lanternpost/internal/base/clock"

// A short answer needs no acknowledgement of its own if it is the first to acknowledge the client's
// message. Were it lost, the client would send that message again. So the exit marks it as covered and
// sets no timer, and the client acknowledges it with whatever it next sends.

// mostCovered is how many cells an exit keeps waiting in this way.
const mostCovered = 3

// mayCover reports whether f, which is about to get an acknowledgement, can go as covered.
func (s *Stream) mayCover(f *frame, seg *segment) bool {
	snd := &s.send
	isAnswer := s.Answers && f.flags == hasData && seg.tries == 1 && s.recv.next != s.recv.acknowledged
	blocksNothing := snd.unsent() == 0 && snd.credit() > 0 && s.Writable() > 0
	return isAnswer && blocksNothing && (snd.sent == 1 || snd.covered && snd.sent <= mostCovered)
}

// noteCover follows each frame that is sent. Any other than a covered one may stop the client's
// timer, so it must be answered, and the exit's own timer starts.
func (s *Stream) noteCover(now clock.Time, f *frame) {
	if snd := &s.send; snd.covered && snd.sent > 0 && !f.ack.covered {
		snd.progressAt = now
		if f.flags&hasData == 0 {
			f.flags |= isQuestion
		}
	}
	s.send.covered = f.ack.covered
}
