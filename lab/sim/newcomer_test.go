package sim

import (
	"testing"

	"lanternpost/lab/sim/spec"
)

// The ends of such a network lend the middle so little that two of its tiers are nearly empty.
func TestANewcomerToEightRelaysIsSoonUseful(t *testing.T) {
	s := small(spec.Unnamed)
	s.Epochs, s.Seeds, s.Demand.Circuits, s.Demand.Load = 14, []uint64{1, 2, 3, 4}, 200, 0.05
	s.Population = spec.Population{Relays: 8, Median: 5e6, Sigma: 0.001, Slowest: 1e6, Fastest: 1e7, WillEnter: 1, WillExit: 1}
	s.Events = []spec.Event{{Kind: spec.Join, Epoch: 2, Capacity: 5e6}}
	for _, run := range simulate(t, s) {
		if n := run.Newcomers[0]; n.Ramp[4] < 0.15 || n.Ramp[13] < 0.6 {
			t.Errorf("on seed %d its part of its full weight went %.2f", run.Seed, n.Ramp)
		}
	}
}
