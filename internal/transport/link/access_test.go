package link

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestSendersShareTheirPeersLineByItsGrants(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.server.setMbit(4)
		spokes := r.star(3, userPolicy)
		bulk := append(r.flood(spokes[0].in, Bulk, 1), r.flood(spokes[1].in, Bulk, 1)...)
		r.pass(4 * time.Second)
		within(t, "bulk alone", bulk.mbit(3*time.Second), 3.6, 4.1)
		chat := r.flood(spokes[2].in, Chat, 1)
		r.pass(4 * time.Second)
		within(t, "chat", chat.mbit(2*time.Second), 3.2, 3.8)
		within(t, "bulk beside it", bulk.mbit(2*time.Second), 0.15, 0.6)
	})
}

func TestChatThatNoGrantHoldsBackLeavesBulkEnoughToLiveOn(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		bulk := r.flood(r.star(1, userPolicy)[0].in, Bulk, 1)
		for range 200 {
			r.server.do(func() { r.server.countExternalChat(20e6 / 8 / 100) })
			r.pass(10 * ms)
		}
		within(t, "bulk's Mbit/s", bulk.mbit(time.Second), 0.5, 2)
	})
}

func TestALinkWithoutAFreshGrantStartsCautiously(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		rate := func() (mbit float64) {
			r.server.do(func() { mbit = s.out.Rate(Bulk) * 8 / 1e6 })
			return mbit
		}
		within(t, "the first rate", rate(), 2.4, 2.6)
		s.out.to.setMbit(0.5)
		bulk := r.flood(s.out, Bulk, 1)
		r.pass(time.Second)
		bulk.stop()
		r.pass(2 * time.Second)
		within(t, "the rate soon after a small grant", rate(), 0, 0.5)
		r.pass(10 * time.Second)
		within(t, "the rate long after", rate(), 2.4, 2.6)
	})
}

func TestAFastRelaysLinkStartsFast(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.server.setMbit(400)
		s := r.star(1, Policy{Patience: time.Minute, Capacity: 400e6})[0]
		s.out.to.setMbit(400)
		within(t, "the cells in 200 ms", r.burst(s.out, Bulk, 1000, 200*ms), 900, 1000)
	})
}

// Each link has too little to send to fill the line, or to slow down by itself.
func TestANodeSlowsForALineThatAllItsRelaysShare(t *testing.T) {
	for _, name := range []string{
		"bulk out", "bulk in", "bulk out policed", "bulk in policed", "chat out", "chat in", "chat out policed", "chat in policed",
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				spokes, trunk := r.star(24, relayPolicy), &bottleneck{mbit: 2, buffer: 3 * time.Second}
				class, mostQueue, mostDropped, inbound := Bulk, 250.0, 0.08, strings.Contains(name, " in")
				if strings.Contains(name, "chat") {
					class, mostQueue = Chat, 350
				}
				if strings.Contains(name, "policed") {
					trunk.buffer, trunk.policer = 130*ms, true
				}
				if r.from(r.server, trunk.carry); inbound {
					r.to(r.server, trunk.carry)
					mostDropped = 0.22 // grants act later than a node's own pacing
				}
				var all feeds
				for _, s := range spokes {
					if inbound {
						s.out = s.in
					}
					all = append(all, r.flood(s.out, class, 1)...)
				}
				watched := 24 * time.Second
				if trunk.policer { // A node overshoots a policer now and then, for some seconds.
					watched *= 4
				}
				r.pass(12 * time.Second)
				queue, dropped := r.measure(trunk, watched)
				within(t, "the queue", queue, 0, mostQueue)
				within(t, "the share dropped", dropped, 0, mostDropped)
				within(t, "the Mbit/s carried", all.mbit(watched), 1.5, 2.1)
				if name == "bulk out" {
					shed := make([]float64, 11) // It is zero at a moment when no link waits for the node.
					for i := range shed {
						r.pass(100 * ms)
						r.server.do(func() { shed[i] = r.server.Shed() })
					}
					slices.Sort(shed)
					within(t, "the median part of the access link that is shed", shed[len(shed)/2], 0.8, 0.97)
				}
			})
		})
	}
}

func TestANodeWhoseSendersHaveMoreKeepsNoRoomInItsGrants(t *testing.T) {
	for class, test := range map[Class]struct {
		after time.Duration
		most  float64
	}{Bulk: {600 * ms, 3}, Chat: {1500 * ms, 1.7}} { // chat gives way later, and has a long queue to drain
		simulate(t, func(t *testing.T, r *rig) {
			r.server.setMbit(8)
			for _, s := range r.star(8, relayPolicy) {
				r.flood(s.in, class, 1)
			}
			r.pass(time.Second)
			r.to(r.server, (&bottleneck{mbit: 2, buffer: 3 * time.Second}).carry)
			r.pass(test.after)
			r.server.do(func() {
				in := &r.server.access.in
				within(t, "the Mbit/s granted", [classes]float64{in.ChatRate(), in.Rate()}[class]*8/1e6, 0, test.most)
			})
		})
	}
}

// Each link has lost one packet, as if to congestion, and the last of them only just now.
func TestANodeThatWasCutOffKeepsItsRate(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		spokes := r.star(24, relayPolicy)
		r.from(r.server, lose)
		r.burst(spokes[0].out, Chat, 1, ms)
		r.pass(4 * time.Second)
		for _, s := range spokes[1:] {
			r.burst(s.out, Chat, 1, ms)
		}
		r.setFate(delay(onTime[0]))
		r.pass(2 * time.Second)
		r.server.do(func() {
			within(t, "its rate over its bandwidth", r.server.access.out.Rate()/r.server.Bandwidth(), 1, 1)
		})
	})
}

func TestUsersCannotSlowANode(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		users := r.star(16, userPolicy)
		r.from(r.server, (&bottleneck{mbit: 2, buffer: time.Second}).carry)
		for _, s := range users {
			r.flood(s.out, Bulk, 1)
		}
		r.pass(2 * time.Second)
		r.server.do(func() { within(t, "the node's Mbit/s", r.server.access.out.Rate()*8/1e6, 20, 20) })
	})
}

func TestANodeThatReadsLateIsOverloaded(t *testing.T) {
	var e Endpoint
	e.SetBandwidth(20e6)
	for e.now = time.Second; e.now < 6*time.Second; e.now += 20 * ms {
		e.access.unread, e.access.packets = e.access.unread+500*ms, e.access.packets+1
		e.access.update(e.now, &e.scheduler)
	}
	if !e.Overloaded() {
		t.Error("packets lie unread for half a second, and it would take more users")
	}
}
