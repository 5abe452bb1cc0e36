package sim

import (
	"testing"

	"lanternpost/lab/sim/spec"
)

// A line passes from one set of identities to the next, and the retired ones stay in reach.
func TestALineCountsOnceHoweverItsIdentitiesFollowEachOther(t *testing.T) {
	for name, a := range map[string]spec.Attacker{
		"hoard":       {Links: 1, Capacity: 20e6, Identities: 10, Epochs: 1, Every: 1000},
		"short-lived": {Links: 1, Capacity: 50e6, Identities: 10, Epochs: 1, Every: 5},
		"lingering":   {Links: 1, Capacity: 100e6, Identities: 10, Epochs: 8, Every: 24, Lingers: 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := seeded(t, small(spec.Lanternpost))
			a.Kind, a.Joins, a.Noiseless = spec.Succession, 2, true
			s.Epochs, s.Demand.Circuits, s.Attackers = 32, 2000, []spec.Attacker{a}
			won := simulate(t, s)[0].Attackers[0]
			if t.Logf("it gains %.2f, and %.2f at best", won.WeightGain, won.PeakGain); won.WeightGain > 1.2 || won.PeakGain == 0 {
				t.Fail()
			}
		})
	}
}
