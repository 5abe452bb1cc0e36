package sim

import (
	"testing"

	"lanternpost/lab/sim/spec"
)

// The honest relays are replaced at 2% a day, for 20 days.
func TestNeitherStayingNorStartingAgainDrawsMoreUsers(t *testing.T) {
	t.Parallel()
	s := seeded(t, small(spec.Lanternpost))
	s.Epochs, s.Demand.Circuits, s.Churn.ReplacedPerDay = 480, 2000, spec.Default().Churn.ReplacedPerDay
	s.Measurement.Authorities = 1 // which is quicker
	s.Attackers = []spec.Attacker{
		{Name: "stayers", Kind: spec.Boast, Factor: 1, Links: 12, Capacity: 50e6},
		{Name: "staying witnesses", Kind: spec.Boast, Factor: 1, Links: 4, Witnesses: 4, Capacity: 50e6},
		{Name: "restarters", Kind: spec.Succession, Links: 2, Identities: 1, Capacity: 50e6, Side: "entry", Epochs: 100},
	}
	for _, won := range simulate(t, s)[0].Attackers {
		if t.Logf("%s hold %.2f times their share of users", won.Name, won.ClientsGain); won.ClientsGain > 1.25 || won.ClientsGain == 0 {
			t.Fail()
		}
	}
}
