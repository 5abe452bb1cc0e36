package flow

import (
	"testing"
	"time"

	"lanternpost/internal/transport/cell"
)

func TestAShortCellWaitsOnlyIfAWriteCanFillIt(t *testing.T) {
	for written, want := range map[int]int{modestWindow: modestWindow, modestWindow - 1: modestWindow - 2} {
		memory, now := Memory{Cells: &cell.Pool{Limit: 1000}}, time.Second
		var s Stream
		s.Init(&memory, now)
		s.StartAtExit()
		s.Joined(0, 0)
		s.Write(now, make([]byte, written*MaxSegment-100))
		for c := s.Next(now, true); c != nil; c = s.Next(now, true) {
			memory.Cells.Free(c)
		}
		if s.InFlight() != want {
			t.Errorf("%d cells of %d left at once, and %d should", s.InFlight(), written, want)
		}
	}
}
