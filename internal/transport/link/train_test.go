package link

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/lab/memnet"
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
