package flow

import (
	"testing"
	"time"

	"lanternpost/internal/circuit/split"
	"lanternpost/internal/transport/cell"
)

func TestTheCacheKeepsAllThatHadCredit(t *testing.T) {
	for _, limit := range []int{500, 32_000, 1 << 20} {
		memory := Memory{Cells: &cell.Pool{Limit: limit}}
		var s Stream
		s.Init(&memory, 0)
		s.recv.reader.peak = maxWindow
		credit := s.credit(0)
		for seq := 1; seq < credit; seq++ { // the first is late
			s.store(0, &frame{seq: uint32(seq)}, memory.Cells.New(cell.Data, 0))
		}
		if memory.Discarded > 0 || memory.Reordering > limit/4 {
			t.Errorf("with %d cells, credit for %d: %d were kept and %d discarded", limit, credit, memory.Reordering, memory.Discarded)
		}
	}
}

func TestAnAckCountsAWideWindowsHeldCells(t *testing.T) {
	var pool cell.Pool
	for _, held := range []int{0, heldMask, heldMask + 1, mostHeld} {
		c, sent, got := pool.New(cell.Data, 0), frame{flags: hasAck, ack: ack{held: uint16(held)}}, frame{}
		sent.encode(c)
		if !got.decode(c) || got.ack != sent.ack {
			t.Errorf("%d became %+v", held, got.ack)
		}
	}
}

// So it is with a middle of an earlier release, which takes a cell that thousands have passed for a replay.
func TestAWideWindowFullOfGapsIsSoonRepairedAndGivenUp(t *testing.T) {
	p := newPath()
	p.queues, p.unwritten = [split.Legs]time.Duration{100 * ms, 100 * ms, 100 * ms, 100 * ms}, 1_000_000
	p.run(1500 * ms)
	from := p.from.send.first + uint32(p.from.send.sent)
	p.lose = func(s sending) bool { return !s.again && s.seq > from && s.seq < from+mostHeld && s.seq%100 == 0 }
	p.run(5 * time.Second)
	within(t, "the cells that have arrived since", p.arrived()-int(from), mostHeld, 1_000_000)
	within(t, "the allowance", p.from.sendAllowance(), usualWindow, usualWindow)
}

func TestAnExitsWindowOpensAfterOneRoundTripAndStaysOpen(t *testing.T) {
	p := exitPath(0)
	p.unwritten = 0
	p.queues = [split.Legs]time.Duration{}
	for _, step := range []struct {
		pause       time.Duration
		least, most int
	}{{0, trialWindow, trialWindow}, {10 * time.Second, initialWindow, initialWindow}, {proofLife + time.Minute, trialWindow, trialWindow}} {
		p.run(step.pause)
		p.unwritten = 280
		within(t, "the first flight", p.run(30*ms).count(fresh), step.least, step.most)
		p.run(40 * ms)
		within(t, "the cells left after a round trip", p.unwritten+p.from.send.unsent(), 0, 0)
		p.run(time.Second)
	}
}

func TestCellsThatPassTheBacklogDoNotHideIt(t *testing.T) {
	p := newPath()
	p.cellTime, p.unwritten = ms, 100_000
	for range 15 {
		p.run(time.Second)
		within(t, "the backlog in ms", int((p.freeAt - p.now).Milliseconds()), 0, 500)
	}
}
