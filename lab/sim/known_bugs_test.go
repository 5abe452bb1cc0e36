//go:build knownbugs

package sim

import (
	"testing"

	"lanternpost/lab/sim/spec"
)

func TestKnownBugCheatsGain(t *testing.T) {
	t.Parallel()
	s := seeded(t, small(spec.Lanternpost))
	s.Epochs, s.Population.WillEnter, s.Population.WillExit = 12, 0.8, 0.8
	s.Attackers = []spec.Attacker{{Kind: spec.ProbeOnly, Links: 16, Capacity: 50e6, Joins: 2}}
	if won := simulate(t, s)[0].Attackers[0]; won.PeakGain > 1.5 {
		t.Errorf("relays that give users less than they prove reached %.2f times their due", won.PeakGain)
	}
}

// This is TestStarvingUsersLosesWeight with the default probes, which an entry can tell from users.
func TestKnownBugEntryServesOnlyProbes(t *testing.T) {
	t.Parallel()
	s := seeded(t, small(spec.Lanternpost))
	s.Epochs = 16
	s.Attackers = []spec.Attacker{{Kind: spec.Starve, Links: 4, Capacity: 50e6, Waits: 4}}
	if won := simulate(t, s)[0].Attackers[0]; won.Gains[15] > 0.2 {
		t.Errorf("relays that starve their users kept %.2f of their weight", won.Gains[15])
	}
}

func TestKnownBugLoadUneven(t *testing.T) {
	t.Parallel()
	s := seeded(t, small(spec.Lanternpost))
	s.Events = []spec.Event{{Kind: spec.Throttle, Epoch: 12, Fraction: 0.1, Factor: 0.5}}
	if run := simulate(t, s)[0]; run.Worst.Hot > 0.05 {
		t.Errorf("after a tenth of the lines halved, %.0f%% of circuits crossed a nearly full relay", 100*run.Worst.Hot)
	}
}

func TestKnownBugAWeekOfFloodsDrawsUsers(t *testing.T) { checkWeekOfFloods(t, 1.2) }
