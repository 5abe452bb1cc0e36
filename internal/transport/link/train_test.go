package link

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/lab/memnet"
)

// medianTrain returns how many full packets the server sends to one peer at one instant. The
// line drops those of a train that are beyond mostPassed.
func (r *rig) medianTrain(length time.Duration, mostPassed int) float64 {
	var lengths []int
	var lastTo netip.AddrPort
	var lastAt time.Time
	r.from(r.server, func(p memnet.Packet) []time.Duration {
		if len(p.Data) < MaxPacket {
			return onTime
		}
		if p.To != lastTo || time.Since(lastAt) > 0 {
			lengths = append(lengths, 0)
		}
		lastTo, lastAt = p.To, time.Now()
		if lengths[len(lengths)-1]++; lengths[len(lengths)-1] > mostPassed {
			return nil
		}
		return onTime
	})
	r.pass(length)
	r.setFate(delay(onTime[0]))
	slices.Sort(lengths)
	return float64(lengths[len(lengths)/2])
}

// fastStar is peers that have a large capacity, and grant only some Mbit/s.
func (r *rig) fastStar(count int, capacity int64, granted float64) []spoke {
	r.server.setMbit(200)
	spokes := r.star(count, Policy{Patience: time.Minute, Capacity: capacity})
	for _, s := range spokes {
		s.out.to.setMbit(granted)
		r.flood(s.out, Bulk, 1)
	}
	r.pass(time.Second)
	return spokes
}

func TestBulkLeavesInTrainsThatThePathTakesQuickly(t *testing.T) {
	for name, test := range map[string]struct {
		capacity             int64
		granted, least, most float64
	}{
		"fast path":   {200e6, 5, 6, 20},
		"slow path":   {5e6, 5, 1, 3},
		"small grant": {200e6, 0.5, 1, 3},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				r.fastStar(2, test.capacity, test.granted)
				within(t, "the median train", r.medianTrain(time.Second, 99), test.least, test.most)
			})
		})
	}
}

func TestAFullNodesTurnsKeepTrainsWhole(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.server.setMbit(60)
		for _, s := range r.star(5, Policy{Patience: time.Minute, Capacity: 200e6}) {
			r.flood(s.out, Bulk, 1)
		}
		r.pass(300 * ms)
		within(t, "the median train", r.medianTrain(200*ms, 99), 3, 20)
	})
}

func TestTrainsShortenOnAPathThatDropsThem(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.fastStar(1, 200e6, 5)
		r.medianTrain(500*ms, 4)
		within(t, "the median train", r.medianTrain(time.Second, 4), 1, 4)
		r.pass(3 * time.Second)
		within(t, "the median train later", r.medianTrain(time.Second, 99), 6, 20)
	})
}

// keepBusy has a node say that it is short of CPU, until the test ends.
func (n *node) keepBusy() { n.do(func() { (&busyness{node: n}).Wake(n.now) }) }

type busyness struct {
	*node
	timer clock.Timer
}

func (b *busyness) Wake(now clock.Time) {
	b.access.lateness = 2 * calmLateness
	b.Timers.WakeBy(&b.timer, b, now+10*ms)
}

func TestTrainsShortenOnAPathThatDropsThemThoughThePeerIsBusy(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.fastStar(1, 200e6, 5)[0].out.to.keepBusy()
		r.pass(time.Second)
		r.medianTrain(500*ms, 4)
		within(t, "the median train", r.medianTrain(time.Second, 4), 1, 4)
	})
}

func TestChatWaitsLittleBehindTrainsOnANarrowPathToABusyPeer(t *testing.T) {
	for _, c := range []struct{ mbit, granted, mostMs float64 }{{0.5, 20, 220}, {2, 20, 150}, {10, 20, 150}, {2, 1.6, 150}} {
		t.Run(fmt.Sprint(c.mbit, c.granted), func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				r.fastStar(1, 200e6, c.granted)[0].out.to.keepBusy()
				line := &bottleneck{mbit: c.mbit, buffer: 500 * ms}
				r.from(r.server, line.carry)
				r.pass(10 * time.Second)
				waits := make([]float64, 500)
				for i := range waits {
					r.pass(23 * ms)
					r.mu.Lock()
					waits[i] = max(time.Until(line.freeAt), 0).Seconds() * 1000
					r.mu.Unlock()
				}
				slices.Sort(waits)
				t.Logf("p50 %.0f ms, p95 %.0f ms", waits[250], waits[475])
				within(t, "the p95 of the line's queue in ms", waits[475], 0, c.mostMs)
			})
		})
	}
}

func TestAPolicerBeforeABusyPeerIsKeptTo(t *testing.T) {
	for _, burst := range []time.Duration{2 * ms, 10 * ms, 50 * ms} {
		t.Run(burst.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				r.fastStar(1, 200e6, 40)[0].out.to.keepBusy()
				line := &bottleneck{mbit: 10, buffer: burst, policer: true}
				r.from(r.server, line.carry)
				r.pass(5 * time.Second)
				before := r.nodes[2].counters().In[Bulk]
				_, dropped := r.measure(line, 10*time.Second)
				passed := float64(r.nodes[2].counters().In[Bulk]-before) * 8 / 10e6
				t.Logf("%.3f dropped, %.1f Mbit/s passed", dropped, passed)
				within(t, "the share dropped", dropped, 0, 0.1)
				within(t, "the Mbit/s that pass", passed, 7, 10.1)
			})
		})
	}
}
