package flow

import (
	"time"

	"lanternpost/internal/base/clock"
)

// An exit cannot feel the client's line, so all that it sends waits at the entry, and an initialWindow would wait 45 s
// at 64 kbit/s. So it starts with trialWindow, and goes on to what the path has shown that it delivers within drainTime.
const (
	trialWindow, drainTime = 32, 2500 * time.Millisecond
	// It asks after earlyCells, which TCP's first window fills, so that the answer comes while TCP gathers speed.
	earlyCells = 8
	// A policer passes a few cells at any speed, so each proves no more than this many.
	mostProven = 8
	// A proof holds for so long after the window's last use.
	proofLife = 5 * time.Minute
)

// trial finds an exit's first window. A client's is the zero value.
type trial struct {
	proven float64       // cells
	trip   time.Duration // without queues, as known before the cells in flight left
}

// StartAtExit makes a new stream the exit's end.
func (s *Stream) StartAtExit() {
	s.Answers, s.send.window.trial.proven = true, trialWindow
	s.send.window.reset()
}

func (t *trial) running() bool { return 0 < t.proven && t.proven < initialWindow }

func (t *trial) restart() { t.proven = min(t.proven, trialWindow) }

func (t *trial) expire(idle time.Duration) {
	if idle > proofLife {
		t.restart()
	}
}

// askForProof takes a cell that leaves for the first time.
func (s *Stream) askForProof(f *frame) {
	snd, t := &s.send, &s.send.window.trial
	if snd.sent == 1 {
		t.trip = s.legs.roundTrip - s.legs.queue
	}
	if t.running() && (snd.sent == earlyCells || snd.sent == trialWindow) && 2*snd.cellsIn(snd.sent) > float64(snd.sent) {
		f.flags |= isQuestion
	}
}

// cellsIn returns how many full cells the first n segments would make.
func (s *sender) cellsIn(n int) (cells float64) {
	for i := range n {
		cells += float64(s.segments.At(i).data.Len()) / MaxSegment
	}
	return cells
}

// prove takes an acknowledgement of n more cells, before they are removed.
func (s *Stream) prove(now clock.Time, n int) {
	snd, t := &s.send, &s.send.window.trial
	if s.legs.bulkQueue > longTrip {
		t.restart()
	} else if t.running() && n >= earlyCells/2 && snd.segments.At(0).tries == 1 {
		// The known round trip may itself have had a queue, so only part of it is taken off.
		took := max(now-snd.segments.At(0).sentAt-t.trip*3/4, drainTime/mostProven)
		if cells := min(snd.cellsIn(n)*float64(drainTime)/float64(took), initialWindow); cells > t.proven {
			t.proven, snd.window.cells = cells, max(snd.window.cells, cells)
		}
	}
}
