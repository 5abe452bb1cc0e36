package link

import (
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

func TestSilentLinkKeepsNoCancelledQueueAlive(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.connect()
		r.setFate(func(memnet.Packet) []time.Duration { return nil })
		r.client.send(new(Queue), 0, 200, cell.MaxBody)
		r.pass(time.Second)
		var queues []weak.Pointer[Queue]
		for range 100 {
			q := new(Queue)
			r.client.send(q, 0, 2, cell.MaxBody)
			r.client.do(func() { r.client.Discard(q) })
			queues = append(queues, weak.Make(q))
		}
		runtime.GC()
		for i, q := range queues {
			if q.Value() != nil {
				t.Fatalf("queue %d is still held", i)
			}
		}
	})
}

func TestCircuitsTakeTurnsAndOneThatHasSatOutGoesFirst(t *testing.T) {
	var r ring
	var pool cell.Pool
	queues := map[rune]*Queue{'a': {}, 'b': {}, 'c': {}, 's': {}}
	push := func(names string) {
		for _, name := range names {
			r.push(queues[name], Bulk, pool.New(cell.Data, uint32(name)))
		}
	}
	take := func(count int) (order string) {
		for range count {
			order += string(rune(r.first.cells.Pop().Circuit))
			r.advance()
		}
		return order
	}
	push(strings.Repeat("cba", 10))
	order := take(4)
	push("s")
	order += take(1)
	push("s") // it has just had its turn
	order += take(10)
	push("s")
	if order += take(1); order != "abca"+"s"+"bcasbcabca"+"s" {
		t.Errorf("they went in the order %s", order)
	}
}

func TestACircuitThatFloodsAsChatGoesAsBulk(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s, q := r.star(1, relayPolicy)[0], new(Queue)
		r.server.do(func() {
			for range 200 {
				s.out.Forward(q, r.server.full(1))
			}
		})
		r.pass(time.Second)
		within(t, "the cells that went as bulk", float64(r.server.counters().Out[Bulk])/FullPacket, 150, 190)
	})
}

func TestALinksOwnCellFollowsItsCircuitsChat(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s, q := r.star(1, relayPolicy)[0], new(Queue)
		r.server.do(func() {
			s.out.SendChat(q, r.server.full(1))
			s.out.Send(r.server.Cells.New(cell.Data, 1))
			if first := s.out.out.front(Chat).Front(); first.Len() == 0 {
				t.Error("it went first")
			}
		})
	})
}

func TestASmallMessageDoesNotWaitForASmallGrant(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, Policy{Patience: time.Minute, Capacity: 1e6})[0]
		within(t, "the cells that took only the wire's time", r.burst(s.out, Chat, 4, onTime[0]+ms), 4, 4)
	})
}

func TestALinkThatCannotSendHoldsOnlyPartOfTheMemory(t *testing.T) {
	const limit = 1000
	for _, class := range []Class{Chat, Bulk} {
		simulate(t, func(t *testing.T, r *rig) {
			spokes := r.star(2, relayPolicy)
			r.server.do(func() { r.server.Cells.Limit = limit })
			r.to(spokes[0].out.to, lose)
			r.burst(spokes[0].out, class, 10*limit, time.Second)
			within(t, "the cells held", float64(r.server.Cells.InUse()), 0, limit/4)
			within(t, "another link's chat that arrives", r.burst(spokes[1].out, Chat, 10, time.Second), 10, 10)
		})
	}
}

func TestALongPathHoldsOnlyPartOfTheMemory(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		const limit = 400
		r.setFate(delay(40 * ms))
		s := r.star(1, userPolicy)[0]
		r.server.do(func() { r.server.Cells.Limit = limit })
		r.flood(s.out, Bulk, 1)
		r.pass(2 * time.Second)
		within(t, "the cells held", float64(r.server.Cells.InUse()), 0, limit/4)
	})
}

type refills int

func (r *refills) Refill() { *r++ }

func TestALinkSaysWhenItHoldsBulkBackAndForHowLong(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.server.setMbit(100)
		s, told := r.star(1, relayPolicy)[0], new(refills)
		q := &Queue{Source: told}
		s.out.to.setMbit(4)
		var backlog time.Duration
		r.server.do(func() {
			for range 100 {
				s.out.SendBulk(q, r.server.full(1))
			}
			r.server.Transmit()
			if left := 100 - q.Len(); !s.out.Held() || int(*told) <= left {
				t.Errorf("held: %v; %d cells left, and their source was called %d times", s.out.Held(), left, *told)
			}
		})
		r.pass(150 * ms) // by when its grant is steady
		r.server.do(func() { backlog = s.out.Backlog(q) })
		took := time.Duration(0)
		for waiting := true; waiting; took += ms {
			r.pass(ms)
			r.server.do(func() { waiting = q.Len() > 0 })
		}
		within(t, "the backlog, over the time that it took", backlog.Seconds()/took.Seconds(), 0.8, 1.25)
	})
}

func TestALinkThatWaitsOnlyForItsNodeIsNotHeld(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		s.out.to.setMbit(4)
		r.flood(s.out, Bulk, 1)
		r.pass(time.Second)
		r.server.setMbit(0.2)
		r.pass(2 * time.Second)
		r.server.do(func() {
			if s.out.Held() {
				t.Error("its sources would turn to other links for nothing")
			}
		})
	})
}

// The link has room for all of this chat. But a circuit whose bulk has backed up has its share of the line already.
func TestACircuitWhoseBulkBacksUpKeepsOnlySparseChat(t *testing.T) {
	for backlog, want := range map[time.Duration][2]float64{0: {200, 200}, 20 * ms: {200, 200}, 150 * ms: {80, 95}} {
		simulate(t, func(t *testing.T, r *rig) {
			r.server.setMbit(20)
			s, q, taken := r.star(1, relayPolicy)[0], new(Queue), 0
			r.flood(s.out, Bulk, 1)
			r.pass(time.Second)
			for range 200 {
				r.server.do(func() {
					for i := 0; i < 1000 && s.out.Backlog(q) < backlog; i++ {
						s.out.SendBulk(q, r.server.full(1))
					}
					c := r.server.Cells.New(cell.Data, 1).Append(make([]byte, 1000)...)
					if s.out.TakesAsChat(q, c) {
						taken++
					}
					r.server.Cells.Free(c)
				})
				r.pass(5 * ms)
			}
			within(t, "the kB of chat in a second, with the first burst", float64(taken), want[0], want[1])
		})
	}
}
