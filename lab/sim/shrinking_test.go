package sim

import (
	"testing"

	"lanternpost/lab/sim/spec"
)

func TestALineThatChangesEveryEpochIsWeighedByItsLowHours(t *testing.T) {
	t.Parallel()
	s := seeded(t, small(spec.Lanternpost))
	s.Epochs = 24
	s.Events = []spec.Event{{Kind: spec.Alternate, Epoch: 3, Every: 1, Fraction: 0.1, Factor: 0.5}}
	if got := simulate(t, s)[0].Alternations[0]; got.Overweight > 1.25 {
		t.Errorf("in their low hours such lines had %.2f times their due", got.Overweight)
	}
}

func TestAFloodByWitnessesMeetsFewMoreUsers(t *testing.T) {
	t.Parallel()
	s := seeded(t, small(spec.Lanternpost))
	s.Epochs = 28
	s.Attackers = []spec.Attacker{{Kind: spec.Overload, Links: 8, Witnesses: 8, Capacity: 50e6, Entries: true, Waits: 2, Epochs: 3}}
	if met := simulate(t, s)[0].Attackers[0].MetGain; met > 1.2 {
		t.Errorf("the flooder met %.2f times its share", met)
	}
}

func TestALongFloodOfEntriesMeetsFewMoreUsers(t *testing.T) {
	t.Parallel()
	s := seeded(t, small(spec.Lanternpost))
	s.Epochs = 28
	s.Attackers = []spec.Attacker{{Kind: spec.Overload, Links: 8, Capacity: 50e6, Entries: true, Waits: 2, Epochs: 3}}
	if run := simulate(t, s)[0]; run.Attackers[0].MetGain > 1.2 || run.Moved > 0.01 || run.Spared < 0.03 || run.Spared > 0.075 {
		t.Errorf("the flooder met %.2f times its share; %.3f of the users moved, and %.3f spared their entry", run.Attackers[0].MetGain, run.Moved, run.Spared)
	}
}
