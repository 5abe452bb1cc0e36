package sim

import (
	"testing"

	"lanternpost/lab/sim/spec"
)

func TestAWeekOfFloodsDrawsFewMoreUsers(t *testing.T) { checkWeekOfFloods(t, 2) }

func checkWeekOfFloods(t *testing.T, most float64) {
	t.Parallel()
	s := seeded(t, small(spec.Lanternpost))
	s.Epochs, s.Demand.Circuits = 168, 5000
	s.Attackers = []spec.Attacker{{Kind: spec.Overload, Links: 8, Capacity: 50e6, Entries: true, Waits: 2, Epochs: 4}}
	gain := simulate(t, s)[0].Attackers[0].PeakPositionGains.Entry
	if t.Logf("the flooder's entries reached %.2f times their share of new users", gain); gain > most {
		t.Fail()
	}
}

// So many starve at once that the ration eases their cuts.
func TestManyRelaysThatServeAndThenStarveSoonLoseTheirWeight(t *testing.T) {
	t.Parallel()
	s := seeded(t, small(spec.Lanternpost))
	s.Epochs, s.Demand.Circuits, s.Measurement.Covert = 28, 2000, true
	s.Attackers = []spec.Attacker{{Kind: spec.Starve, Links: 24, Capacity: 50e6, Waits: 4}}
	if won := simulate(t, s)[0].Attackers[0]; won.Gains[2] < 0.8 || won.Gains[11] > 0.2 || won.Gains[27] > 0.05 {
		t.Errorf("their weight went %.2f", won.Gains)
	}
}
