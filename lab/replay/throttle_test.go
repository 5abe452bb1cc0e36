package replay

import (
	"slices"
	"testing"
	"time"
)

func TestARelayFollowsAThrottledLineDownAndUp(t *testing.T) {
	t.Parallel()
	const length, distance = time.Minute, 180
	network := Small{Middles: 8, OneWay: 30 * time.Millisecond, Seed: 1}
	var waits []time.Duration
	for range 3 { // one run has too few small messages for a p99
		r := Play(t, Config{
			Scenario: network.With(Chat(lightUsers, length), Flow{Users: 3, Bytes: 60 << 20}), Seed: network.Seed,
			Changes: []string{"0s-30s entry0 mbit=2 buffer=1s"}, Patience: time.Hour, Drain: 5 * time.Second,
		})
		down, up := r.Between(15*time.Second, 30*time.Second), r.Between(45*time.Second, length)
		t.Logf("carried %.2f Mbit/s, and then %.1f", down.CarriedMbit, up.CarriedMbit)
		within(t, "the part of 2 Mbit/s that it carried", down.CarriedMbit/2, 0.7, 1)
		within(t, "the part of 20 Mbit/s that it carried afterwards", up.CarriedMbit/20, 0.7, 1)
		waits = append(waits, lightWaits(r, 15*time.Second, 30*time.Second)...)
	}
	slices.Sort(waits)
	p99 := waits[len(waits)*99/100]
	t.Logf("the small p99 is %v", p99)
	within(t, "the small messages' p99 in ms", float64(p99.Milliseconds()), 0, distance+500)
}
