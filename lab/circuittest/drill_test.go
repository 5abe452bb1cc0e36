package circuittest

import (
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/authority/probe"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/relay/drill"
	"lanternpost/internal/testkit"
	"lanternpost/lab/memnet"
	"lanternpost/lab/netem"
)

const (
	probedMbit  = 10
	drillNotice = 2 * time.Second
)

// chat is many users' small messages, which an echo returns if twoWay is set.
type chat struct {
	users, size int
	gap         time.Duration
	twoWay      bool
}

// start keeps it going for five seconds.
func (c chat) start(t *testing.T, n *Network) {
	address := n.Host(func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) })
	if c.twoWay {
		address = n.Host(echoStream)
	}
	conns := make([]*client.Conn, c.users)
	for i := range conns {
		s, _ := n.newSession()
		conns[i] = dial(t, s, address)
		if err := conns[i].Established(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	for i, conn := range conns {
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		go func() {
			time.Sleep(c.gap * time.Duration(i) / time.Duration(c.users))
			for range 5 * time.Second / c.gap {
				_, _ = conn.Write(make([]byte, c.size))
				time.Sleep(c.gap)
			}
		}()
	}
}

// callDrill has every node exchange kbit with every other, and returns what each was seen to send, in Mbit/s.
func callDrill(t *testing.T, prober *probe.Prober, nodes []*Node, kbit uint32, length time.Duration) []float64 {
	start := time.Now().Add(drillNotice)
	sent, counts := make([]float64, len(nodes)), make([]drill.Count, len(nodes))
	var calling sync.WaitGroup
	for i, node := range nodes {
		call := drill.Call{ID: uint64(start.UnixNano()), Length: length}
		for j, peer := range nodes {
			pair := drill.Pair{Key: testkit.Must(peer.Listed.ID.LinkKey()), Kbit: kbit}
			if i < j {
				pair.Addr = peer.Listed.Addr
			}
			if i != j {
				call.Pairs = append(call.Pairs, pair)
			}
		}
		calling.Go(func() { counts[i], _ = prober.Call(t.Context(), node.Listed.ID, node.Listed.Addr, start, call) })
	}
	calling.Wait()
	for i, count := range counts {
		for pair, received := range count.Kbit {
			if pair >= i {
				pair++
			}
			sent[pair] += float64(received) / 1000
		}
	}
	return sent
}

func (n *Network) newProber(t *testing.T) *probe.Prober {
	socket, _ := n.Socket(100)
	prober := probe.New(n.Authority, socket, 100e6)
	t.Cleanup(prober.Close)
	return prober
}

func middles(count int, mbit float64) []Spec {
	return spread(slices.Repeat([]Spec{{Mbit: mbit}}, count))
}

func TestADrillFindsEachLink(t *testing.T) {
	t.Parallel()
	for _, mbit := range []float64{1, 10, 60} {
		Simulate(t, middles(9, mbit), func(t *testing.T, n *Network) {
			sent := callDrill(t, n.newProber(t), n.Nodes, uint32(mbit*1000/8), time.Second)
			t.Logf("%.2f", sent)
			if slices.Min(sent) < 0.9*mbit || slices.Max(sent) > 1.05*mbit {
				t.Errorf("links of %g Mbit/s read %.2f", mbit, sent)
			}
			time.Sleep(2 * time.Second)
			if links := n.Nodes[0].Stats().Links; links != 0 {
				t.Errorf("%d links are left", links)
			}
		})
	}
}

func TestADeadOrSlowPeerCostsOnlyItsOwnPair(t *testing.T) {
	t.Parallel()
	Simulate(t, middles(9, probedMbit), func(t *testing.T, n *Network) {
		n.Nodes[3].Cut()
		n.Nodes[5].Link.Set(netem.Settings{Mbit: probedMbit / 4.0})
		sent := callDrill(t, n.newProber(t), n.Nodes, probedMbit*1000/8, time.Second)
		t.Logf("%.2f", sent)
		if dead, slow := sent[3], sent[5]; dead != 0 || slow > probedMbit/4.0*1.05 || slow < probedMbit/8.0 {
			t.Errorf("the dead relay read %.2f, and the slow one %.2f", dead, slow)
		}
		if others := slices.Concat(sent[:3], sent[4:5], sent[6:]); slices.Min(others) < 0.72*probedMbit {
			t.Errorf("with six whole pairs of eight, relays read %.2f", others)
		}
	})
}

func TestARelayStartsOnTimeThoughTwoCallsCameLate(t *testing.T) {
	t.Parallel()
	Simulate(t, middles(9, probedMbit), func(t *testing.T, n *Network) {
		healed := time.Now().Add(drillNotice * 7 / 10)
		n.Wire.Filter(func(p memnet.Packet) bool {
			const call = 350 // bytes, which no handshake has
			return p.To != n.Nodes[8].Listed.Addr || len(p.Data) < call || time.Now().After(healed)
		})
		if sent := callDrill(t, n.newProber(t), n.Nodes, probedMbit*1000/8, time.Second); slices.Min(sent) < 0.9*probedMbit {
			t.Errorf("relays read %.2f", sent)
		}
	})
}

func TestNoPaddingGoesToARelayThatWasNotCalled(t *testing.T) {
	t.Parallel()
	Simulate(t, middles(2, probedMbit), func(t *testing.T, n *Network) {
		called, bystander := n.Nodes[0].Listed, n.Nodes[1]
		pair := drill.Pair{Key: testkit.Must(bystander.Listed.ID.LinkKey()), Addr: bystander.Listed.Addr, Kbit: 5000}
		count, err := n.newProber(t).Call(t.Context(), called.ID, called.Addr, time.Now().Add(2*time.Second), drill.Call{Length: time.Second, Pairs: []drill.Pair{pair}})
		if got := bystander.Stats().BytesIn; err != nil || count.Kbit[0] != 0 || got == 0 || got > 5000 {
			t.Errorf("the bystander got %d bytes, and the count is %v, %v", got, count, err)
		}
	})
}

func TestACallCannotAimARelaysHandshakesAtAHost(t *testing.T) {
	t.Parallel()
	Simulate(t, middles(2, probedMbit), func(t *testing.T, n *Network) {
		called, bystander := n.Nodes[0].Listed, n.Nodes[1]
		call := drill.Call{Length: time.Second}
		for range 500 {
			call.Pairs = append(call.Pairs, drill.Pair{Key: testkit.Must(keys.Generate().ID().LinkKey()), Addr: bystander.Listed.Addr, Kbit: 10})
		}
		_, err := n.newProber(t).Call(t.Context(), called.ID, called.Addr, time.Now().Add(drill.MaxNotice), call)
		if got := bystander.Stats().BytesIn; err != nil || got == 0 || got > 50_000 {
			t.Errorf("the bystander got %d bytes: %v", got, err)
		}
	})
}

func TestAFloodOfCallsIsRefused(t *testing.T) {
	t.Parallel()
	Simulate(t, middles(1, probedMbit), func(t *testing.T, n *Network) {
		relay, start := n.Nodes[0].Listed, time.Now().Add(10*time.Second)
		socket, _ := n.Socket(100)
		stranger := probe.New(keys.Generate(), socket, 100e6)
		defer stranger.Close()
		for prober, want := range map[*probe.Prober]int32{n.newProber(t): 2, stranger: 0} {
			var answered atomic.Int32
			var calling sync.WaitGroup
			for id := range uint64(200) {
				calling.Go(func() {
					if _, err := prober.Call(t.Context(), relay.ID, relay.Addr, start, drill.Call{ID: id, Length: drill.MinLength}); err == nil {
						answered.Add(1)
					}
				})
			}
			calling.Wait()
			if start = start.Add(20 * time.Second); answered.Load() > want {
				t.Errorf("%d calls at once were taken, not %d", answered.Load(), want)
			}
		}
		call := drill.Call{ID: 1000, Length: drill.MinLength}
		if _, err := n.newProber(t).Call(t.Context(), relay.ID, relay.Addr, time.Now().Add(time.Second), call); err != nil {
			t.Errorf("after the flood: %v", err)
		}
	})
}

// measureEachPosition runs test with an entry, a middle and an exit as the narrowest relay of every path.
// drilled calls a drill of the given length, and returns the part of that relay's link that it proved.
func measureEachPosition(t *testing.T, test func(t *testing.T, n *Network, drilled func(time.Duration) float64)) {
	for i, side := range []consensus.Side{consensus.Entry, consensus.Exit, consensus.MiddleOnly} {
		t.Run(side.String(), func(t *testing.T) {
			t.Parallel()
			specs := Standard(100, 1)
			specs[i].Mbit = probedMbit
			if side == consensus.MiddleOnly {
				specs = specs[:i+1]
			}
			witnesses := len(specs)
			specs = append(specs, slices.Repeat([]Spec{{Side: consensus.Exit, Mbit: 100, Weightless: true}}, 2)...)
			Simulate(t, spread(specs), func(t *testing.T, n *Network) {
				prober, relay := n.newProber(t), n.Nodes[i]
				test(t, n, func(length time.Duration) float64 {
					return callDrill(t, prober, append([]*Node{relay}, n.Nodes[witnesses:]...), probedMbit*1000/2, length)[0] / probedMbit
				})
			})
		})
	}
}

func TestMeasuringFindsMostOfALinkThatChatFills(t *testing.T) {
	t.Parallel()
	for _, c := range []chat{
		{55, 1090, 75 * time.Millisecond, false},
		{55, 1090, 75 * time.Millisecond, true},
		{160, 300, 200 * time.Millisecond, true},
		{100, 100, 25 * time.Millisecond, true},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			measureEachPosition(t, func(t *testing.T, n *Network, drilled func(time.Duration) float64) {
				idle := drilled(time.Second)
				c.start(t, n)
				flooded := drilled(time.Second)
				t.Logf("%.2f idle, %.2f flooded", idle, flooded)
				if idle < 0.97 || idle > 1.02 || flooded < 0.75 || flooded > idle {
					t.Fail()
				}
			})
		})
	}
}

func TestLightChatDoesNotWaitForMeasuring(t *testing.T) {
	t.Parallel()
	measureEachPosition(t, func(t *testing.T, n *Network, drilled func(time.Duration) float64) {
		conn := n.dialHosted(t)
		chat{12, 300, 200 * time.Millisecond, true}.start(t, n) // a tenth of the link
		slowest := func(trips int) (longest time.Duration) {
			for range trips {
				began := time.Now()
				echo(t, conn, 300, nil)
				longest = max(longest, time.Since(began))
				time.Sleep(70 * time.Millisecond)
			}
			return longest
		}
		usual := slowest(10)
		var measuring sync.WaitGroup
		measuring.Go(func() { drilled(time.Second) })
		if measured := slowest(40); measured > usual+50*time.Millisecond {
			t.Errorf("a round trip took %v, and %v without measuring", measured, usual)
		}
		measuring.Wait()
	})
}

// Silence would move the relay's circuits elsewhere, and show an observer which users it has.
func TestTheLongestDrillCannotSilenceARelay(t *testing.T) {
	t.Parallel()
	measureEachPosition(t, func(t *testing.T, n *Network, drilled func(time.Duration) float64) {
		conn := n.dialHosted(t)
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		chat{4, 300, 200 * time.Millisecond, true}.start(t, n) // a thirtieth of the link
		usual := slices.Max(lightTrips(t, conn, 2*time.Second))
		var measuring sync.WaitGroup
		defer measuring.Wait()
		measuring.Go(func() { drilled(drill.MaxLength) })
		if slowest := slices.Max(lightTrips(t, conn, drillNotice+drill.MaxLength)); slowest > usual+50*time.Millisecond {
			t.Errorf("a round trip took %v, and %v before", slowest, usual)
		}
	})
}

// Else bulk would take the part of a shared uplink that padding gives up, and a reading would be of spare capacity.
func TestBulkPausesForMeasuringThoughTheLinkHasRoom(t *testing.T) {
	t.Parallel()
	specs := append(Standard(probedMbit, 1), Spec{Side: consensus.Exit, Mbit: probedMbit, Weightless: true})
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		const length = 2 * time.Second
		transfer := func() time.Duration {
			conn, began := n.dialHosted(t), time.Now()
			echo(t, conn, 300_000, nil)
			return time.Since(began)
		}
		usual := transfer()
		var measuring sync.WaitGroup
		defer measuring.Wait()
		measuring.Go(func() {
			callDrill(t, n.newProber(t), []*Node{n.Nodes[0], n.Nodes[len(specs)-1]}, probedMbit*1000/10, length)
		})
		time.Sleep(drillNotice)
		if took := transfer(); took < length || took > length+usual+500*time.Millisecond {
			t.Errorf("a transfer took %v, and %v without a drill", took, usual)
		}
	})
}
