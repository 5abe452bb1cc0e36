package flow

import (
	"testing"

	"lanternpost/internal/transport/cell"
)

// A leg dies under a window that is larger than the cache. The other legs' cells fill
// the cache, and what is sent again must still get in.
func TestAFullCacheTakesTheCellsThatFillItsGaps(t *testing.T) {
	const window, legs = 2000, 4
	memory := Memory{Cells: &cell.Pool{Limit: 36_000}}
	var s Stream
	s.Init(&memory, 0)
	arrive := func(seq uint32) {
		if c := memory.Cells.New(cell.Data, 0); !s.store(0, &frame{seq: seq}, c) {
			memory.Cells.Free(c)
		}
	}
	for seq := range uint32(window) {
		if seq%legs != 0 {
			arrive(seq)
		}
	}
	if memory.Discarded == 0 {
		t.Fatal("the cache never filled")
	}
	full := memory.PeakReordering
	for seq := sackCells - legs; seq >= 0; seq -= legs { // the first comes last
		arrive(uint32(seq))
	}
	if s.recv.next != sackCells || memory.PeakReordering > full || memory.Cells.InUse() != memory.Reordering {
		t.Errorf("one round of repair reached cell %d of %d; the cache grew from %d to %d; %d cells are in use, %d cached",
			s.recv.next, sackCells, full, memory.PeakReordering, memory.Cells.InUse(), memory.Reordering)
	}
}
