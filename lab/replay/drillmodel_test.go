package replay

import (
	"fmt"
	"math"
	"testing"
	"time"

	"lanternpost/lab/scenario"
	"lanternpost/lab/sim"
	"lanternpost/lab/sim/spec"
)

const drillGap = 6 * time.Second

// modelMbit are the links of each four relays in turn. They are slow, so that the drills cost little.
var modelMbit = [4]float64{6, 4, 3, 2}

// model is a small network with a fault, as the replay and the simulator are each told of it.
type model struct {
	fours, drills int
	changes       []string
	fault         func(*spec.Spec)
}

func (m model) network(flows ...Flow) *scenario.Scenario {
	s := Small{Entries: 4, Exits: 4, Middles: 4 * (m.fours - 2), Authorities: 2, OneWay: 25 * time.Millisecond}.With(flows...)
	for i, host := range s.OfKind(scenario.Relay) {
		s.Hosts[host].Mbit = modelMbit[i%4]
	}
	return s
}

func (m model) end() time.Duration { return time.Duration(m.drills) * drillGap }

// byBand returns the mean vote for the relays of each speed, as a part of their links.
func (m model) byBand(votes map[string]float64) (means [4]float64) {
	s := m.network()
	for i, host := range s.OfKind(scenario.Relay) {
		means[i%4] += votes[s.Hosts[host].Name] / float64(m.fours)
	}
	return means
}

// replayed returns the mean of several runs.
func (m model) replayed(t *testing.T, runs int, flows ...Flow) [4]float64 {
	changes, votes := append(m.changes, fmt.Sprintf("1s-2s/%v authority0 drill=1s", drillGap)), map[string]float64{}
	for range runs {
		r := Play(t, Config{Scenario: m.network(append(flows, Flow{Bytes: 100, From: m.end()})...), Changes: changes})
		for name, vote := range r.Drills[m.drills-1].ByName {
			votes[name] += vote / float64(runs)
		}
	}
	return m.byBand(votes)
}

func (m model) simulated(t *testing.T) [4]float64 {
	s, network := spec.Default(), m.network()
	s.Policies, s.Epochs, s.Demand.Circuits, s.Demand.Load = []string{spec.Unnamed}, m.drills, 100, 0.01
	s.Churn.ReplacedPerDay, s.Churn.OutagesPerDay = 0, 0
	s.Measurement.Noise, s.Measurement.Bias, s.Measurement.Missing = 0, 0, 0
	for _, host := range network.OfKind(scenario.Relay) {
		h := network.Hosts[host]
		s.Population.Listed = append(s.Population.Listed, spec.Relay{Name: h.Name, Capacity: h.Mbit, Unit: 1e6, Entry: h.Entry, Exit: h.Exit})
	}
	m.fault(&s)
	if err := s.Complete(); err != nil {
		t.Fatal(err)
	}
	result, err := sim.Simulate(t.Context(), s)
	if err != nil {
		t.Fatal(err)
	}
	links, votes := map[string]float64{}, map[string]float64{}
	for _, r := range s.Population.Listed {
		links[r.Name] = 1000 * r.Capacity
	}
	for _, r := range result.Runs[0].Relays {
		votes[r.Name] = float64(r.CapacityKbit) / links[r.Name]
	}
	return m.byBand(votes)
}

// sharedLimits puts each four relays behind an uplink that carries under half of their links.
func sharedLimits() model {
	m := model{fours: 8, drills: 14, fault: func(s *spec.Spec) { s.Population.Trunks, s.Population.Trunk = 8, 7e6 }}
	s := m.network()
	for i, host := range s.OfKind(scenario.Relay) {
		m.changes = append(m.changes, fmt.Sprintf("%s trunk=uplink%d", s.Hosts[host].Name, i/4))
	}
	m.changes = append(m.changes, "uplink* mbit=7")
	return m
}

const fastRelays = "entry0,exit0,middle0 "

func TestTheSimulatorVotesAsTheRealRelaysDo(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]model{
		"no fault":      {3, 2, nil, func(*spec.Spec) {}},
		"loss":          {3, 8, []string{"entry*,exit*,middle* loss=4"}, func(s *spec.Spec) { s.Measurement.PairNoise = 0.1 }},
		"missed calls":  {3, 12, []string{"18s-24s entry*,exit0,exit1 cut", "42s-48s exit2,exit3,middle* cut"}, func(s *spec.Spec) { s.Measurement.Missing = 1.0 / 12 }},
		"jitter":        {3, 8, []string{fastRelays + "jitter=60ms"}, func(*spec.Spec) {}},
		"competing TCP": {3, 16, []string{fastRelays + "tcp=1"}, func(s *spec.Spec) { s.Population.Contested = 0.25 }},
		"shared limits": sharedLimits(),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runs := 1
			if name == "competing TCP" { // one run's votes vary by a twenty-fifth
				runs = 3
			}
			replayed, simulated := m.replayed(t, runs), m.simulated(t)
			t.Logf("%s: the bands' votes are %.2f in the replay, and %.2f in the simulator", name, replayed, simulated)
			for band := range replayed {
				if math.Abs(simulated[band]/replayed[band]-1) > 0.1 {
					t.Fail()
				}
			}
		})
	}
}

func TestLoadRaisesNoVote(t *testing.T) {
	t.Parallel()
	for fault, c := range map[string]struct {
		drills, runs int
		least, rise  float64 // parts of the link; the rise is what chance can add
	}{
		"jitter=60ms": {4, 5, 0.9, 0},
		"loss=8":      {12, 1, 0.75, 0.04},
		"tcp=1":       {16, 2, 0.5, 0.06},
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			m := model{fours: 3, drills: c.drills, changes: []string{fastRelays + fault}}
			idle, loaded := m.replayed(t, c.runs), m.replayed(t, c.runs, Chat(10, m.end()), Uploads(10, 6, m.end()))
			t.Logf("%s: the bands' votes are %.2f when idle, and %.2f under load", fault, idle, loaded)
			if idle[0] < c.least || loaded[0] > idle[0]+c.rise || loaded[0] < 0.8*idle[0] {
				t.Fail()
			}
		})
	}
}
