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
