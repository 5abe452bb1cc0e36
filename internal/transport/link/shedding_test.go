package link

import (
	"testing"
	"time"

	"lanternpost/internal/transport/cell"
)

func TestOnlyALastingLackOfCPUMakesANodeShedAndThenForAWhile(t *testing.T) {
	const pause = 140 * ms
	n := newLateReader(1e6, 4e6)
	expect := func(when string, sheds bool) {
		t.Helper()
		if n.Sheds() != sheds {
			t.Errorf("%s, it sheds: %v", when, !sheds)
		}
	}
	for range 20 {
		n.read(pause, pause)
		n.read(pause, 0)
		expect("after pauses", false)
	}
	n.read(2*time.Second, 100*ms)
	expect("while it stays behind", true)
	n.read(3*time.Second, 0)
	expect("once it is relieved", true)
	n.read(4*time.Second, 0)
	expect("long after", false)
}

func TestAPeerHearsOfSheddingAndForgetsIt(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		heard := func() (sheds bool) {
			r.burst(s.in, Chat, 1, 2*time.Second)
			s.in.from.do(func() { sheds = s.in.Sheds() })
			return sheds
		}
		before := heard()
		r.server.do(func() { r.server.access.shedding.until = r.server.now + 2*time.Second })
		during := heard()
		r.pass(shedWordLife)
		if after := heard(); before || !during || after {
			t.Errorf("the peer knows of shedding: %v, then %v, then %v", before, during, after)
		}
	})
}

func TestTheWordOfSheddingNeverMakesAPacketLarge(t *testing.T) {
	l := &Link{endpoint: NewEndpoint(Config{})}
	l.endpoint.access.shedding.until = l.endpoint.now + time.Minute
	for room, added := range map[int]int{-200: 0, cell.HeaderSize - 1: 0, cell.HeaderSize: cell.HeaderSize} {
		within(t, "the bytes added", float64(len(l.appendShedding(nil, room))), float64(added), float64(added))
	}
}

func TestAPeerThatShedsIsSilentOnlyLater(t *testing.T) {
	for sheds, limit := range map[bool]time.Duration{false: 0, true: shedSilence} {
		simulate(t, func(t *testing.T, r *rig) {
			s := r.star(1, relayPolicy)[0]
			if sheds {
				r.server.do(func() { r.server.access.shedding.until = r.server.now + time.Minute })
			}
			r.burst(s.in, Chat, 1, time.Second)
			r.from(r.server, lose)
			r.burst(s.in, Chat, 1, 0)
			waited := time.Duration(0)
			for silent := false; !silent && waited < time.Minute; waited += 100 * ms {
				r.pass(100 * ms)
				s.in.from.do(func() { silent = s.in.Silence() > 0 })
			}
			within(t, "the seconds until it is silent", waited.Seconds(), limit.Seconds(), limit.Seconds()+1)
		})
	}
}

func TestASwampedNodeShedsWithoutFurtherProof(t *testing.T) {
	n := newLateReader(1e6, 0)
	if n.read(300*ms, 300*ms); !n.Sheds() {
		t.Error("it has not caught up for 300 ms, and does not shed")
	}
}

func TestABusyConversationStaysChatAtANodeThatShedsButAFloodDoesNot(t *testing.T) {
	for kB, want := range map[int][2]float64{200: {1, 1}, 1000: {0.3, 0.4}} {
		l := &Link{endpoint: NewEndpoint(Config{Bandwidth: 1e9})}
		e, queue, taken := l.endpoint, new(Queue), 0
		e.now, e.access.shedding.until, e.access.strain = time.Minute, time.Hour, 1
		c := e.Cells.New(cell.Data, 0).Append(make([]byte, 1000)...)
		for range 10 * kB {
			if e.now += time.Second / time.Duration(kB); l.TakesAsChat(queue, c) {
				taken++
			}
		}
		within(t, "the part that stays chat", float64(taken)/float64(10*kB), want[0], want[1])
	}
}

func TestChatLeavesInTrainsOnlyWhereCPUIsShort(t *testing.T) {
	for lateness, want := range map[time.Duration]float64{0: 0, 10 * ms: 3} {
		simulate(t, func(t *testing.T, r *rig) {
			s, inTrain := r.star(1, relayPolicy)[0], 0
			r.server.do(func() {
				r.server.access.lateness = lateness
				for range 3 {
					s.out.SendChat(new(Queue), r.server.full(1))
				}
				r.server.Transmit()
				for _, d := range r.server.outbox {
					if d.Train {
						inTrain++
					}
				}
			})
			within(t, "the packets in a train", float64(inTrain), want, want+1)
		})
	}
}
