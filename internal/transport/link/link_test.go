package link

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

// rough loses, repeats and reorders packets.
func rough(seed uint64, loss float64) func(memnet.Packet) []time.Duration {
	random := rand.New(rand.NewPCG(seed, 0))
	return func(memnet.Packet) (delays []time.Duration) {
		for again := random.Float64() >= loss; again; again = random.Float64() < 0.05 {
			delays = append(delays, onTime[0]+time.Duration(random.Int64N(int64(5*time.Millisecond))))
		}
		return delays
	}
}

func TestLinkRepairsItsLosses(t *testing.T) {
	for seed := range uint64(12) {
		loss := float64(seed%4) * 0.05
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, func(_ *testing.T, r *rig) {
				r.connect()
				r.setFate(rough(seed, loss))
				r.checkCarries(600)
				r.checkCountersDiffer()
			})
		})
	}
}

func TestLinkOpensWhicheverPacketIsLost(t *testing.T) {
	for lost := range 6 {
		simulate(t, func(t *testing.T, r *rig) {
			count := 0
			r.setFate(func(memnet.Packet) []time.Duration {
				if count++; count == lost+1 {
					return nil
				}
				return onTime
			})
			r.dial()
			r.client.send(nil, 1, 1, 10)
			if r.pass(2 * time.Second); len(r.server.arrivals[1]) == 0 || r.server.accepted != 1 || len(r.client.closed) > 0 {
				t.Errorf("without packet %d: %d links, closed: %v", lost, r.server.accepted, r.client.closed)
			}
		})
	}
}

func TestKeysChangeAndCountersWrapInMidStream(t *testing.T) {
	for _, boundary := range []uint64{1 << phaseBits, 1 << 32} {
		simulate(t, func(t *testing.T, r *rig) {
			r.connect()
			for from, to := range map[*node]*node{r.client: r.server, r.server: r.client} {
				from.do(func() { from.link.out.counter, from.link.repair.largestAcked = boundary-100, boundary-100 })
				to.do(func() { to.link.in.newest.last = boundary - 100 })
			}
			before := r.client.link.out.key
			r.setFate(rough(boundary, 0.02))
			r.checkCarries(600)
			after := r.client.link.out.key
			if _, same := after.Open(1, before.Seal(1, nil, nil), nil); same || r.server.Counters.Malformed+r.client.Counters.Malformed > 0 {
				t.Errorf("past %d the key is the same, or packets did not open", boundary)
			}
		})
	}
}

func TestChatPassesBulk(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.connect()
		r.client.send(new(Queue), 1, 4000, cell.MaxBody) // two seconds' worth
		r.pass(500 * time.Millisecond)
		var sentAt time.Duration
		r.client.do(func() { sentAt = r.client.Now() })
		r.client.send(nil, 0, 1, 300)
		r.pass(10 * time.Second)
		if took := r.server.arrivals[0][0] - sentAt; took > 2*onTime[0] {
			t.Errorf("it took %v", took)
		}
		if took := r.server.arrivals[4000][0] - r.server.arrivals[1][0]; took < 4000*FullPacket*8*time.Second/20e6 {
			t.Errorf("the bulk passed the link's bandwidth: it took %v", took)
		}
	})
}

func TestLinkFollowsAClientThatMoves(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.connect()
		r.client.socket.Move(r.wire.NewAddr())
		r.checkCarries(100)
		if r.server.accepted != 1 || r.server.link.Addr() != r.client.socket.LocalAddr() {
			t.Errorf("%d links, the last to %v", r.server.accepted, r.server.link.Addr())
		}
	})
}

func TestUnprovenAddressGetsNoMoreThanItSent(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		// Someone on the path gets a copy of every packet there first, under another address.
		forged := 0
		r.setFate(func(p memnet.Packet) []time.Duration {
			if p.To != stranger {
				forged += len(p.Data)
				r.wire.Inject(memnet.Packet{From: stranger, To: p.To, Data: p.Data})
			}
			return onTime
		})
		r.connect()
		r.checkCarries(200)
		for _, p := range r.packets(func(p memnet.Packet) bool { return p.To == stranger }) {
			if len(p.Data) > welcomeSize {
				t.Fatalf("a packet of %d bytes went astray", len(p.Data))
			}
		}
		if r.bytesTo(stranger) > forged || r.server.link.Addr() == stranger || r.client.link.Addr() == stranger {
			t.Errorf("%d bytes went to an address that sent %d", r.bytesTo(stranger), forged)
		}
	})
}

func TestRestartedPeerResetsTheLink(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.connect()
		forged := r.first(typeOpen)
		forged.From, forged.To, forged.Data = forged.To, forged.From, append([]byte{typeReset}, forged.Data[1:prefixSize+echoSize]...)
		r.wire.Inject(forged)
		r.checkCarries(2)

		_ = r.server.socket.Close()
		r.start(r.server.socket.LocalAddr(), &serverKey)
		r.client.send(nil, 0, 1, 10)
		if r.pass(300 * time.Millisecond); !slices.Equal(r.client.closed, []reason.Code{reason.Reset}) || r.client.Cells.InUse() != 0 {
			t.Errorf("after two missed round trips the link has closed with %v", r.client.closed)
		}
	})
}

func TestAnObserverCannotResetALink(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.connect()
		r.setFate(func(p memnet.Packet) []time.Duration {
			if p.Data[0] == typeSealed { // it answers each packet before the peer can
				reset := slices.Concat([]byte{typeReset}, p.Data[1:prefixSize], p.Data[len(p.Data)-echoSize:])
				time.AfterFunc(time.Millisecond, func() { r.wire.Inject(memnet.Packet{From: p.To, To: p.From, Data: reset}) })
			}
			return onTime
		})
		r.checkCarries(200)
		if closed := slices.Concat(r.client.closed, r.server.closed); len(closed) > 0 {
			t.Errorf("closed with %v", closed)
		}
	})
}

func TestSilentPeerIsGivenUp(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.connect()
		r.setFate(func(memnet.Packet) []time.Duration { return nil })
		r.client.send(new(Queue), 0, 500, cell.MaxBody)
		if r.pass(testPolicy.Patience / 2); len(r.client.closed) > 0 || r.client.link.Silence() == 0 {
			t.Errorf("halfway through its patience: closed with %v", r.client.closed)
		}
		if r.pass(testPolicy.Patience); !slices.Equal(r.client.closed, []reason.Code{reason.Silent}) || r.client.Cells.InUse() != 0 {
			t.Errorf("closed with %v, holding %d cells", r.client.closed, r.client.Cells.InUse())
		}
	})
}

func TestReplayedHandshakeOpensNoLink(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.connect()
		r.client.send(nil, 7, 1, 10)
		r.pass(time.Second)
		recorded := r.packets(func(p memnet.Packet) bool { return p.To == r.server.socket.LocalAddr() })
		r.client.do(r.client.link.Close)
		for range 40 {
			r.pass(time.Second)
			for _, p := range recorded {
				r.wire.Inject(p)
			}
		}
		r.pass(time.Second)
		checkOnce(t, r.server, 1)
		_ = r.server.socket.Close()
		restarted := r.start(r.server.socket.LocalAddr(), &serverKey)
		for _, p := range recorded {
			r.wire.Inject(p)
		}
		r.pass(time.Minute)
		checkOnce(t, restarted, 0)
		r.checkCountersDiffer()
	})
}

func TestReplayedHelloEarnsATicketThatOpensNoLink(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.connect()
		r.client.do(r.client.link.Close)
		r.pass(time.Minute)
		hello, open := r.first(typeHello), r.first(typeOpen)
		r.wire.Inject(memnet.Packet{From: stranger, To: hello.To, Data: hello.Data})
		r.pass(time.Second)
		welcome := r.packets(func(p memnet.Packet) bool { return p.To == stranger })[0]
		forged := slices.Clone(open.Data)
		copy(forged[prefixSize:], welcome.Data[welcomeSize-ticketSize:])
		r.wire.Inject(memnet.Packet{From: stranger, To: hello.To, Data: forged})
		if r.pass(time.Second); r.server.accepted != 1 {
			t.Errorf("%d links were opened", r.server.accepted)
		}
	})
}

func TestClientDoesNotAnswerAStranger(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.connect()
		for kind := range byte(typeVersion - typeHello + 1) {
			for _, size := range []int{sealedSize, welcomeSize} {
				packet := append(appendPrefix(nil, typeHello+kind, 1), make([]byte, size-prefixSize)...)
				r.wire.Inject(memnet.Packet{From: stranger, To: r.client.socket.LocalAddr(), Data: packet})
			}
		}
		if r.pass(time.Second); r.bytesTo(stranger) > 0 {
			t.Errorf("it answered with %d bytes", r.bytesTo(stranger))
		}
	})
}

func checkOnce(t *testing.T, n *node, want int) {
	t.Helper()
	if n.accepted != want || len(n.arrivals[7]) != want || n.Links() != 0 {
		t.Errorf("%d links opened and %d cells arrived, want %d", n.accepted, len(n.arrivals[7]), want)
	}
}

func TestHellosLeaveNoStateAndTicketsServeOneAddress(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.setFate(func(p memnet.Packet) []time.Duration {
			if p.Data[0] == typeOpen {
				r.wire.Inject(memnet.Packet{From: stranger, To: p.To, Data: p.Data})
				return nil
			}
			return onTime
		})
		for range 50 {
			r.dial()
		}
		if r.pass(time.Second); r.server.Links()+len(r.server.spent)+r.server.Cells.InUse() != 0 || r.bytesTo(stranger) > 0 {
			t.Errorf("the server has %d links and %d ids", r.server.Links(), len(r.server.spent))
		}
	})
}

func TestJunkDoesNotKeepNewLinksOut(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		junk := append([]byte{typeSealed}, make([]byte, sealedSize)...)
		r.setFate(func(p memnet.Packet) []time.Duration {
			if p.Data[0] == typeHello {
				for range 3000 {
					r.wire.Inject(memnet.Packet{From: stranger, To: p.To, Data: junk})
				}
			}
			return []time.Duration{0}
		})
		if r.connect(); r.server.accepted != 1 {
			t.Error("the link did not open")
		}
	})
}

func TestImpostorCannotOpenALink(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		c, other := r.client, crypt.NewPair(crypt.NewSecret())
		c.do(func() { c.link = testkit.Must(c.Dial(r.server.socket.LocalAddr(), other.Public, testPolicy)) })
		if r.pass(time.Minute); !slices.Equal(c.closed, []reason.Code{reason.Silent}) || r.bytesTo(c.socket.LocalAddr()) > 0 {
			t.Errorf("closed with %v", c.closed)
		}
	})
}
