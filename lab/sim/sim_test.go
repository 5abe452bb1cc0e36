package sim

import (
	"flag"
	"math"
	"reflect"
	"slices"
	"testing"

	"lanternpost/lab/sim/spec"
)

// small returns a twentieth of the full-scale network.
func small(policies ...string) spec.Spec {
	s := spec.Default()
	s.Policies, s.Epochs, s.Population.Relays, s.Population.Fastest, s.Demand.Circuits = policies, 40, 300, 200e6, 20_000
	s.Churn.ReplacedPerDay, s.Churn.OutagesPerDay = 0, 0
	return s
}

func simulate(t *testing.T, s spec.Spec) []Run {
	t.Helper()
	if err := s.Complete(); err != nil {
		t.Fatal(err)
	}
	result, err := Simulate(t.Context(), s)
	if err != nil {
		t.Fatal(err)
	}
	return result.Runs
}

func TestWeightsBalanceLoadAndHoldStill(t *testing.T) {
	runs := simulate(t, small(spec.Lanternpost, spec.Tor, spec.Oracle))
	ours, tor, oracle := runs[0], runs[1], runs[2]
	if ours.Mean.Variation > 0.05 || ours.Mean.BandSpread > 0.08 || ours.Swinging > 0.01 || ours.Worst.Growth > 1.25 || ours.Mean.WronglyCut > 0.01 {
		t.Errorf("our weights gave %+v, with %.3f swinging", ours.Mean, ours.Swinging)
	}
	if tor.Mean.Variation < 2*ours.Mean.Variation || oracle.Mean.Variation > 1e-9 {
		t.Errorf("Tor's rule is %.3f from the oracle, and the oracle %.3f from itself", tor.Mean.Variation, oracle.Mean.Variation)
	}
	for band, use := range oracle.Mean.LinkUse {
		if use < 0.35 || use > 0.55 {
			t.Errorf("at half load, links of %s Mbit/s are at %.2f", BandNames[band], use)
		}
	}
}

func TestANewcomerIsNeverOverloaded(t *testing.T) { checkNewcomer(t, 9) }

func checkNewcomer(t *testing.T, epochs int) {
	s := small(spec.Lanternpost)
	s.Events = []spec.Event{{Kind: spec.Join, Epoch: 2, Capacity: 100e6}}
	run := simulate(t, s)[0]
	if n := run.Newcomers[0]; n.Full < 6 || n.Full > epochs || n.PeakUse > 0.9 {
		t.Errorf("the newcomer took %d epochs, with a peak use of %.2f", n.Full, n.PeakUse)
	}
}

// One noisy relay can hold a run up, and any change to the documents deals the noise anew. So this judges several runs.
func TestCapacitiesFollowAShift(t *testing.T) {
	t.Parallel()
	s := small(spec.Lanternpost)
	s.Epochs, s.Seeds, s.Churn = 13, []uint64{1, 2, 3, 4, 5}, spec.Default().Churn
	s.Events = []spec.Event{{Kind: spec.Throttle, Epoch: 5, Fraction: 0.1, Factor: 0.7}}
	var took []int
	for _, run := range simulate(t, s) {
		took = append(took, run.Shifts[0].Capacities)
	}
	if slices.Sort(took); took[0] < 1 || took[2] > 4 || took[3] > 6 {
		t.Errorf("the shifts took %v epochs", took)
	}
}

func TestEventsTakeEffectAndRunsRepeat(t *testing.T) {
	s := small(spec.Lanternpost)
	s.Churn = spec.Default().Churn
	s.Events = []spec.Event{
		{Kind: spec.Throttle, Epoch: 5, Fraction: 0.1, Factor: 0.7},
		{Kind: spec.Missed, Epoch: 25, Epochs: 2},
		{Kind: spec.Surge, Epoch: 30, Epochs: 1, Factor: 3},
		{Kind: spec.Outage, Epoch: 35, Epochs: 2, Fraction: 0.3},
	}
	run := simulate(t, s)[0]
	if settled := run.Shifts[0].Capacities; settled < 1 || settled > 6 {
		t.Errorf("the shift took %d epochs", settled)
	}
	at := func(epoch int) Figures { return run.Epochs[epoch-1] }
	if at(25).DiffBytes != 0 || at(27).DiffBytes == 0 || at(30).Hot < 0.9 || at(29).Hot > 0.2 || at(35).Variation < 0.1 || at(35).NoPath > 0.05 {
		t.Errorf("missed %+v\nsurge %+v\noutage %+v", at(25), at(30), at(35))
	}
	if again := simulate(t, s)[0]; !reflect.DeepEqual(run, again) {
		t.Error("one seed gave two results")
	}
}

var seed = flag.Uint64("seed", 1, "of the runs with attackers")

func seeded(t *testing.T, s spec.Spec) spec.Spec {
	s.Seeds = []uint64{*seed}
	t.Logf("-seed %d", *seed)
	return s
}

func TestAttackersWinLittle(t *testing.T) {
	for kind, bound := range map[string]float64{
		spec.Boast: 1.1, spec.Authorities: 1.5, spec.ProbeOnly: 1.5, spec.SharedLink: 1.5, spec.Rent: 1.5, spec.Stall: 2, spec.Overload: 2,
		spec.Turns: 1.5, spec.Frame: 1.5,
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := seeded(t, small(spec.Lanternpost))
			s.Population.WillEnter, s.Population.WillExit = 0.8, 0.8 // so that every position is at half load
			if kind == spec.ProbeOnly {
				s.Epochs = 96 // it overshoots until it is caught, so the bound is on the mean of a full run
			}
			s.Attackers = []spec.Attacker{{Kind: kind, Links: 4, Capacity: 50e6, Joins: 2}}
			won := simulate(t, s)[0].Attackers[0]
			if won.WeightGain > bound || won.TrafficGain > bound || won.PeakGain == 0 {
				t.Errorf("won %+v", won)
			}
			// A long mean would hide an overshoot that grew, or that was caught later.
			if kind == spec.ProbeOnly && (won.PeakGain > 3.5 || slices.Max(won.Gains[20:]) > 2) {
				t.Errorf("overshot: %.2f", won.Gains)
			}
			t.Logf("%s gains %.2f, and %.2f in its best epoch", kind, won.WeightGain, won.PeakGain)
		})
	}
}

// A relay grows while it serves all its load. That is light now and then, so the
// overshoot of a few relays is luck, and that of many is the rule's.
func TestNewcomersThatServeOnlyProbesAreSoonStopped(t *testing.T) {
	t.Parallel()
	s := seeded(t, small(spec.Lanternpost))
	s.Epochs, s.Population.WillEnter, s.Population.WillExit = 12, 0.8, 0.8
	s.Attackers = []spec.Attacker{{Kind: spec.ProbeOnly, Links: 16, Capacity: 50e6, Joins: 2}}
	if won := simulate(t, s)[0].Attackers[0]; won.PeakGain > 3.5 || won.Gains[11] > 2 {
		t.Errorf("their weight went %.2f", won.Gains)
	}
}

// Each half of a line's identities proves all of it, and then answers only through entries while the other half does.
func TestIdentitiesThatHideInTurnsCountOnce(t *testing.T) {
	t.Parallel()
	for _, turn := range []int{1, 4, 12} {
		s := seeded(t, small(spec.Lanternpost))
		s.Epochs, s.Demand.Circuits, s.Population.WillEnter, s.Population.WillExit = 60, 2000, 0.8, 0.8
		s.Attackers = []spec.Attacker{{Kind: spec.Turns, Silent: true, Epochs: turn, Links: 4, Identities: 4, Capacity: 50e6, Joins: 2}}
		won := simulate(t, s)[0].Attackers[0]
		if t.Logf("turns of %d epochs gain %.2f, and %.2f at best", turn, won.WeightGain, won.PeakGain); won.WeightGain > 1.2 || won.PeakGain > 1.5 || won.PeakGain == 0 {
			t.Fail()
		}
	}
}

func TestAFastLinkCountsOnce(t *testing.T) {
	t.Parallel()
	s := seeded(t, small(spec.Lanternpost, spec.Unnamed))
	s.Epochs, s.Measurement.Noise = 20, 0.2
	s.Attackers = []spec.Attacker{{Kind: spec.SharedLink, Links: 1, Identities: 20, Capacity: 300e6, Joins: 2, Authorities: true}}
	for _, run := range simulate(t, s) {
		if gain := run.Attackers[0].PeakGain; gain > 1.5 {
			t.Errorf("%s: it counts %.2f times", run.Policy, gain)
		}
	}
}

func TestOrdinaryFaultsKeepTheWeightsNearTheOracles(t *testing.T) {
	for name, fault := range map[string]func(*spec.Spec){
		"loss":          func(s *spec.Spec) { s.Measurement.PairNoise = 0.105 }, // 8% on average
		"missed calls":  func(s *spec.Spec) { s.Measurement.Missing = 0.125 },
		"competing TCP": func(s *spec.Spec) { s.Population.Contested = 0.25 },
		"shared limits": func(s *spec.Spec) { s.Population.Trunks, s.Population.Trunk = 25, 200e6 }, // and half of the settings are too high
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := small(spec.Lanternpost, spec.Unnamed)
			s.Epochs, s.Demand.Circuits = 24, 2000
			fault(&s)
			for _, run := range simulate(t, s) {
				if t.Logf("%s: %.3f", run.Policy, run.Mean.Variation); run.Mean.Variation > 0.12 {
					t.Fail()
				}
			}
		})
	}
}

func TestStarvingUsersLosesWeight(t *testing.T) {
	t.Parallel()
	s := seeded(t, small(spec.Lanternpost))
	s.Epochs, s.Measurement.Covert = 16, true
	starver := spec.Attacker{Kind: spec.Starve, Links: 4, Capacity: 50e6, Waits: 4}
	s.Attackers = []spec.Attacker{starver, starver}
	s.Attackers[1].Chat = true
	for _, won := range simulate(t, s)[0].Attackers {
		if won.Gains[2] < 0.8 || won.Gains[15] > 0.2 {
			t.Errorf("its weight went %.2f", won.Gains)
		}
	}
}

func TestWeightsFromSpareCapacitySwing(t *testing.T) {
	t.Parallel()
	s := seeded(t, small(spec.Lanternpost, spec.Spare))
	s.Epochs, s.Demand.Load = 20, 0.7
	if runs := simulate(t, s); runs[0].SwingingFar > 0.1 || runs[1].SwingingFar < 0.5 {
		t.Errorf("%.2f of our relays swing, and %.2f by spare capacity", runs[0].SwingingFar, runs[1].SwingingFar)
	}
}

func TestBoastingWinsUnderTorsRule(t *testing.T) {
	s := small(spec.Tor)
	s.Attackers = []spec.Attacker{{Kind: spec.Boast, Links: 4, Capacity: 20e6}}
	if won := simulate(t, s)[0].Attackers[0]; won.WeightGain < 5 {
		t.Errorf("won only %.1f", won.WeightGain)
	}
}

func TestNamedRelaysGetAPrediction(t *testing.T) {
	s := small(spec.Lanternpost)
	s.Epochs, s.Demand.Rate = 3, 10e6
	for _, r := range []spec.Relay{{Name: "in", Capacity: 100, Entry: true}, {Name: "out", Capacity: 20, Exit: true}, {Name: "mid", Capacity: 40}} {
		r.Unit = 1e6
		s.Population.Listed = append(s.Population.Listed, r)
	}
	relays := simulate(t, s)[0].Relays
	for i, want := range []float64{0.1, 0.5, 0.25} {
		if math.Abs(relays[i].Use/want-1) > 0.05 {
			t.Errorf("predicted %+v, want a use of %v", relays[i], want)
		}
	}
}

func TestScarceEntriesAndScarceExitsAreAlike(t *testing.T) {
	var relays, mirrored []spec.Relay
	for i := range 1000 {
		r := spec.Relay{Capacity: float64(1000 + i), Unit: 8000, Entry: i%10 < 7, Exit: i%10 >= 6 && i%10 < 8}
		relays = append(relays, r)
		r.Entry, r.Exit = r.Exit, r.Entry
		mirrored = append(mirrored, r)
	}
	a, b := DividePositions(relays), DividePositions(mirrored)
	if a != (Positions{b.Exit, b.Middle, b.Entry}) || a.Exit != 300_300 || math.Abs(a.Entry/a.Middle-1) > 0.001 {
		t.Errorf("got %+v and %+v", a, b)
	}
}
