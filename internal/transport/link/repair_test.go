package link

import (
	"testing"
	"time"

	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

func (n *node) counters() (c Counters) {
	n.do(func() { c = n.Counters })
	return c
}

// every applies a fate to each nth full packet.
func every(n int, fate func(memnet.Packet) []time.Duration) func(memnet.Packet) []time.Duration {
	count := 0
	return func(p memnet.Packet) []time.Duration {
		if len(p.Data) == MaxPacket {
			if count++; count%n == 0 {
				return fate(p)
			}
		}
		return onTime
	}
}

func TestReorderingIsNoLoss(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		s.out.to.setMbit(8)
		r.from(r.server, every(10, delay(onTime[0]+15*ms)))
		bulk := r.flood(s.out, Bulk, 1)
		r.pass(time.Second)
		before := r.server.counters().Resent
		r.pass(time.Second)
		within(t, "the packets sent again", float64(r.server.counters().Resent-before), 0, 2)
		within(t, "the Mbit/s carried", bulk.mbit(time.Second), 7, 8.2)
		within(t, "the estimate", s.out.carriedMbit(), 15, 100)
	})
}

func TestASilentPeerIsSentLittleAndEverLessOften(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		r.setFate(lose)
		r.burst(s.out, Chat, 1, time.Second)
		before := r.server.counters()
		r.burst(s.out, Bulk, 100, 0)
		r.burst(s.out, Chat, 100, 20*time.Second)
		after := r.server.counters()
		within(t, "the packets", float64(after.PacketsOut-before.PacketsOut), 6, 20)
		within(t, "the bytes, in full packets", float64(after.BytesOut-before.BytesOut)/FullPacket, 0, 10)
	})
}

func TestChatGoesIntoASilenceOnlyAFewCellsAtATime(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		r.setFate(lose)
		r.burst(s.out, Chat, 1, 200*ms)
		r.flood(s.out, Chat, 1)
		within(t, "the full packets", r.sentIn(time.Second, r.server, MaxPacket), 0, 10)
	})
}

func TestAPeerThatIsHeardGetsLongerToAnswer(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, Policy{Patience: 4 * time.Second})[0]
		s.in.from.do(func() { s.in.Patience = time.Minute })
		r.from(r.server, delay(7*time.Second))
		r.burst(s.in, Chat, 1, 0)
		if r.burst(s.out, Chat, 1, 10*time.Second) == 0 || len(r.server.closed) > 0 {
			t.Errorf("closed with %v", r.server.closed)
		}
	})
}

func TestALinkOutlastsAFewProbesHoweverShortItsPatience(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, Policy{Patience: ms})[0]
		r.from(r.server, lose)
		r.burst(s.out, Chat, 1, 150*ms)
		r.setFate(delay(onTime[0]))
		if r.pass(time.Second); len(r.server.closed) > 0 {
			t.Errorf("closed with %v", r.server.closed)
		}
	})
}

func TestOnlyALinkWithOtherWaysRoundItGivesUpACell(t *testing.T) {
	for policy, want := range map[Policy]uint64{relayPolicy: 1, userPolicy: 0} {
		simulate(t, func(t *testing.T, r *rig) {
			s := r.star(1, policy)[0]
			r.where(func(p memnet.Packet) bool { return len(p.Data) >= basePacket }, lose)
			r.burst(s.out, Bulk, 1, 20*time.Second)
			if got := r.server.counters().Dropped; got != want {
				t.Errorf("whole circuits: %v; %d cells were dropped", policy.Whole, got)
			}
		})
	}
}

func TestRescuedCellsLeaveTheirQueue(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		r.setFate(lose)
		r.burst(s.out, Chat, 1, time.Second)
		r.burst(s.out, Bulk, 50, 0)
		rescued := r.circuits
		r.burst(s.out, Bulk, 30, 0)
		r.server.do(func() { s.out.Rescue(func(c *cell.Cell) bool { return c.Circuit == rescued }) })
		r.setFate(delay(onTime[0]))
		r.pass(5 * time.Second)
		if got := s.out.to.arrivals; len(got[rescued]) > 0 || len(got[r.circuits]) != 30 || r.server.Cells.InUse() > 0 {
			t.Errorf("%d rescued cells and %d others arrived, and %d are held", len(got[rescued]), len(got[r.circuits]), r.server.Cells.InUse())
		}
	})
}

func TestAnswersThatLieUnreadAreNotTakenForLost(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		r.burst(s.out, Chat, 1, 0)
		r.server.do(func() { // as if the process had stood still, and then ran its timers first
			r.server.now += time.Second
			s.out.checkFlight(r.server.now)
			r.server.now -= time.Second
		})
		if resent := r.server.counters().Resent; resent > 0 {
			t.Errorf("%d packets were sent again", resent)
		}
	})
}

func TestASuddenQueueCostsFewResends(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		spokes := r.star(24, relayPolicy)
		r.from(r.server, delay(400*ms))
		for _, s := range spokes {
			r.burst(s.out, Chat, 1, 0)
		}
		r.pass(time.Second)
		within(t, "the packets sent again", float64(r.server.counters().Resent), 1, 8)
	})
}

func TestALossyLinkResendsALonePacketAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		r.from(r.server, every(2, lose))
		r.burst(s.out, Chat, 3, time.Second) // which shows that it loses packets
		r.server.do(func() { r.server.guessesPaidAt = 1 << 30 })
		r.setFate(lose)
		r.burst(s.out, Chat, 1, ms)
		within(t, "the copies sent", r.sentIn(200*ms, r.server, MaxPacket), 1, 1)
	})
}
