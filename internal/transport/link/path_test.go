package link

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"lanternpost/internal/transport/pace"
	"lanternpost/lab/memnet"
)

func (w way) carriedMbit() (mbit float64) {
	w.from.do(func() { mbit = w.carried(Bulk) * 8 / 1e6 })
	return mbit
}

func TestALinkSlowsForALineOfItsOwn(t *testing.T) {
	for name, buffer := range map[string]time.Duration{"deep": 3 * time.Second, "shallow": 10 * ms} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				s, own := r.star(1, relayPolicy)[0], &bottleneck{mbit: 2, buffer: buffer}
				r.from(r.server, own.carry)
				bulk := r.flood(s.out, Bulk, 1)
				r.pass(3 * time.Second)
				queue, dropped := r.measure(own, 6*time.Second)
				within(t, "the queue", queue, 0, 100)
				within(t, "the share dropped", dropped, 0, 0.06)
				within(t, "the Mbit/s carried", bulk.mbit(6*time.Second), 1.7, 2.1)
			})
		})
	}
}

func TestALinkWhoseAnswersAreLateSendsNoMoreThanAWindow(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s, own := r.star(1, relayPolicy)[0], &bottleneck{mbit: 8, buffer: time.Minute}
		r.from(r.server, own.carry)
		r.flood(s.out, Bulk, 1)
		r.pass(3 * time.Second)
		r.mu.Lock()
		own.mbit = 1
		r.mu.Unlock()
		within(t, "the packets sent in a second", r.sentIn(time.Second, r.server, MaxPacket), 0, 200)
	})
}

func TestAUsersLinkAllowsForMoreDelay(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, userPolicy)[0]
		r.server.setMbit(4)
		bulk := r.flood(s.in, Bulk, 1)
		r.pass(time.Second)
		r.to(r.server, delay(onTime[0]+60*ms)) // as a radio's scheduler may add
		r.pass(1500 * ms)
		within(t, "the Mbit/s carried", bulk.mbit(time.Second), 3.7, 4.1)
		within(t, "the estimate", s.in.carriedMbit(), 12, 100)
	})
}

// drop loses the last packets of every period of them.
func drop(last, period int) func(memnet.Packet) []time.Duration {
	count := 0
	return func(memnet.Packet) []time.Duration {
		if count++; count%period >= period-last {
			return nil
		}
		return onTime
	}
}

func TestOnlyRareOutagesAreExcused(t *testing.T) {
	for name, test := range map[string]struct {
		lost, of    int
		least, most float64
	}{"rare": {30, 400, 19, 100}, "frequent": {8, 20, 0, 2}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				s := r.star(1, relayPolicy)[0]
				s.out.to.setMbit(4)
				r.from(r.server, drop(test.lost, test.of))
				r.flood(s.out, Bulk, 1)
				r.pass(5 * time.Second)
				mean := 0.0 // since it saws between the rates at which outages are rare and frequent
				for range 1200 {
					r.pass(100 * ms)
					mean += s.out.carriedMbit() / 1200
				}
				within(t, "the estimate", mean, test.least, test.most)
			})
		})
	}
}

func TestJitterOnASparseLinkIsNoQueue(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s, random := r.star(1, relayPolicy)[0], rand.New(rand.NewPCG(1, 1))
		r.from(r.server, func(memnet.Packet) []time.Duration {
			return []time.Duration{onTime[0] + time.Duration(random.Int64N(int64(120*ms)))}
		})
		for range 40 {
			r.burst(s.out, Chat, 1, 600*ms)
		}
		within(t, "the estimate", s.out.carriedMbit(), 15, 100)
	})
}

func TestALongQueueCountsEvenOnASparseLink(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		for range 3 {
			r.pass(time.Second)
			r.server.do(func() { s.out.measure(time.Second) })
		}
		within(t, "the estimate", s.out.carriedMbit(), 0, 10)
	})
}

func TestALinkWithFewPacketsStillSeesItsQueue(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s, own := r.star(1, relayPolicy)[0], &bottleneck{mbit: 0.25, buffer: 3 * time.Second}
		r.from(r.server, own.carry)
		r.flood(s.out, Bulk, 1)
		r.pass(10 * time.Second)
		queue, _ := r.measure(own, 20*time.Second)
		within(t, "the queue", queue, 0, 130)
	})
}

func TestAFastLinkThatMeetsAPolicerStopsAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.server.setMbit(200)
		s := r.star(1, Policy{Patience: time.Minute, Capacity: 200e6})[0]
		s.out.to.setMbit(200)
		r.from(r.server, (&bottleneck{mbit: 40, buffer: 5 * ms, policer: true}).carry)
		r.flood(s.out, Bulk, 1)
		r.pass(time.Second)
		within(t, "the packets sent again", float64(r.server.counters().Resent), 0, 450)
	})
}

// Most links of a large network have one packet in flight, and their node must hear of its loss.
func TestTheLossOfALonePacketIsCounted(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		r.from(r.server, lose)
		r.burst(s.out, Chat, 1, ms)
		r.setFate(delay(onTime[0]))
		r.pass(time.Second)
		within(t, "the packets lost", float64(s.out.Traffic().Lost), 1, 1)
	})
}

func TestLossesOnTheOldPathDoNotCountAgainstTheNew(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		r.from(r.server, lose)
		r.burst(s.out, Chat, 1, ms)
		r.setFate(delay(onTime[0]))
		r.server.do(s.out.PathChanged)
		r.pass(time.Second)
		within(t, "the packets lost", float64(s.out.Traffic().Lost), 0, 0)
	})
}

func TestLossThatSparesSmallPacketsIsNotRandom(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		r.from(r.server, every(33, lose)) // as a policer does that others keep empty
		r.flood(s.out, Bulk, 1)
		r.pass(15 * time.Second)
		within(t, "the estimate", s.out.carriedMbit(), 0, 4)
	})
}

func TestAUsersLinkSendsLittleBeforeItsFirstAnswer(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, userPolicy)[0]
		r.setFate(lose)
		r.flood(s.out, Bulk, 1)
		within(t, "the packets sent", r.sentIn(time.Second, r.server, MaxPacket), 40, 85)
	})
}

func TestChatKeepsItsPartOfALineThatTheNodeSlowsFor(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		spokes := r.star(6, relayPolicy)
		for _, s := range spokes {
			r.burst(s.in, Chat, 1, 20*ms)
		}
		r.server.do(func() {
			l, out := spokes[0].out.Link, &r.server.access.out
			l.controller().Reset(pace.LinkLimits(2000, pathQueue))
			out.Update(r.server.now, pace.Round{Elapsed: 100 * ms, Queue: 100 * ms, Circuits: 1, Delivered: 25_000, BulkHeld: true})
			within(t, "a link's part of the node's chat", l.carried(Chat)/out.ChatRate(), 0.1, 0.2)
		})
	})
}

func TestAnOutageThatIsFoundBitByBitIsStillOne(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		r.flood(s.out, Bulk, 1)
		r.pass(2 * time.Second)
		r.server.do(func() { s.out.repair.slack = maxSlack }) // so that each loss is overdue at its own time
		before := s.out.carriedMbit()
		r.from(r.server, lose)
		r.pass(38 * ms)
		r.from(r.server, delay(onTime[0]))
		r.pass(300 * ms)
		within(t, "the estimate over that before", s.out.carriedMbit()/before, 1, math.Inf(1))
	})
}

func TestTwoOutagesTogetherAreStillRare(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		r.flood(s.out, Bulk, 1)
		r.pass(2 * time.Second)
		before := s.out.carriedMbit()
		for range 2 {
			r.from(r.server, lose)
			r.pass(20 * ms)
			r.from(r.server, delay(onTime[0]))
			r.pass(100 * ms)
		}
		r.pass(200 * ms)
		// It may grow to four times what a round delivers, and a round may deliver a little over the line's 20 Mbit/s.
		within(t, "the estimate", s.out.carriedMbit(), before, 4*21)
	})
}

// Its rate is then too low for a round to hold several packets.
func TestALinkThatWasRetestingAtItsFloorSeesThatTheQueueHasGone(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		r.server.do(func() {
			jammed := pace.Round{Elapsed: time.Second, Delivered: 1000, Packets: 4, Queue: 300 * ms, Circuits: 1, BulkHeld: true}
			for second := range 25 { // which ends just after a retest has begun
				s.out.controller().Update(time.Duration(second)*time.Second, jammed)
			}
			before, now := s.out.path.Rate(), r.server.now
			for second := range 3 {
				r.server.now = time.Duration(25+second) * time.Second
				s.out.path.round, s.out.path.roundAt = pace.Round{Delivered: 2 * FullPacket, Packets: 2, BulkHeld: true}, r.server.now-time.Second
				s.out.endRound()
			}
			r.server.now = now
			within(t, "the rate over that before", s.out.path.Rate()/before, 1.5, 10)
		})
	})
}
