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

// A gap closes, and the reader has yet to take what waited behind it.
func TestCellsThatHadCreditAreKeptAfterAGapHasClosed(t *testing.T) {
	const credit = 3 * usualWindow
	memory := Memory{Cells: &cell.Pool{Limit: 1 << 20}}
	var s Stream
	s.Init(&memory, 0)
	s.recv.furthest, s.recv.promised = credit, credit
	for _, span := range [][2]uint32{{1, 5000}, {0, 1}, {5001, credit}} {
		for seq := span[0]; seq < span[1]; seq++ {
			s.store(0, &frame{seq: seq}, memory.Cells.New(cell.Data, 0).Append(1))
		}
	}
	within(t, "the cells discarded", int(memory.Discarded), 0, 0)
}
