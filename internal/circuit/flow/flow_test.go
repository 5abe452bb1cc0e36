package flow

import (
	"bytes"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/split"
	_ "lanternpost/internal/testkit/seeded"
	"lanternpost/internal/transport/cell"
)

func (m *model) checkTransfer(limit time.Duration) {
	finished := m.run(limit)
	for i, e := range m.ends {
		if wrote := m.ends[1-i].wrote; !finished || !bytes.Equal(e.read, wrote) {
			m.t.Fatalf("end %d has %d of %d bytes at %v; finished: %v", i, len(e.read), len(wrote), m.now, finished)
		}
		if e.memory.Cells.InUse() != 0 || e.memory.Reordering != 0 {
			m.t.Fatalf("end %d still holds %d cells, %d of them out of order", i, e.memory.Cells.InUse(), e.memory.Reordering)
		}
	}
}

func TestEveryByteArrivesOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { newModel(t, drawWeather(t)).checkTransfer(10 * time.Hour) })
}

func TestStreamCutAtAnyMomentGivesBackItsMemory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t, drawWeather(t))
		m.run(time.Second + time.Duration(rapid.IntRange(1, 5000).Draw(t, "cut"))*time.Millisecond)
		for _, e := range m.ends {
			if e.Release(); e.memory.Cells.InUse() != 0 || e.memory.Reordering != 0 {
				t.Fatalf("%d cells leaked, %d of them out of order", e.memory.Cells.InUse(), e.memory.Reordering)
			}
		}
	})
}

var fair = weather{
	Delays: [split.Legs]time.Duration{90 * time.Millisecond, 20 * time.Millisecond, 60 * time.Millisecond, 40 * time.Millisecond},
	Sizes:  [2]int{2_000_000, 3000}, CellLimits: [2]int{100_000, 100_000},
}

func TestReorderingAloneResendsNothing(t *testing.T) {
	m := newModel(t, fair)
	m.checkTransfer(time.Minute)
	if resent := m.ends[0].memory.Resent + m.ends[1].memory.Resent; resent > 0 || m.ends[1].memory.PeakReordering == 0 {
		t.Errorf("%d cells were sent again, and %d reordered", resent, m.ends[1].memory.PeakReordering)
	}
}

func TestSequenceNumbersWrap(t *testing.T) {
	w := fair
	w.Loss = 0.05
	m := newModel(t, w)
	for _, e := range m.ends {
		const start = 1<<32 - 100
		e.send.first, e.recv.next = start, start
		e.send.limit += start
		e.recv.promised += start
	}
	m.checkTransfer(time.Hour)
}

func TestLegThatDeliversNothingIsAvoided(t *testing.T) {
	for slot := range split.Legs {
		w := fair
		w.Dead[slot], w.Sizes[0] = true, 12_000_000
		m := newModel(t, w)
		m.checkTransfer(time.Minute)
		sender, cells := m.ends[0], w.Sizes[0]/MaxSegment
		if sender.SuspectSince(slot) == 0 || int(sender.memory.Resent) > cells/8 {
			t.Errorf("slot %d: suspected since %v, and %d of %d cells sent again", slot, sender.SuspectSince(slot), sender.memory.Resent, cells)
		}
	}
}

func TestReaderThatStopsHoldsBothEndsToTheirAllowance(t *testing.T) {
	w := fair
	w.CellLimits = [2]int{1600, 1600}
	m := newModel(t, w)
	m.ends[1].readsAt = time.Hour
	m.run(30 * time.Minute)
	for i, e := range m.ends {
		if held := e.memory.Cells.InUse(); held > w.CellLimits[i]/4 || e.silence(m.now+e.offset) > 10*time.Second {
			t.Errorf("end %d holds %d cells, and has waited %v for an answer", i, held, e.silence(m.now+e.offset))
		}
	}
	m.checkTransfer(2 * time.Hour)
}

func TestFarewellCarriesItsReason(t *testing.T) {
	m := newModel(t, fair)
	from, to := m.ends[0], m.ends[1]
	if !to.Receive(to.offset+m.now, from.Farewell(from.offset+m.now, reason.Draining), 0, true) || to.ClosedBy() != reason.Draining || to.Arrived() {
		t.Errorf("closed by %v; passes for whole: %v", to.ClosedBy(), to.Arrived())
	}
}

func FuzzFrame(f *testing.F) {
	f.Add([]byte{hasData, 0, 0, 0, 1, 0, 0, 0, 0, 0, 2, 'h', 'i'}, uint8(0))
	f.Add(bytes.Repeat([]byte{0xff}, 70), uint8(2))
	f.Fuzz(func(t *testing.T, text []byte, size uint8) {
		var pool cell.Pool
		var first, second frame
		n := []int{shortFrame, halfFrame, fullFrame, min(len(text), cell.MaxBody)}[size%4]
		if !first.decode(pool.New(cell.Data, 0).Append(append(text, make([]byte, n)...)[:n]...)) {
			return
		}
		again := pool.New(cell.Data, 0)
		first.encode(again)
		if !second.decode(again) || second.flags != first.flags || second.ack != first.ack || second.seq != first.seq || !bytes.Equal(second.data, first.data) {
			t.Fatalf("%+v came back as %+v", first, second)
		}
	})
}

// FuzzHostilePeer plays arbitrary frames to a stream that is busy both ways.
func FuzzHostilePeer(f *testing.F) {
	f.Add([]byte{hasData, 1, 5, 0, 0, 0, 0, 0, hasAck | hasSack, 9, 0, 3, 200, 1, 255, 7, hasData | isLast, 200, 0, 0, 0, 0, 0, 0})
	f.Add(bytes.Repeat([]byte{hasAck | isPing, 250, 0, 0, 0, 255, 3, 128}, 20))
	f.Fuzz(func(t *testing.T, script []byte) {
		const limit = 2000
		memory, now := Memory{Cells: &cell.Pool{Limit: limit}}, time.Second
		var s Stream
		s.Init(&memory, now)
		text := make([]byte, 8*MaxSegment)
		for ; len(script) >= 8; script = script[8:] {
			now += time.Duration(script[1]) * time.Duration(script[1]) * 100 * time.Microsecond
			in := frame{flags: script[0] &^ isClose, stamp: s.stamp(now) + uint32(int8(script[7]))<<(script[6]%32), data: text[:script[5]%40]}
			in.seq = s.recv.next + uint32(int8(script[2]))
			in.ack = ack{next: s.send.first + uint32(int8(script[3])), credit: uint16(script[4]) << (script[6] % 9), held: uint16(script[5]), timed: script[6]}
			for i := range in.ack.sack {
				in.ack.sack[i], in.ack.delays[i%split.Legs] = script[i%8], be.Uint16(script[i%7:])
			}
			c := memory.Cells.New(cell.Data, 0)
			if in.encode(c); !s.Receive(now, c, int(script[7]%split.Legs), true) {
				break
			}
			s.Write(now, text[:int(script[4])*len(text)/255])
			s.Read(now, text[:script[2]])
			for sent := 0; ; sent++ {
				if c = s.Next(now, script[7] < 200); c == nil {
					break
				}
				if memory.Cells.Free(c); sent > limit {
					t.Fatal("the stream sends without end")
				}
			}
			if memory.Cells.InUse() > limit/2 || s.Deadline(now) <= now {
				t.Fatalf("it holds %d cells, and wants to wake at %v, now %v", memory.Cells.InUse(), s.Deadline(now), now)
			}
		}
		if s.Release(); memory.Cells.InUse() != 0 || memory.Reordering != 0 {
			t.Fatalf("%d cells leaked, %d of them out of order", memory.Cells.InUse(), memory.Reordering)
		}
	})
}
