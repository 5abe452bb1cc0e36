package link

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/testkit"
	_ "lanternpost/internal/testkit/seeded"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/pace"
	"lanternpost/lab/memnet"
)

func TestLostReportsAreNoLostData(t *testing.T) {
	for _, mbit := range []float64{20, 200} {
		simulate(t, func(t *testing.T, r *rig) {
			r.server.setMbit(mbit)
			s := r.star(1, Policy{Patience: time.Minute, Capacity: int64(mbit * 1e6)})[0]
			s.out.to.setMbit(mbit)
			r.flood(s.out, Bulk, 1)
			r.pass(time.Second)
			for range 5 {
				r.to(r.server, lose)
				r.pass(30 * ms)
				r.to(r.server, delay(onTime[0]))
				r.pass(120 * ms)
			}
			r.server.do(func() { within(t, "the packets that count as lost", float64(s.out.Traffic().Lost), 0, 0) })
		})
	}
}

// Full packets have no room for ranges, so their reports are partial.
func TestOnlyLostPacketsAreResentWhenBothWaysAreFull(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s, dropped := r.star(1, relayPolicy)[0], 0.0
		r.setFate(every(37, func(memnet.Packet) []time.Duration { dropped++; return nil }))
		bulk := append(r.flood(s.out, Bulk, 1), r.flood(s.in, Bulk, 1)...)
		r.pass(2 * time.Second)
		bulk.stop()
		r.pass(time.Second)
		within(t, "the resends for each loss", float64(r.server.counters().Resent+s.in.from.counters().Resent)/dropped, 1, 1.05)
	})
}

func TestAReportCoversJustWhatHasArrived(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var a arrivals
		arrived := map[uint64]bool{0: true}
		for _, counter := range rapid.SliceOfDistinct(rapid.Uint64Range(1, 2*maxRanges), rapid.ID).Draw(t, "counters") {
			a.add(counter)
			arrived[counter] = true
			var sent report
			a.describe(&sent, 1, MaxPacket, nil)
			got, _ := parseReport(sent.append(nil))
			largest := slices.Max(slices.Collect(maps.Keys(arrived)))
			for counter := range largest + 1 {
				if got.acks(largest-counter) != arrived[counter] || uint64(got.largest) != largest {
					t.Fatalf("%+v is wrong about %d", got, counter)
				}
			}
		}
	})
}

func TestReportsStopRepeatingAGapThatThePeerHasHeardOf(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		r.from(r.server, every(2, lose))
		r.burst(s.out, Chat, 3, time.Second)
		r.setFate(delay(onTime[0]))
		r.burst(s.out, Chat, 1, time.Second)
		s.in.from.do(func() { within(t, "the runs that are kept", float64(len(s.in.in.older)), 0, 0) })
	})
}

// A probe resends it before any later packet can show the loss.
func TestTheLossOfALoneSmallPacketCountsAsRandom(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		for i := range 200 {
			if i%10 == 0 {
				r.from(r.server, lose)
			}
			r.server.do(func() { s.out.Send(r.server.Cells.New(cell.Data, 1)) })
			r.setFate(delay(onTime[0]))
			r.pass(time.Second)
		}
		var line pace.Controller
		r.server.do(func() { line = r.server.access.out.Controller })
		for i := range 200 { // A steady loss of 7% is the line's own, unless it spares small packets.
			line.Update(time.Duration(i)*pace.RoundLength, pace.Round{Elapsed: pace.RoundLength, Packets: 100, Lost: 7})
		}
		if line.Policed() {
			t.Error("random loss was taken for a policer's")
		}
	})
}

func TestANewCapacityKeepsWhatALinkHasLearnt(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		r.from(r.server, (&bottleneck{mbit: 2, buffer: 3 * time.Second}).carry)
		r.flood(s.out, Bulk, 1)
		r.pass(8 * time.Second)
		before := s.out.carriedMbit()
		r.server.do(func() { s.out.Capacity = 17e6 })
		within(t, "the rate over the one before", s.out.carriedMbit()/before, 1, 1)
	})
}

func TestADestroyPromotesOnlyItsOwnCircuitsChat(t *testing.T) {
	for _, destroyed := range []uint32{1, 50} {
		simulate(t, func(t *testing.T, r *rig) {
			s, newcomers := r.star(1, relayPolicy)[0], new(Queue)
			r.server.do(func() {
				for circuit := range uint32(100) {
					s.out.SendChat(newcomers, r.server.full(circuit+1))
				}
				s.out.Send(r.server.Cells.New(cell.Destroy, destroyed).Append(0))
				if first := &s.out.out.first[Chat]; first.Len() != 2 || first.Front().Circuit != destroyed || first.Front().Kind != cell.Data {
					t.Errorf("%d cells are ahead of all chat", first.Len())
				}
			})
		})
	}
}

// manyLinks opens links to the server from one listed relay.
func (r *rig) manyLinks(count int) (ways []way) {
	n := r.start(r.wire.NewAddr(), new(crypt.NewPair(crypt.NewSecret())))
	for range count {
		n.do(func() { n.link = testkit.Must(n.Dial(r.server.socket.LocalAddr(), serverKey.Public, relayPolicy)) })
		r.pass(100 * ms)
		r.server.do(func() { r.server.link.Policy = relayPolicy })
		ways = append(ways, way{n.link, n, r.server})
	}
	return ways
}

func TestOneRelayHasOneVoteHoweverManyLinksItOpens(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		ways := r.manyLinks(30)
		r.setFate(delay(200 * ms))
		for range 60 {
			for _, w := range ways {
				r.burst(w, Chat, 1, 0)
			}
			r.pass(50 * ms)
		}
		r.server.do(func() {
			a := &r.server.access
			within(t, "the node's rates over its bandwidth", min(a.in.Rate(), a.out.Rate())/a.bandwidth, 1, 1)
		})
	})
}

func TestOneRelayClaimsNoMoreOfALineWithManyLinksThanWithOne(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.server.setMbit(4)
		honest := r.flood(r.star(1, relayPolicy)[0].in, Bulk, maxWeight)
		for _, w := range r.manyLinks(8) {
			r.floodAt(w, Bulk, maxWeight, cell.Highest)
		}
		r.pass(4 * time.Second)
		within(t, "the other's Mbit/s", honest.mbit(2*time.Second), 1.5, 2.5)
	})
}

func TestAClientNeverAdoptsAnAddressThatANetworkSupplies(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.connect()
		entry, client := r.server.socket.LocalAddr(), r.client.socket.LocalAddr()
		r.setFate(func(p memnet.Packet) []time.Duration {
			if p.From != entry {
				return onTime
			}
			time.AfterFunc(ms, func() { r.wire.Inject(memnet.Packet{From: stranger, To: client, Data: p.Data}) })
			return nil
		})
		if r.checkCarries(20); r.bytesTo(stranger) > 0 {
			t.Errorf("%d bytes went to the network's server", r.bytesTo(stranger))
		}
	})
}

// The client has nothing of its own to send, so only its report shows the new port.
func TestAnEntryFindsAClientThatChangesPortAsItAnswers(t *testing.T) {
	for lost := range 3 { // nothing, the Response, or the ping behind it
		simulate(t, func(t *testing.T, r *rig) {
			r.connect()
			r.server.send(nil, 1, 1, 10)
			r.pass(onTime[0] + ms)
			moved, count := r.wire.NewAddr(), 0
			r.client.socket.Move(moved)
			r.setFate(func(p memnet.Packet) []time.Duration {
				if p.From == moved {
					if count++; lost > 0 && count == lost+1 {
						return nil
					}
				}
				return onTime
			})
			r.pass(time.Second)
			r.server.send(nil, 2, 1, 10)
			if r.pass(100 * ms); len(r.client.arrivals[2]) == 0 {
				t.Errorf("the client is deaf without its packet %d", lost)
			}
		})
	}
}

func TestProbesDoNotGrowWithTheLinksThatWait(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		const links = 400
		c := r.client
		for range links {
			c.do(func() { testkit.Must(c.Dial(r.server.socket.LocalAddr(), serverKey.Public, userPolicy)) })
		}
		for opening := true; opening; { // The server admits only so many from one address at once.
			r.pass(time.Second)
			c.do(func() { opening = slices.ContainsFunc(c.links, func(l *Link) bool { return l.opening != nil }) })
		}
		r.setFate(lose)
		c.do(func() {
			for _, l := range c.links {
				l.Ping()
			}
		})
		r.pass(5 * time.Second)
		within(t, "the probes a second", r.sentIn(10*time.Second, c, 0)/10, leastUpkeep/2, 2*leastUpkeep)
		r.setFate(delay(onTime[0]))
		r.pass(8 * time.Second)
		c.do(func() {
			if c.Links() != links || slices.ContainsFunc(c.links, func(l *Link) bool { return l.Silence() > 0 }) {
				t.Errorf("%d links are left, or some are silent", c.Links())
			}
		})
	})
}

func TestLinksSkipWhatALaterReleaseAdds(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.setFate(lose)
		r.dial()
		r.setFate(func(p memnet.Packet) []time.Duration {
			if p.Data[0] != typeOpen {
				return onTime
			}
			r.wire.Inject(memnet.Packet{From: p.From, To: p.To, Data: append(slices.Clone(p.Data), "a new field"...)})
			return nil
		})
		c := r.client
		c.do(func() {
			o, id := c.link.opening, c.link.aliases.current.id
			o.handshake = crypt.Initiate(prologue(id), new(crypt.NewPair(crypt.NewSecret())), serverKey.Public)
			o.message = testkit.Must(o.handshake.Write(appendPrefix(nil, typeHello, id), slices.Repeat([]byte{1}, 2*helloRoom)))
			o.message = append(o.message, make([]byte, cookieSize)...)
			for _, kind := range []cell.Kind{0x40, 0xff, cell.Data} {
				c.link.Send(c.Cells.New(kind, uint32(kind)).Append(1, 2, 3))
			}
		})
		r.pass(2 * time.Second)
		if got := r.server.arrivals; len(got) != 1 || len(got[uint32(cell.Data)]) != 1 || r.server.Counters.Malformed > 0 || c.Cells.InUse() > 0 {
			t.Errorf("these arrived: %v", got)
		}
	})
}
