package flow

import (
	"testing"
	"time"

	"lanternpost/internal/circuit/split"
	"lanternpost/internal/transport/cell"
)

func TestAPeerThatHasVanishedIsSentOneCellATimeout(t *testing.T) {
	const cells = 30
	memory := Memory{Cells: &cell.Pool{Limit: 1 << 16}}
	var s Stream
	now := time.Second
	s.Init(&memory, now)
	sent := func() (copies int) {
		for c := s.Next(now, true); c != nil; c = s.Next(now, true) {
			if c.Len() > MaxSegment/4 {
				copies += split.Route(c.Route).Copies()
			}
			memory.Cells.Free(c)
		}
		return copies
	}
	for range cells {
		s.Write(now, make([]byte, MaxSegment/3))
		sent()
	}
	s.send.peer.sack[(cells-1)/8] = 1 << ((cells - 1) % 8) // only the last one arrived

	for timeout := 1; timeout <= 8; timeout++ {
		now = s.timeoutAt()
		if copies := sent(); timeout > 1 && (copies == 0 || copies > split.Legs) {
			t.Errorf("timeout %d sent %d cells", timeout, copies)
		}
	}
}

func TestFramesThatSatOutAnOutageDoNotLengthenTimeouts(t *testing.T) {
	var ls legs
	report := func(now, trip time.Duration) {
		ls.report(now, &ack{timed: 1, delays: [split.Legs]uint16{50}}, uint16(trip.Milliseconds())-50)
	}
	report(time.Second, 100*time.Millisecond)
	for waited := 20 * time.Second; waited > 0; waited -= 4 * time.Second {
		report(22*time.Second, waited)
	}
	if ls.slowest > 2500*time.Millisecond {
		t.Errorf("after an outage the slowest round trip is %v", ls.slowest)
	}
	for queue := time.Second; queue <= 10*time.Second; queue += time.Second {
		report(22*time.Second+queue, queue)
	}
	if ls.slowest != 10*time.Second {
		t.Errorf("behind a queue that grew to 10 s it is %v", ls.slowest)
	}
}
