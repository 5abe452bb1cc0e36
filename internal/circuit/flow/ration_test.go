package flow

import (
	"testing"
	"time"
)

// eachEnd runs a test with the sender's node rationing, and with the receiver's. The receiver's credit is known by then.
func eachEnd(t *testing.T, test func(t *testing.T, p *path, end *Stream)) {
	for _, name := range []string{"sender", "receiver"} {
		t.Run(name, func(t *testing.T) {
			p := newPath()
			end := map[string]*Stream{"sender": &p.from, "receiver": &p.to}[name]
			end.memory.Rationing.On = true
			p.say()
			p.run(2 * time.Second)
			test(t, p, end)
		})
	}
}

func TestATransferWithoutATurnGetsItsRationAndNeverFallsSilent(t *testing.T) {
	eachEnd(t, func(t *testing.T, p *path, end *Stream) {
		p.unwritten = 1 << 20
		within(t, "the first cells", p.run(2*time.Second).count(fresh), firstRation, firstRation+transferRun/MaxSegment)
		for range 10 {
			sent := p.run(DripGap)
			within(t, "the cells in a gap", sent.count(fresh), leastDrip, leastDrip)
			within(t, "all frames in it", len(sent), leastDrip, leastDrip)
		}
		end.memory.Rationing.Drip = 10
		within(t, "the cells of larger drips", p.run(10*DripGap).count(fresh), 90, 100)
		end.HoldTurn(p.now, true)
		within(t, "the cells in a turn's first second", p.run(time.Second).count(fresh), initialWindow, 1<<20)
		end.HoldTurn(p.now, false)
		p.run(DripGap)
		within(t, "the cells after it", p.run(10*DripGap).count(fresh), 90, 100)
		end.memory.Rationing.On = false
		within(t, "the cells once nobody waits", p.run(DripGap+time.Second).count(fresh), initialWindow, 1<<20)
	})
}

func TestSmallFilesNeedNoTurn(t *testing.T) {
	eachEnd(t, func(t *testing.T, p *path, _ *Stream) {
		for range 10 {
			p.from.Write(p.now, make([]byte, 30_000))
			within(t, "the cells of a file", p.run(time.Second).count(fresh), 30_000/MaxSegment+1, 30_000/MaxSegment+1)
		}
	})
}

func TestAConversationsBacklogNeedsNoTurn(t *testing.T) {
	eachEnd(t, func(t *testing.T, p *path, _ *Stream) {
		for range 40 {
			p.to.Write(p.now, make([]byte, 100))
			p.run(200 * ms)
			p.say()
			p.run(200 * ms)
			p.from.Read(p.now, make([]byte, 100))
		}
		p.run(2 * time.Second)
		p.unwritten = 200
		within(t, "the cells of the backlog", p.run(time.Second).count(fresh), 200, 200)
	})
}

// An exit that reads a download under a small grant gets it in such pieces.
func TestAFileThatIsWrittenInScrapsGainsNoRations(t *testing.T) {
	eachEnd(t, func(t *testing.T, p *path, _ *Stream) {
		var waiting []byte
		for i := range 400 {
			if waiting = append(waiting, make([]byte, []int{4000, 300}[i%2])...); p.from.Writable() > 0 {
				waiting = waiting[p.from.Write(p.now, waiting):]
			}
			p.run(50 * ms)
		}
		within(t, "the cells in 20 s", p.arrived(), firstRation, 4*firstRation)
	})
}

func TestAWriterThatHasToWaitLeavesOnlyFullCellsOfBulk(t *testing.T) {
	p := newPath()
	p.to.memory.Rationing.On = true
	p.say()
	p.run(2 * time.Second)
	var rest []byte
	for range 3000 {
		if len(rest) == 0 {
			rest = make([]byte, transferRun+22) // a record of TLS
		}
		if p.from.Writable() > 0 {
			rest = rest[p.from.Write(p.now, rest):]
		}
		p.run(10 * ms)
	}
	late := sendings(p.sent[len(p.sent)-16:])
	within(t, "the full cells of bulk", late.count(func(s sending) bool { return s.bulk && len(s.data) == MaxSegment }), 16, 16)
}

func TestAClientWhoseTransfersTakeTurnsSaysThatItSheds(t *testing.T) {
	p := newPath()
	p.from.memory.Rationing = Rationing{On: true, WriteGap: time.Second}
	p.say()
	if p.run(100 * ms); !p.to.Thrifty(p.now) {
		t.Error("the exit does not know")
	}
	within(t, "the cells that it leaves unacknowledged for an answer to come", len(p.run(thriftyPatience))+p.from.InFlight(), 1, 1)
	within(t, "the frames that the client repeats", len(p.run(5*time.Second)), 0, 0)
	within(t, "the gap in ms", int(p.from.WriteGap(p.now)/ms), 1000, 1000)
}

func TestAGatheredWriteLeavesWhole(t *testing.T) {
	p := newPath()
	p.from.Converses, p.from.FirstHop = true, sheddingHop{}
	p.jam(len(p.queues))
	p.from.Write(p.now, make([]byte, 2*MaxSegment+300))
	within(t, "the cells that leave at once", p.run(10*ms).count(fresh), 3, 3)
}

func TestARationIsNoJam(t *testing.T) {
	p := newPath()
	p.from.memory.Rationing.On, p.unwritten, p.readLimit = true, 1<<20, 1
	p.from.HoldTurn(p.now, true)
	p.run(20 * time.Second)
	p.from.HoldTurn(p.now, false)
	for range 500 {
		p.to.Write(p.now, make([]byte, p.to.Writable()))
		if p.run(10 * ms); p.to.Jammed() {
			t.Fatal("the exit takes the client for one that does not read")
		}
		p.from.Read(p.now, make([]byte, 64*MaxSegment))
	}
}
